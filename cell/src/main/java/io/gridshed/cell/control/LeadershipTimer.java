package io.gridshed.cell.control;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;

/** Measures for how long this node has led its control log without an interruption. Not thread-safe. */
final class LeadershipTimer {
    /** A leader that was paused, or had no valid clock, for this long has logged no confirmation either. */
    private static final Duration MAX_INTERRUPTION = Duration.ofSeconds(10);

    private final TimeSource timeSource;
    private long startNanos;
    private long lastNanos;

    LeadershipTimer(TimeSource timeSource) {
        this.timeSource = timeSource;
        startNanos = timeSource.getMonotonicNanos();
        lastNanos = startNanos;
    }

    /** Returns whether the devices' confirmations may still be unlogged for want of a leader. Call it periodically. */
    boolean awaitsConfirmations(boolean isLeader) {
        long nowNanos = timeSource.getMonotonicNanos();
        if (!isLeader || nowNanos - lastNanos > MAX_INTERRUPTION.toNanos()) {
            startNanos = nowNanos;
        }
        lastNanos = nowNanos;
        return nowNanos - startNanos < ControlTiming.START_CONFIRMATION_TIMEOUT.toNanos();
    }
}
