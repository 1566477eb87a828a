package io.gridshed.settlement.readings;

import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.proto.readings.OutboxRemoval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The committed readings that wait for delivery to the regions that own them, in log order. Thread-safe. */
public final class ReadingOutbox {
    /** What a reading from the store can take in a batch, as a chunk of its own. */
    public static final int MAX_STORED_READING_BYTES = 44;

    private final Map<String, ArrayDeque<OutboxBatch>> batchesByRegion = new TreeMap<>();
    private volatile long sizeBytes;

    public synchronized void addBatch(OutboxBatch batch) {
        batchesByRegion
                .computeIfAbsent(batch.getDestinationRegion(), _ -> new ArrayDeque<>())
                .addLast(batch);
        sizeBytes += batch.getSerializedSize();
    }

    public synchronized void removeBatches(OutboxRemoval removal) {
        ArrayDeque<OutboxBatch> batches = getBatches(removal.getDestinationRegion());
        while (!batches.isEmpty() && batches.getFirst().getLogIndex() <= removal.getLastLogIndex()) {
            sizeBytes -= batches.removeFirst().getSerializedSize();
        }
    }

    /** Deletes the batches whose readings all end by {@code timeMillis}, since no region would still store them. */
    public synchronized void expireBatches(long timeMillis) {
        restoreBatches(listBatches().stream()
                .filter(batch -> batch.getEndMillis() > timeMillis)
                .toList());
    }

    /** Returns the oldest batches for {@code region}: at least one if any exists, and more up to {@code maxBytes}. */
    public synchronized List<OutboxBatch> peekBatches(String region, int maxBytes) {
        List<OutboxBatch> oldest = new ArrayList<>();
        long totalBytes = 0;
        for (OutboxBatch batch : getBatches(region)) {
            totalBytes += batch.getPackedChunks().size()
                    + batch.getStoredReadingCountsList().stream()
                            .mapToLong(count -> (long) count * MAX_STORED_READING_BYTES)
                            .sum();
            if (totalBytes > maxBytes && !oldest.isEmpty()) {
                break;
            }
            oldest.add(batch);
        }
        return oldest;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public synchronized List<OutboxBatch> listBatches() {
        return batchesByRegion.values().stream().flatMap(Collection::stream).toList();
    }

    /** Replaces the contents with an earlier result of {@link #listBatches}. */
    public synchronized void restoreBatches(List<OutboxBatch> batches) {
        batchesByRegion.clear();
        sizeBytes = 0;
        batches.forEach(this::addBatch);
    }

    private ArrayDeque<OutboxBatch> getBatches(String region) {
        return batchesByRegion.getOrDefault(region, new ArrayDeque<>());
    }
}
