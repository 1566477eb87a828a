package io.gridshed.gateway.shard;

import io.gridshed.registry.time.TimeSource;
import java.util.concurrent.TimeUnit;

/** Waits, without blocking, for a read barrier that starts after this object's creation. Any thread may poll it. */
public final class BarrierWait {
    /** {@code COMPLETED} means that the registry has every change that was acknowledged before the wait began. */
    public enum State {
        PENDING,
        COMPLETED,
        TIMED_OUT
    }

    private final BarrierScheduler barriers;
    private final TimeSource timeSource;
    private final long barrierNumber;
    private final long deadlineNanos;

    BarrierWait(BarrierScheduler barriers, TimeSource timeSource) {
        this.barriers = barriers;
        this.timeSource = timeSource;
        barrierNumber = barriers.getNextNumber();
        deadlineNanos =
                timeSource.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(SyncResponder.BARRIER_TIMEOUT_MILLIS);
    }

    /** Returns the state, and requests a barrier while it is pending. */
    public State pollState() {
        if (barriers.getNewestCompleted().number() >= barrierNumber) {
            return State.COMPLETED;
        }
        if (timeSource.getMonotonicNanos() - deadlineNanos >= 0) {
            return State.TIMED_OUT;
        }
        barriers.requestSyncBarrier();
        return State.PENDING;
    }
}
