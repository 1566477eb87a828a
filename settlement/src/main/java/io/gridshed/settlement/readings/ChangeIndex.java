package io.gridshed.settlement.readings;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import io.gridshed.proto.readings.ReadingsSnapshot;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;

/** Which log entry last changed each interval, and which partitions retention has deleted. Thread-safe. */
public final class ChangeIndex {
    private final ReadingGrid grid;
    private final RangeMap<Long, Long> lastChanges = TreeRangeMap.create();
    private final NavigableSet<Long> expiredPartitions = new TreeSet<>();

    public ChangeIndex(ReadingGrid grid) {
        this.grid = grid;
    }

    /** Records that the entry at {@code logIndex} stored readings for the closed-open ranges of {@code intervals}. */
    public synchronized void recordChange(long logIndex, RangeSet<Long> intervals) {
        intervals.asRanges().forEach(range -> lastChanges.put(range, logIndex));
    }

    /** Implements {@link ReadingSource#getLastChangeIndex}. */
    public synchronized long getLastChangeIndex(long startMillis, long endMillis) {
        return startMillis >= endMillis
                ? 0
                : getLastChangeIndex(
                        Range.closedOpen(grid.getInterval(startMillis), grid.getInterval(endMillis - 1) + 1));
    }

    /** Returns the index of the last entry that stored a reading in {@code partition}, or 0. */
    public long getPartitionChangeIndex(long partition) {
        return getLastChangeIndex(getStartMillis(partition), getStartMillis(partition + 1));
    }

    public synchronized boolean isExpired(long partition) {
        return expiredPartitions.contains(partition);
    }

    /** Throws {@link ReadingsExpiredException} if readings in the time range have been deleted. */
    public synchronized void checkRetained(long startMillis, long endMillis) {
        Long partition = expiredPartitions.floor(grid.getPartition(grid.getInterval(endMillis - 1)));
        if (startMillis < endMillis && partition != null && getStartMillis(partition + 1) > startMillis) {
            throw new ReadingsExpiredException(startMillis, getStartMillis(partition + 1));
        }
    }

    /** Expires the unpinned partitions with readings that end by {@code beforeMillis}. Returns all expired ones. */
    public synchronized SortedSet<Long> expirePartitions(long beforeMillis, RetentionPins pins) {
        long endInterval = grid.getFirstInterval(grid.getPartition(grid.getInterval(beforeMillis)));
        SortedSet<Long> candidates = new TreeSet<>();
        for (Range<Long> range : lastChanges
                .subRangeMap(Range.lessThan(endInterval))
                .asMapOfRanges()
                .keySet()) {
            long lastPartition = grid.getPartition(range.upperEndpoint() - 1);
            for (long partition = grid.getPartition(range.lowerEndpoint()); partition <= lastPartition; partition++) {
                candidates.add(partition);
            }
        }
        candidates.removeAll(expiredPartitions);
        for (long partition : candidates) {
            if (!pins.isPinned(getStartMillis(partition), getStartMillis(partition + 1))) {
                expiredPartitions.add(partition);
                // One range remains, so that an expired partition never looks like one without readings.
                Range<Long> range =
                        Range.closedOpen(grid.getFirstInterval(partition), grid.getFirstInterval(partition + 1));
                lastChanges.put(range, getLastChangeIndex(range));
            }
        }
        return new TreeSet<>(expiredPartitions);
    }

    public synchronized void writeTo(ReadingsSnapshot.Builder snapshot) {
        lastChanges
                .asMapOfRanges()
                .forEach((range, logIndex) -> snapshot.addChangedRangesBuilder()
                        .setFirstInterval(range.lowerEndpoint())
                        .setEndInterval(range.upperEndpoint())
                        .setLogIndex(logIndex));
        snapshot.addAllExpiredPartitions(List.copyOf(expiredPartitions));
    }

    public synchronized void restoreState(ReadingsSnapshot snapshot) {
        lastChanges.clear();
        for (ReadingsSnapshot.ChangedRange range : snapshot.getChangedRangesList()) {
            lastChanges.put(Range.closedOpen(range.getFirstInterval(), range.getEndInterval()), range.getLogIndex());
        }
        expiredPartitions.clear();
        expiredPartitions.addAll(snapshot.getExpiredPartitionsList());
    }

    private long getLastChangeIndex(Range<Long> intervals) {
        return lastChanges.subRangeMap(intervals).asMapOfRanges().values().stream()
                .mapToLong(Long::longValue)
                .max()
                .orElse(0);
    }

    private long getStartMillis(long partition) {
        return grid.getStartMillis(grid.getFirstInterval(partition));
    }
}
