package io.gridshed.gateway.shard;

/** Waits, without blocking, for a read barrier that starts after this object's creation. Any thread may poll it. */
public final class BarrierWait {
    /** {@code COMPLETED} means that the registry has every change that was acknowledged before the wait began. */
    public enum State {
        PENDING,
        COMPLETED,
        TIMED_OUT
    }

    private final GatewayCore core;
    private final long barrierNumber;
    private final long deadlineMillis;

    public BarrierWait(GatewayCore core) {
        this.core = core;
        barrierNumber = core.getBarriers().getNextNumber();
        deadlineMillis = core.getMonotonicMillis() + SyncResponder.BARRIER_TIMEOUT_MILLIS;
    }

    /** Returns the state, and requests a barrier while it is pending. */
    public State pollState() {
        if (core.getBarriers().getNewestCompleted().number() >= barrierNumber) {
            return State.COMPLETED;
        }
        if (core.getMonotonicMillis() >= deadlineMillis) {
            return State.TIMED_OUT;
        }
        core.getBarriers().requestSyncBarrier();
        return State.PENDING;
    }
}
