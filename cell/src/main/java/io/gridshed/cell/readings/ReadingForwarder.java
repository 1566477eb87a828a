package io.gridshed.cell.readings;

import com.google.protobuf.ByteString;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.proto.readings.OutboxRemoval;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the outbox to one other region, on the leader of the readings log. A batch leaves the outbox only after its
 * readings are durable at the destination. A failover or a lost reply repeats a delivery, which is harmless: only the
 * first value of a device and interval counts. Not thread-safe.
 */
public final class ReadingForwarder {
    private static final Logger LOG = LoggerFactory.getLogger(ReadingForwarder.class);

    private final String destinationRegion;
    private final Function<ForwardedReadings, ForwardingReply> destination;
    private final ControlPlane control;
    private final ReplicatedLog log;
    private final ReadingsStateMachine readings;
    private final ReadingSink routingSink;
    private boolean hasReportedFailure;

    /** @param destination makes a blocking call to the region, and throws if it fails */
    public ReadingForwarder(
            String destinationRegion,
            Function<ForwardedReadings, ForwardingReply> destination,
            ControlPlane control,
            ReplicatedLog log,
            ReadingsStateMachine readings,
            ReadingSink routingSink) {

        this.destinationRegion = destinationRegion;
        this.destination = destination;
        this.control = control;
        this.log = log;
        this.readings = readings;
        this.routingSink = routingSink;
    }

    /** Blocks until the outbox has nothing for the destination, a step fails or a chunk is refused. Call this regularly. */
    public void deliverOutbox() {
        try {
            while (log.getStatus().isLeader()) {
                List<OutboxBatch> batches = readings.getOutbox().peekBatches(destinationRegion, ReadingBatch.MAX_BYTES);
                if (batches.isEmpty() || !deliverBatches(batches)) {
                    break;
                }
                hasReportedFailure = false;
            }
        } catch (RuntimeException e) {
            if (!TaskRunner.isTransient(e)) {
                throw e;
            }
            reportFailure(e.toString());
        }
    }

    private void reportFailure(String cause) {
        if (!hasReportedFailure) {
            hasReportedFailure = true;
            LOG.warn("Cannot forward readings to region={}; retrying: {}", destinationRegion, cause);
        }
    }

    /** Returns whether the destination took every chunk. */
    private boolean deliverBatches(List<OutboxBatch> batches) {
        // Another node's gateway may have used a device index that this node's registry lacks so far.
        control.startReadBarrier().join();
        DeviceRegistry registry = control.getState().getRegistry();
        var request = ForwardedReadings.newBuilder();
        ReadingBatch.ChunkConsumer addChunk = (deviceIndex, bytes, offset, length) -> request.addChunksBuilder()
                .setDeviceId(registry.getDeviceId(deviceIndex))
                .setEncoded(ByteString.copyFrom(bytes, offset, length));
        for (OutboxBatch batch : batches) {
            ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.getPackedChunks().toByteArray()), addChunk);
            // The readings were stored before the entry that refers to them, which this node has applied.
            OutboxReferences.forEachChunk(batch, readings, batch.getLogIndex(), addChunk);
        }
        ForwardingReply reply = destination.apply(request.build());

        // Two cells' lists differ during an upgrade. A refused chunk is routed again, behind the rest of the outbox.
        var refused = new ReadingBatch();
        for (int chunkIndex : reply.getRefusedChunkIndexesList()) {
            ForwardedReadings.Chunk chunk = request.getChunks(chunkIndex);
            refused.addChunk(
                    registry.findDeviceIndex(chunk.getDeviceId()),
                    ReadingChunk.parseChunk(
                            chunk.getEncoded().toByteArray(),
                            0,
                            chunk.getEncoded().size()));
        }
        if (!refused.isEmpty()) {
            reportFailure("it has no ownership period for the readings of device_id="
                    + request.getChunks(reply.getRefusedChunkIndexes(0)).getDeviceId());
            routingSink.submitBatch(refused, ReadingSink.Priority.BACKLOG).join();
        }

        log.appendEntry(ReadingsStateMachine.createEntry()
                        .setRemoveFromOutbox(OutboxRemoval.newBuilder()
                                .setDestinationRegion(destinationRegion)
                                .setLastLogIndex(batches.getLast().getLogIndex()))
                        .build()
                        .toByteArray())
                .join();
        return refused.isEmpty();
    }
}
