package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import java.time.Duration;

/** Detects that an index has stopped advancing toward its target. Not thread-safe. */
public final class StallDetector {
    /** A disk that is slow at every write counts as stalled between its writes too. */
    private static final Duration RECOVERY_DELAY = Duration.ofSeconds(5);

    private final Duration timeout;
    private final Ticker ticker;
    private long previousIndex = Long.MIN_VALUE;
    private boolean wasBehind;
    private long progressNanos;
    private long stallNanos;

    public StallDetector(Duration timeout, Ticker ticker) {
        this.timeout = timeout;
        this.ticker = ticker;
        stallNanos = ticker.read() - RECOVERY_DELAY.toNanos();
    }

    /** Returns whether {@code index} is, or has just been, unchanged and below {@code targetIndex} for the timeout. */
    public boolean detectStall(long index, long targetIndex) {
        long nowNanos = ticker.read();
        if (index != previousIndex || !wasBehind) {
            progressNanos = nowNanos;
        }
        previousIndex = index;
        wasBehind = index < targetIndex;
        if (wasBehind && nowNanos - progressNanos >= timeout.toNanos()) {
            stallNanos = nowNanos;
        }
        return nowNanos - stallNanos < RECOVERY_DELAY.toNanos();
    }
}
