package io.gridshed.gateway.udp;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a thread without work sleeps. A wake-up starts with cold caches, so the interval is the longest that
 * keeps a pass within {@link #TARGET_DATAGRAM_COUNT} datagrams (journal/datagram-path.md).
 *
 * <p>The threads of a port wake at common multiples of their intervals, and once more {@link #HAND_OFF_DELAY_NANOS} later. A
 * datagram that one thread queues for another thus waits for one interval, not for two. Not thread-safe.
 */
final class PollSchedule {
    /** Received and sent. A receive buffer of Linux's default size holds about twice as many. */
    static final int TARGET_DATAGRAM_COUNT = 256;

    static final long HAND_OFF_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** After a change of commands, retransmission timers need this resolution. */
    static final long MAX_ACTIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A longer burst keeps the interval short by its load. */
    static final long ACTIVE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final long maxIntervalNanos;
    private final long originNanos;
    private final boolean hasHandOffs;
    private long intervalNanos;
    private long intervalStartNanos;
    private long intervalStartDatagramCount;
    private long intervalEndNanos;
    private long activeEndNanos;

    /**
     * @param originNanos the present time, equal for all threads of the port
     * @param hasHandOffs whether the port has several threads
     */
    PollSchedule(int maxIntervalMillis, long originNanos, boolean hasHandOffs) {
        this.originNanos = originNanos;
        this.hasHandOffs = hasHandOffs;
        maxIntervalNanos = Math.max(MIN_INTERVAL_NANOS, TimeUnit.MILLISECONDS.toNanos(maxIntervalMillis));
        intervalNanos = maxIntervalNanos;
        intervalStartNanos = originNanos;
        intervalEndNanos = originNanos + intervalNanos;
        activeEndNanos = originNanos;
    }

    void recordCommandChange(long nowNanos) {
        activeEndNanos = nowNanos + ACTIVE_DURATION_NANOS;
        intervalEndNanos = nowNanos;
        // The pace of the first pushes is not known yet.
        intervalNanos = MIN_INTERVAL_NANOS;
    }

    /** @param datagramCount the number of datagrams that the thread has received and sent since its start */
    long computeSleepNanos(long nowNanos, long datagramCount) {
        if (nowNanos - intervalEndNanos >= 0) {
            intervalNanos = selectIntervalNanos(nowNanos, datagramCount);
            intervalStartNanos = nowNanos;
            intervalStartDatagramCount = datagramCount;
            intervalEndNanos = nowNanos + intervalNanos - (nowNanos - originNanos) % intervalNanos;
            if (hasHandOffs && intervalEndNanos - nowNanos > MAX_ACTIVE_INTERVAL_NANOS) {
                return HAND_OFF_DELAY_NANOS;
            }
        }
        return intervalEndNanos - nowNanos;
    }

    /** Returns the longest interval divided by a power of two. It at most doubles from one interval to the next. */
    private long selectIntervalNanos(long nowNanos, long datagramCount) {
        long limitNanos = nowNanos - activeEndNanos < 0 ? MAX_ACTIVE_INTERVAL_NANOS : maxIntervalNanos;
        limitNanos = Math.min(limitNanos, 2 * intervalNanos);
        long recentCount = datagramCount - intervalStartDatagramCount;
        if (recentCount > 0) {
            limitNanos = Math.min(limitNanos, (nowNanos - intervalStartNanos) / recentCount * TARGET_DATAGRAM_COUNT);
        }
        long selectedNanos = maxIntervalNanos;
        while (selectedNanos > limitNanos && selectedNanos / 2 >= MIN_INTERVAL_NANOS) {
            selectedNanos /= 2;
        }
        return selectedNanos;
    }
}
