package io.gridshed.cell.control;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;

/**
 * Decides from this node's read barriers whether the cell needs the long send window. A barrier that outlasts the
 * window permits no curtailment, but the long window delays every acknowledgement of a cancel. Thread-safe.
 */
final class SendWindowAdjuster {
    /** An election or one lost packet makes barriers late for less than this. */
    static final Duration EXTENSION_DELAY = Duration.ofSeconds(3);

    static final Duration RECOVERY_DELAY = Duration.ofMinutes(1);

    private final TimeSource timeSource;
    private boolean isLate;
    private long firstLateNanos;
    private long lastLateNanos;
    private long lastShortWindowNanos;

    SendWindowAdjuster(TimeSource timeSource) {
        this.timeSource = timeSource;
        lastLateNanos = timeSource.getMonotonicNanos();
        lastShortWindowNanos = lastLateNanos;
    }

    /** Records the success of a barrier that began at {@code startNanos}. */
    synchronized void recordBarrier(long startNanos) {
        long nowNanos = timeSource.getMonotonicNanos();
        boolean wasLate = isLate;
        isLate = nowNanos - startNanos >= ControlTiming.SEND_WINDOW.toNanos();
        if (isLate) {
            firstLateNanos = wasLate ? firstLateNanos : nowNanos;
            lastLateNanos = nowNanos;
        }
    }

    /** Returns whether the window should be long. Call this regularly. */
    synchronized boolean selectLongWindow(boolean isWindowLong) {
        long nowNanos = timeSource.getMonotonicNanos();
        if (isWindowLong) {
            return Math.min(nowNanos - lastLateNanos, nowNanos - lastShortWindowNanos) < RECOVERY_DELAY.toNanos();
        }
        lastShortWindowNanos = nowNanos;
        return isLate
                && lastLateNanos - firstLateNanos >= EXTENSION_DELAY.toNanos()
                && nowNanos - lastLateNanos < EXTENSION_DELAY.toNanos();
    }
}
