package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import java.time.Duration;

/** Detects that the last or present flush of a log was too slow for the several writes of a vote. Not thread-safe. */
public final class SlowFlushDetector {
    /** With this interval between calls, every flush of 250 ms or more is detected. */
    public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

    private static final Duration SLOW_FLUSH_DURATION = Duration.ofMillis(150);
    /** A log whose leader has stalled stays idle, so its followers could never show that their disks have recovered. */
    private static final Duration IDLE_EXPIRY = Duration.ofSeconds(10);

    private static final int PERSISTENT_FLUSH_COUNT = 3;

    private final Ticker ticker;
    private long previousIndex = Long.MIN_VALUE;
    private long flushStartNanos;
    private long flushEndNanos;
    private boolean wasBehind;
    private boolean isPresentFlushSlow;

    /** Of the last flushes, in a row. */
    private long slowFlushCount;

    public SlowFlushDetector(Ticker ticker) {
        this.ticker = ticker;
    }

    public boolean detectSlowFlush(long flushIndex, long lastIndex) {
        long nowNanos = ticker.read();
        if (flushIndex != previousIndex) {
            slowFlushCount = isPresentFlushSlow ? slowFlushCount + 1 : 0;
            flushEndNanos = nowNanos;
        }
        if (flushIndex != previousIndex || !wasBehind) {
            flushStartNanos = nowNanos;
        }
        previousIndex = flushIndex;
        wasBehind = flushIndex < lastIndex;
        isPresentFlushSlow = wasBehind && nowNanos - flushStartNanos >= SLOW_FLUSH_DURATION.toNanos();
        return isPresentFlushSlow || (slowFlushCount > 0 && nowNanos - flushEndNanos < IDLE_EXPIRY.toNanos());
    }

    /** Returns whether several flushes in a row were slow, as of the last {@link #detectSlowFlush}. */
    public boolean isPersistentlySlow() {
        return slowFlushCount >= PERSISTENT_FLUSH_COUNT;
    }
}
