package io.gridshed.cell.readings;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.cellstate.CellState;
import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Commits each reading either to this region's store or, if it belongs to a former owner of the
 * device, to the outbox for that region. Only that region credits it. Both are in this
 * region's readings log, so an acknowledgement never waits for another region.
 */
public final class OwnerRoutingSink implements ReadingSink {
    /** Half holds the full buffers of 175,000 devices, and half holds {@linkplain OutboxReferences references} to 13M chunks. */
    static final long DEFAULT_OUTBOX_CAPACITY_BYTES = 256L << 20;

    private final ReadingSink localSink;
    private final DeviceRegistry registry;

    private final EntryAppender log;
    private final LongSupplier outboxSizeBytes;
    private final long outboxCapacityBytes;

    public OwnerRoutingSink(
            ReadingSink localSink,
            CellState state,
            EntryAppender log,
            LongSupplier outboxSizeBytes,
            long outboxCapacityBytes) {
        this.localSink = localSink;
        registry = state.getRegistry();

        this.log = log;
        this.outboxSizeBytes = outboxSizeBytes;
        this.outboxCapacityBytes = outboxCapacityBytes;
    }

    @Override
    public UploadRejection findRejection(ChunkView chunk) {
        return localSink.findRejection(chunk);
    }

    @Override
    public long getMaxEndMillis() {
        return localSink.getMaxEndMillis();
    }

    @Override
    public boolean hasCapacityFor(int deviceIndex, ChunkView chunk) {
        return outboxSizeBytes.getAsLong() < outboxCapacityBytes
                || !precedesLastPeriod(deviceIndex, chunk.getFirstIntervalStartMillis());
    }

    @Override
    public boolean isQueueFull(Priority priority) {
        return localSink.isQueueFull(priority);
    }

    @Override
    public boolean isLogSlow() {
        return localSink.isLogSlow();
    }

    @Override
    public long getBacklogCreditBytes() {
        return localSink.getBacklogCreditBytes();
    }

    @Override
    public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {

        if (!needsRouting(batch)) {
            return localSink.submitBatch(batch, priority);
        }
        List<CompletableFuture<?>> commits = new ArrayList<>();
        splitByRegion(batch)
                .forEach((region, part) -> commits.add(
                        region.equals(OwnershipPeriods.LOCAL_REGION)
                                ? localSink.submitBatch(part, priority)
                                : addToOutbox(region, part, priority)));
        return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new));
    }

    /** Returns false if all readings of {@code batch} belong to this region. */
    private boolean needsRouting(ReadingBatch batch) {
        var cursor = new ReadingCursor();
        boolean[] isFound = {false};
        batch.forEachChunk((deviceIndex, bytes, offset, length) -> isFound[0] |= precedesLastPeriod(
                deviceIndex, cursor.openChunk(bytes, offset, length).getFirstIntervalStartMillis()));
        return isFound[0];
    }

    /** The last period of a cell's list is its own. */
    private boolean precedesLastPeriod(int deviceIndex, long timeMillis) {
        return timeMillis < registry.getOwnershipStartMillis(deviceIndex);
    }

    /** A split chunk needs more bytes, so one region may get several batches. */
    private ListMultimap<String, ReadingBatch> splitByRegion(ReadingBatch batch) {
        ListMultimap<String, ReadingBatch> parts = ArrayListMultimap.create();
        batch.forEachChunk((deviceIndex, bytes, offset, length) -> {
            ReadingChunk chunk = ReadingChunk.parseChunk(bytes, offset, length);
            if (!precedesLastPeriod(deviceIndex, chunk.getFirstIntervalStartMillis())) {
                addChunk(parts.get(OwnershipPeriods.LOCAL_REGION), deviceIndex, chunk);
                return;
            }
            OwnershipPeriods periods = registry.getOwnershipPeriods(deviceIndex);
            Map<String, List<Reading>> readingsByRegion = chunk.toReadings().stream()
                    .collect(Collectors.groupingBy(
                            reading -> periods.findOwner(reading.intervalStartMillis())
                                    .orElse(OwnershipPeriods.LOCAL_REGION),
                            TreeMap::new,
                            Collectors.toList()));
            readingsByRegion.forEach((region, readings) -> ReadingChunk.encodeAll(chunk.getIntervalSeconds(), readings)
                    .forEach(part -> addChunk(parts.get(region), deviceIndex, part)));
        });
        return parts;
    }

    private static void addChunk(List<ReadingBatch> batches, int deviceIndex, ReadingChunk chunk) {
        if (batches.isEmpty() || !batches.getLast().hasRoomFor(chunk.getEncoded().length)) {
            batches.add(new ReadingBatch());
        }
        batches.getLast().addChunk(deviceIndex, chunk);
    }

    private CompletableFuture<?> addToOutbox(String region, ReadingBatch batch, Priority priority) {
        if (outboxSizeBytes.getAsLong() >= outboxCapacityBytes / 2) {
            return localSink
                    .submitBatch(batch, priority)
                    .thenCompose(_ -> CompletableFuture.allOf(OutboxReferences.createReferences(batch).stream()
                            .map(references -> appendBatch(region, references))
                            .toArray(CompletableFuture<?>[]::new)));
        }
        var entry = OutboxBatch.newBuilder().setPackedChunks(UnsafeByteOperations.unsafeWrap(batch.toByteArray()));
        batch.forEachChunk((_, bytes, offset, length) -> entry.setEndMillis(Math.max(
                entry.getEndMillis(),
                ReadingChunk.parseChunk(bytes, offset, length).getEndMillis())));
        return appendBatch(region, entry);
    }

    private CompletableFuture<?> appendBatch(String region, OutboxBatch.Builder batch) {
        return log.appendEntry(ReadingsStateMachine.createEntry()
                .setAddToOutbox(batch.setDestinationRegion(region))
                .build()
                .toByteArray());
    }
}
