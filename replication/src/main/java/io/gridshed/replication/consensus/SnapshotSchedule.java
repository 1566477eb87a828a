package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import io.gridshed.replication.LogOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Decides when a replica takes a snapshot, and which entries it then deletes. Thread-safe. */
public final class SnapshotSchedule {
    /** A bulk load, such as an import, has ended when no entry of this size has come for {@link #BULK_LOAD_GAP}. */
    private static final int BULK_ENTRY_BYTES = 64 << 10;

    private static final Duration BULK_LOAD_GAP = Duration.ofSeconds(5);

    /** Bounds the replay at the next start, unless entries cost more than this per {@link #MIN_COST_INTERVAL}. */
    private static final Duration MAX_APPLY_DURATION = Duration.ofMillis(500);

    private static final Duration MIN_COST_INTERVAL = Duration.ofMinutes(2);

    /** An entry that takes this long has changed many devices, whose pushes a snapshot would delay. */
    private static final Duration COSTLY_ENTRY_DURATION = Duration.ofMillis(20);

    private static final Duration COSTLY_ENTRY_GAP = Duration.ofSeconds(4);

    private final LogOptions.Tuning tuning;
    private final Ticker ticker;
    private final Deque<Long> previousSnapshotIndexes = new ArrayDeque<>();
    private long entryCount;
    private long entryBytes;
    private long previousIntervalBytes;
    private long applyNanos;
    private long lastCostlyEntryNanos;
    private long intervalStartNanos;
    private long lastBulkEntryNanos;
    private boolean isRequested;
    private boolean hasBulkLoadEnded;

    public SnapshotSchedule(LogOptions.Tuning tuning, Ticker ticker) {
        this.tuning = tuning;
        this.ticker = ticker;
        lastBulkEntryNanos = ticker.read();
        lastCostlyEntryNanos = ticker.read();
        intervalStartNanos = ticker.read();
    }

    public synchronized void recordApplyDuration(long durationNanos) {
        applyNanos += durationNanos;
        if (durationNanos >= COSTLY_ENTRY_DURATION.toNanos()) {
            lastCostlyEntryNanos = ticker.read();
        }
    }

    /** Makes a snapshot due if a restart would take long to replay the interval. Returns true once for it. */
    public synchronized boolean detectCostlyInterval() {
        long intervalNanos = ticker.read() - intervalStartNanos;
        boolean isDeferred = ticker.read() - lastCostlyEntryNanos < COSTLY_ENTRY_GAP.toNanos();
        if (isRequested
                || isDeferred
                || applyNanos < MAX_APPLY_DURATION.toNanos()
                || intervalNanos < MIN_COST_INTERVAL.toNanos()) {
            return false;
        }
        isRequested = true;
        return true;
    }

    public synchronized void recordEntry(int sizeBytes) {
        entryCount++;
        entryBytes += sizeBytes;
        if (sizeBytes >= BULK_ENTRY_BYTES) {
            lastBulkEntryNanos = ticker.read();
        }
    }

    public synchronized void requestSnapshot() {
        isRequested = true;
    }

    /** Makes a snapshot due if a bulk load has ended, which a restart would have to replay. Returns true once for it. */
    public synchronized boolean detectEndOfBulkLoad() {
        if (hasBulkLoadEnded
                || previousIntervalBytes + entryBytes < tuning.bulkLoadBytes()
                || ticker.read() - lastBulkEntryNanos < BULK_LOAD_GAP.toNanos()) {
            return false;
        }
        hasBulkLoadEnded = true;
        return true;
    }

    public synchronized boolean isDue() {
        return isRequested
                || hasBulkLoadEnded
                || entryCount >= tuning.snapshotEntryCount()
                || entryBytes >= tuning.snapshotBytes();
    }

    /**
     * Starts a new interval, and returns the last index that may be deleted once the snapshot at {@code index} is
     * written. Recent intervals stay, so that a follower slightly behind needs no snapshot. A bulk load does not: running
     * followers have it, and every start would read it.
     */
    public synchronized long startSnapshot(long previousIndex, long index) {
        previousSnapshotIndexes.addLast(previousIndex);
        if (previousSnapshotIndexes.size() > tuning.retainedIntervalCount()) {
            previousSnapshotIndexes.removeFirst();
        }
        long purgeIndex = hasBulkLoadEnded ? index : previousSnapshotIndexes.getFirst();
        previousIntervalBytes = hasBulkLoadEnded ? 0 : entryBytes;
        resetInterval();
        return purgeIndex;
    }

    public synchronized void resetInterval() {
        entryCount = 0;
        entryBytes = 0;
        applyNanos = 0;
        intervalStartNanos = ticker.read();
        isRequested = false;
        hasBulkLoadEnded = false;
    }
}
