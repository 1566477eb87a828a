package io.gridshed.gateway.shard;

import io.gridshed.registry.time.TimeSource;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Starts the read barriers that all shards of a node share, on demand and at a bounded rate. Thread-safe.
 *
 * <p>Barriers overlap: one that hangs during an election does not delay the next. A failed barrier has no effect, and
 * a shard that still needs one asks again.
 */
public final class BarrierScheduler {
    /** Syncs arrive all the time and are not urgent, and their barriers are most of an idle node's messages. */
    private static final int SYNC_INTERVAL_FACTOR = 3;

    private static final long RECENT_BARRIER_AGE_NANOS = 2_000_000_000L;

    /**
     * A completed barrier. Read it before the shadows that it vouches for.
     *
     * @param number counts barriers in the order of their starts, from 1
     * @param writeDeadlineNanos the end of its send window
     */
    record Barrier(long number, long writeDeadlineNanos) {
        boolean isSendWindowOpen(long nowNanos) {
            return nowNanos - writeDeadlineNanos < 0;
        }

        /** Returns whether the send window ended at most 2 s before {@code timeNanos}. Otherwise the node may have been cut off. */
        boolean isRecentAt(long timeNanos) {
            return number > 0 && isSendWindowOpen(timeNanos - RECENT_BARRIER_AGE_NANOS);
        }
    }

    private record Start(long number, long timeNanos) {}

    private final ControlReplica control;
    private final TimeSource timeSource;
    private final GatewayCounters counters;
    private final Runnable completionListener;
    private final long intervalNanos;
    private final AtomicReference<Start> newestStart;
    private final AtomicReference<Barrier> newestCompleted;

    BarrierScheduler(
            ControlReplica control,
            TimeSource timeSource,
            int intervalMillis,
            GatewayCounters counters,
            Runnable completionListener) {
        this.completionListener = completionListener;
        this.control = control;
        this.timeSource = timeSource;
        this.counters = counters;
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        long nowNanos = timeSource.getMonotonicNanos();
        newestStart = new AtomicReference<>(new Start(0, nowNanos - SYNC_INTERVAL_FACTOR * intervalNanos));
        newestCompleted = new AtomicReference<>(new Barrier(0, nowNanos));
    }

    /** Returns whether a read barrier has completed since the start. Until then the registry may be arbitrarily old. */
    public boolean hasCaughtUp() {
        return getNewestCompleted().number() > 0;
    }

    /** Starts to wait for a barrier that begins after this call. */
    public BarrierWait startWait() {
        return new BarrierWait(this, timeSource);
    }

    /** Returns a number such that every barrier with at least that number starts after this call. */
    long getNextNumber() {
        return newestStart.get().number() + 1;
    }

    Barrier getNewestCompleted() {
        return newestCompleted.get();
    }

    /** Starts a barrier for pushes, unless one started within the interval. */
    void requestBarrier() {
        startBarrierIfDue(intervalNanos);
    }

    /** Starts a barrier for sync replies, unless one started within {@link #SYNC_INTERVAL_FACTOR} intervals. */
    void requestSyncBarrier() {
        startBarrierIfDue(SYNC_INTERVAL_FACTOR * intervalNanos);
    }

    private void startBarrierIfDue(long minIntervalNanos) {
        Start previous = newestStart.get();
        long nowNanos = timeSource.getMonotonicNanos();
        if (nowNanos - previous.timeNanos() < minIntervalNanos) {
            return;
        }
        var start = new Start(previous.number() + 1, nowNanos);
        if (newestStart.compareAndSet(previous, start)) {
            var _ = control.startReadBarrier().whenComplete((_, failure) -> recordOutcome(start, failure == null));
        }
    }

    private void recordOutcome(Start start, boolean isSuccess) {
        if (!isSuccess) {
            counters.incrementCount(GatewayCounter.BARRIERS_FAILED);
            return;
        }
        counters.incrementCount(GatewayCounter.BARRIERS_COMPLETED);
        long windowNanos = control.getState().getSendWindow().toNanos();
        if (timeSource.getMonotonicNanos() - start.timeNanos() >= windowNanos) {
            counters.incrementCount(GatewayCounter.BARRIERS_LATE);
        }
        newestCompleted.accumulateAndGet(
                new Barrier(start.number(), start.timeNanos() + windowNanos),
                (current, completed) -> completed.number() > current.number() ? completed : current);
        completionListener.run();
    }
}
