package io.gridshed.region.readings;

import com.google.protobuf.ByteString;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.readings.proto.OutboxBatch;
import io.gridshed.core.readings.proto.OutboxRemoval;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.server.task.TaskRunner;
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

    private final String region;
    private final String destinationRegion;
    private final Function<ForwardedReadings, ForwardingReply> destination;
    private final ControlPlane control;
    private final ReplicatedLog log;
    private final ReadingsStateMachine readings;
    private final ReadingSink localSink;
    private boolean hasReportedFailure;

    /** @param destination makes a blocking call to the region, and throws if it fails */
    public ReadingForwarder(
            String region,
            String destinationRegion,
            Function<ForwardedReadings, ForwardingReply> destination,
            ControlPlane control,
            ReplicatedLog log,
            ReadingsStateMachine readings,
            ReadingSink localSink) {
        this.region = region;
        this.destinationRegion = destinationRegion;
        this.destination = destination;
        this.control = control;
        this.log = log;
        this.readings = readings;
        this.localSink = localSink;
    }

    /** Blocks until the outbox has nothing for the destination, or until a step fails. Call this regularly. */
    public void deliverOutbox() {
        try {
            while (log.getStatus().isLeader()) {
                List<OutboxBatch> batches = readings.getOutbox().peekBatches(destinationRegion, ReadingBatch.MAX_BYTES);
                if (batches.isEmpty()) {
                    break;
                }
                deliverBatches(batches);
                hasReportedFailure = false;
            }
        } catch (RuntimeException e) {
            if (!TaskRunner.isTransient(e)) {
                throw e;
            }
            if (!hasReportedFailure) {
                hasReportedFailure = true;
                LOG.warn("Cannot forward readings to region={}; retrying: {}", destinationRegion, e.toString());
            }
        }
    }

    private void deliverBatches(List<OutboxBatch> batches) {
        // Another node's gateway may have used a device index that this node's registry lacks so far.
        control.startReadBarrier().join();
        DeviceRegistry registry = control.getState().getRegistry();
        var request = ForwardedReadings.newBuilder().setSenderRegion(region);
        ReadingBatch.ChunkConsumer addChunk = (deviceIndex, bytes, offset, length) -> {
            Reading last =
                    ReadingChunk.parseChunk(bytes, offset, length).toReadings().getLast();
            request.addChunksBuilder()
                    .setDeviceId(registry.getDeviceId(deviceIndex))
                    .setEncoded(ByteString.copyFrom(bytes, offset, length))
                    .setAdoptionMillis(
                            registry.getNextAdoptionMillis(deviceIndex, ReadingMarkers.getOwnershipMillis(last)));
        };
        for (OutboxBatch batch : batches) {
            ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.getPackedChunks().toByteArray()), addChunk);
            // The readings were stored before the entry that refers to them, which this node has applied.
            OutboxReferences.forEachChunk(batch, readings, batch.getLogIndex(), addChunk);
        }
        ForwardingReply reply = destination.apply(request.build());

        // These readings were acknowledged and no other region will store them.
        var undeliverable = new ReadingBatch();
        for (int chunkIndex : reply.getUnknownChunkIndexesList()) {
            ForwardedReadings.Chunk chunk = request.getChunks(chunkIndex);
            undeliverable.addChunk(
                    registry.findDeviceIndex(chunk.getDeviceId()),
                    ReadingChunk.parseChunk(
                            chunk.getEncoded().toByteArray(),
                            0,
                            chunk.getEncoded().size()));
        }
        if (!undeliverable.isEmpty()) {
            localSink.submitBatch(undeliverable, ReadingSink.Priority.BACKLOG).join();
        }

        log.appendEntry(ReadingsStateMachine.createEntry()
                        .setRemoveFromOutbox(OutboxRemoval.newBuilder()
                                .setDestinationRegion(destinationRegion)
                                .setLastLogIndex(batches.getLast().getLogIndex()))
                        .build()
                        .toByteArray())
                .join();
    }
}
