package io.gridshed.cell.readings;

import com.google.protobuf.ByteString;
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
    private final ReadingsStateMachine state;
    private final ReadingAdmission admission;

    UploadRelayService(ReplicatedLog log, ReadingsStateMachine state) {
        this.log = log;
        this.state = state;
        admission = new ReadingAdmission(log, state);
    }

    @Override
    public void relayEntry(RelayRequest request, StreamObserver<RelayReply> observer) {
        RpcResponses.sendResponse(observer, () -> {
            if (!log.getStatus().isReady()) {
                throw new LogUnavailableException("This node has not caught up with the readings log");
            }
            if (admission.isDiskLow()) {
                throw new LogUnavailableException(ReadingAdmission.LOW_DISK_MESSAGE);
            }
            admission.logInterval().join();
            var reply = RelayReply.newBuilder().setIntervalSeconds(state.getIntervalSeconds());
            if (request.getEntry().isEmpty()) {
                // A voter that is cut off or behind must not be selected for an entry.
                log.readBarrier().join();
            } else {
                byte[] entry = request.getEntry().toByteArray();
                state.checkEntry(entry);
                reply.setResult(
                        ByteString.copyFrom(admission.appendEntry(entry).join().result()));
            }
            return reply.setOutboxSizeBytes(state.getOutbox().getSizeBytes()).build();
        });
    }
}
