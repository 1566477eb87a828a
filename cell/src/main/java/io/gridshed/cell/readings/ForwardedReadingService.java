package io.gridshed.cell.readings;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.server.readings.proto.ReadingForwardingServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import io.grpc.stub.StreamObserver;

/** Takes readings from the {@link ReadingForwarder} of another region. Calls block; they run on virtual threads. */
public final class ForwardedReadingService extends ReadingForwardingServiceGrpc.ReadingForwardingServiceImplBase {
    private final ControlPlane control;
    private final ReadingSink sink;
    private final ReplicatedLog log;

    /** @param sink stores locally, so no reading is forwarded twice */
    public ForwardedReadingService(ControlPlane control, ReadingSink sink, ReplicatedLog log) {
        this.log = log;
        this.control = control;
        this.sink = sink;
    }

    @Override
    public void forwardReadings(ForwardedReadings request, StreamObserver<ForwardingReply> observer) {
        RpcResponses.sendResponse(observer, () -> storeReadings(request));
    }

    /** Returns once the readings are archived, since the sender then deletes them. Readings that are past retention are dropped. */
    ForwardingReply storeReadings(ForwardedReadings request) {
        control.startReadBarrier().join();
        // A cell that is being rebuilt does not know all of its devices yet.
        if (!control.isClockValid() || !control.getState().isDispatchEnabled()) {
            throw new LogUnavailableException("The cell has no valid region time, or is being rebuilt");
        }
        DeviceRegistry registry = control.getState().getRegistry();
        var reply = ForwardingReply.newBuilder();
        var batch = new ReadingBatch();
        for (int chunkIndex = 0; chunkIndex < request.getChunksCount(); chunkIndex++) {
            ForwardedReadings.Chunk forwarded = request.getChunks(chunkIndex);
            ReadingChunk chunk = ReadingChunk.parseChunk(
                    forwarded.getEncoded().toByteArray(),
                    0,
                    forwarded.getEncoded().size());
            int deviceIndex = registry.findDeviceIndex(forwarded.getDeviceId());
            if (sink.findRejection(chunk) == UploadRejection.EXPIRED) {
                continue;
            }
            if (deviceIndex != DeviceIdTable.NOT_FOUND
                    && registry.mayStoreReadings(
                            deviceIndex, chunk.getFirstIntervalStartMillis(), chunk.getLastIntervalStartMillis())) {
                batch.addChunk(deviceIndex, chunk);
            } else {
                reply.addRefusedChunkIndexes(chunkIndex);
            }
        }
        if (!batch.isEmpty()) {
            sink.submitBatch(batch, ReadingSink.Priority.BACKLOG).join();
            log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
        }
        return reply.build();
    }
}
