package io.gridshed.cell.readings;

import com.google.common.collect.EvictingQueue;
import io.gridshed.replication.LogOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The bytes that an {@link UploadQueue} should hold, so that the entries of all nodes together commit long before they time
 * out. The log would replicate a late entry all the same, but no device would be acknowledged. Not thread-safe.
 */
final class AdmissionLimit {
    /** No faster commit is overdue. It outlasts an election, and equals a device's timeout. */
    private static final long MIN_OVERDUE_NANOS = Duration.ofSeconds(3).toNanos();

    /** A standing queue raises the least latency too, so a commit near its timeout is overdue in any case. */
    private static final long MAX_OVERDUE_NANOS =
            LogOptions.Tuning.BULK.appendTimeout().toNanos() * 3 / 4;

    /** With fewer, the latency of a queue that is still growing passes for that of the disk. */
    private static final int LATENCY_SAMPLE_COUNT = 8;

    private static final long MIN_LIMIT_BYTES = 4 << 10;

    /** An entry also waits for those of other nodes, whose queues are taken to be as long as this one. */
    private static final int ASSUMED_NODE_COUNT = 8;

    /** After a timeout, one batch at a time finds out whether the log commits again. */
    private static final long PROBE_LIMIT_BYTES = 1;

    private final long capacityBytes;
    private final Queue<Long> appendStartNanos = new ArrayDeque<>();
    private final Queue<Commit> recentCommits = EvictingQueue.create(LATENCY_SAMPLE_COUNT);
    private long overdueNanos = MIN_OVERDUE_NANOS;
    private long limitBytes;

    /** @param pendingBytes of the whole queue when the commit ended */
    private record Commit(long sizeBytes, long pendingBytes, long latencyNanos) {
        static final Commit FAILURE = new Commit(0, 0, 0);

        /** Returns whether the bytes that all nodes may have held explain this latency, at the throughput of {@code other}. */
        boolean isBandwidthBound(Commit other) {
            double queuedBytes = (double) ASSUMED_NODE_COUNT * Math.max(pendingBytes, MIN_LIMIT_BYTES);
            return queuedBytes * other.latencyNanos >= (double) other.sizeBytes * latencyNanos;
        }
    }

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
        return pendingBytes >= limitBytes || (oldestStartNanos != null && nowNanos - oldestStartNanos > overdueNanos);
    }

    void recordStart(long nowNanos) {
        appendStartNanos.add(nowNanos);
    }

    /** @param pendingBytes includes the {@code sizeBytes} of this append */
    void recordEnd(long startNanos, boolean isCommitted, long sizeBytes, long pendingBytes, long nowNanos) {
        appendStartNanos.remove(startNanos);
        if (nowNanos - startNanos > overdueNanos) {
            limitBytes =
                    isCommitted ? Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, pendingBytes) / 2) : PROBE_LIMIT_BYTES;
        } else if (isCommitted) {
            limitBytes = Math.clamp(2 * limitBytes, MIN_LIMIT_BYTES, capacityBytes);
        }
        recentCommits.add(isCommitted ? new Commit(sizeBytes, pendingBytes, nowNanos - startNanos) : Commit.FAILURE);
        // An entry may also wait for the fsync in progress, at the leader and at a follower.
        overdueNanos = Math.clamp(3 * estimateFixedLatencyNanos(), MIN_OVERDUE_NANOS, MAX_OVERDUE_NANOS);
    }

    /**
     * Returns the latency that fewer bytes would not shorten: the least recent one, or the longest that was not bandwidth-bound. Only a later
     * commit shows that, since an earlier one may precede a loss of bandwidth.
     */
    private long estimateFixedLatencyNanos() {
        // After a failure, the recent latencies may be those of a standing queue, so they excuse no delay.
        if (recentCommits.contains(Commit.FAILURE)) {
            return 0;
        }
        List<Commit> commits = List.copyOf(recentCommits);
        long fixedNanos = commits.stream().mapToLong(Commit::latencyNanos).min().orElseThrow();
        for (int index = 0; index < commits.size(); index++) {
            Commit commit = commits.get(index);
            if (!commits.stream().skip(index + 1).allMatch(commit::isBandwidthBound)) {
                fixedNanos = Math.max(fixedNanos, commit.latencyNanos());
            }
        }
        return fixedNanos;
    }

    /** Call it once per second in which the queue is empty, so that an old delay does not limit the next burst. */
    void recordIdleInterval() {
        if (limitBytes > PROBE_LIMIT_BYTES) {
            limitBytes = Math.min(capacityBytes, 2 * limitBytes);
        }
    }
}
