package io.gridshed.region.readings;

import com.google.protobuf.ByteString;
import io.gridshed.core.readings.ReadingOutbox;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.RelayReply;
import io.gridshed.server.readings.proto.RelayRequest;
import io.gridshed.server.readings.proto.UploadRelayServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.stub.StreamObserver;

/** Commits the entries of a non-voter's {@link UploadRelay}. Calls block; they run on virtual threads. */
final class UploadRelayService extends UploadRelayServiceGrpc.UploadRelayServiceImplBase {
    private final ReplicatedLog log;
    private final ReadingOutbox outbox;

    UploadRelayService(ReplicatedLog log, ReadingOutbox outbox) {
        this.log = log;
        this.outbox = outbox;
    }

    @Override
    public void relayEntry(RelayRequest request, StreamObserver<RelayReply> observer) {
        RpcResponses.sendResponse(observer, () -> {
            if (!log.getStatus().isReady()) {
                throw new LogUnavailableException("This node has not caught up with the readings log");
            }
            var reply = RelayReply.newBuilder();
            if (request.getEntry().isEmpty()) {
                // A voter that is cut off or behind must not be selected for an entry.
                log.readBarrier().join();
            } else {
                reply.setResult(ByteString.copyFrom(
                        log.appendEntry(request.getEntry().toByteArray()).join().result()));
            }
            return reply.setOutboxSizeBytes(outbox.getSizeBytes()).build();
        });
    }
}
