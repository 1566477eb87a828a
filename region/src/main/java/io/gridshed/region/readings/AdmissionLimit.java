package io.gridshed.region.readings;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The bytes that an {@link UploadQueue} should hold, so that the entries of all nodes together commit long before they time
 * out. The log would replicate a late entry all the same, but no device would be acknowledged. Not thread-safe.
 */
final class AdmissionLimit {
    /** A commit that takes longer is overdue. It outlasts an election, and equals a device's timeout. */
    private static final long MAX_COMMIT_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long MIN_LIMIT_BYTES = 4 << 10;

    /** After a timeout, one batch at a time finds out whether the log commits again. */
    private static final long PROBE_LIMIT_BYTES = 1;

    private final long capacityBytes;
    private final Queue<Long> appendStartNanos = new ArrayDeque<>();
    private long limitBytes;

    AdmissionLimit(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        limitBytes = capacityBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    int getInFlightCount() {
        return appendStartNanos.size();
    }

    boolean isReached(long pendingBytes, long nowNanos) {
        Long oldestStartNanos = appendStartNanos.peek();
        return pendingBytes >= limitBytes
                || (oldestStartNanos != null && nowNanos - oldestStartNanos > MAX_COMMIT_NANOS);
    }

    void recordStart(long nowNanos) {
        appendStartNanos.add(nowNanos);
    }

    /** @param pendingBytes includes those of this append */
    void recordEnd(long startNanos, boolean isCommitted, long pendingBytes, long nowNanos) {
        appendStartNanos.remove(startNanos);
        if (nowNanos - startNanos > MAX_COMMIT_NANOS) {
            limitBytes =
                    isCommitted ? Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, pendingBytes) / 2) : PROBE_LIMIT_BYTES;
        } else if (isCommitted) {
            limitBytes = Math.clamp(2 * limitBytes, MIN_LIMIT_BYTES, capacityBytes);
        }
    }

    /** Call it once per second in which the queue is empty, so that an old delay does not limit the next burst. */
    void recordIdleInterval() {
        if (limitBytes > PROBE_LIMIT_BYTES) {
            limitBytes = Math.min(capacityBytes, 2 * limitBytes);
        }
    }
}
