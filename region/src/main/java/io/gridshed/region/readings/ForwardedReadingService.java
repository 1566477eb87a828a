package io.gridshed.region.readings;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.server.readings.proto.ReadingForwardingServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.stub.StreamObserver;

/** Takes readings from the {@link ReadingForwarder} of another region. Calls block; they run on virtual threads. */
public final class ForwardedReadingService extends ReadingForwardingServiceGrpc.ReadingForwardingServiceImplBase {
    private final ControlPlane control;
    private final OwnerRoutingSink sink;

    /** @param sink routes by owner, since the device may have come to this region from yet another one */
    public ForwardedReadingService(ControlPlane control, OwnerRoutingSink sink) {
        this.control = control;
        this.sink = sink;
    }

    @Override
    public void forwardReadings(ForwardedReadings request, StreamObserver<ForwardingReply> observer) {
        RpcResponses.sendResponse(observer, () -> storeReadings(request));
    }

    /** Returns once the readings are durable. Readings that are past retention are dropped. */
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
            if (deviceIndex != DeviceIdTable.NOT_FOUND && isTakenOver(deviceIndex, chunk)) {
                batch.addChunk(deviceIndex, chunk);
            } else if (deviceIndex == DeviceIdTable.NOT_FOUND
                    || wouldCirculate(
                            deviceIndex,
                            ReadingMarkers.getOwnershipMillis(chunk.toReadings().getLast()),
                            forwarded.getAdoptionMillis(),
                            request.getSenderRegion())) {
                reply.addUnknownChunkIndexes(chunkIndex);
            } else if (sink.hasCapacityFor(deviceIndex, chunk)) {
                batch.addChunk(deviceIndex, chunk);
            } else {
                throw new LogUnavailableException(
                        "The outbox for an earlier owner of device_id=" + forwarded.getDeviceId() + " is full");
            }
        }
        if (!batch.isEmpty()) {
            sink.submitToOwners(batch, ReadingSink.Priority.BACKLOG).join();
        }
        return reply.build();
    }

    /** Returns whether {@code chunk} has only the reading of a move's interval that this region credits. */
    private boolean isTakenOver(int deviceIndex, ReadingChunk chunk) {
        return chunk.getReadingCount() == 1
                && new ReadingOwnership(control.getState())
                        .isTakenOver(deviceIndex, chunk.getFirstIntervalStartMillis(), chunk.getEndMillis());
    }

    /**
     * Returns whether passing a reading on would lead to no earlier owner. A rebuilt cell knows only its later adoptions,
     * which may be from the sender or, after a removal, from the region itself.
     */
    private boolean wouldCirculate(int deviceIndex, long timeMillis, long senderAdoptionMillis, String senderRegion) {
        DeviceRegistry registry = control.getState().getRegistry();
        long adoptionMillis = registry.getNextAdoptionMillis(deviceIndex, timeMillis);
        // A sender without a later adoption has copied a ceded interval. This region's adoption may still be pending.
        return (senderAdoptionMillis == 0 && !registry.isOwnedAt(deviceIndex, timeMillis))
                || adoptionMillis > senderAdoptionMillis
                || (adoptionMillis != 0
                        && adoptionMillis == senderAdoptionMillis
                        && registry.getFormerRegion(deviceIndex, timeMillis).equals(senderRegion));
    }
}
