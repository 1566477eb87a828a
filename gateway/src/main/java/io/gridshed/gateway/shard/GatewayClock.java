package io.gridshed.gateway.shard;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.registry.time.TimeSource;

/** The gateway's two clocks: monotonic time for timers and write deadlines, and region time for commands. Thread-safe. */
public final class GatewayClock {
    private static final long DELIVERY_TIMEOUT_MILLIS = ControlTiming.DELIVERY_TIMEOUT.toMillis();
    private static final long DELIVERY_TIMEOUT_NANOS = ControlTiming.DELIVERY_TIMEOUT.toNanos();

    private final TimeSource timeSource;
    private final ControlReplica control;
    private final long originNanos;

    GatewayClock(TimeSource timeSource, ControlReplica control) {
        this.timeSource = timeSource;
        this.control = control;
        originNanos = timeSource.getMonotonicNanos();
    }

    public long getMonotonicNanos() {
        return timeSource.getMonotonicNanos();
    }

    /** Returns the monotonic time since the gateway was created. */
    public long getMonotonicMillis() {
        return (getMonotonicNanos() - originNanos) / 1_000_000;
    }

    /** Returns the write deadline of a message that carries no curtailment. */
    public long getDefaultWriteDeadlineNanos() {
        return getMonotonicNanos() + DELIVERY_TIMEOUT_NANOS;
    }

    long getRegionTimeMillis() {
        return control.getRegionTimeMillis();
    }

    boolean isRegionTimeValid() {
        return control.isClockValid();
    }

    boolean isRegionTimeConfirmed() {
        return control.isClockConfirmed();
    }

    /** Returns the {@code deliver_by} time of a command that is sent at {@code regionTimeMillis}. */
    static long computeDeliverByMillis(long regionTimeMillis) {
        return regionTimeMillis + DELIVERY_TIMEOUT_MILLIS;
    }
}
