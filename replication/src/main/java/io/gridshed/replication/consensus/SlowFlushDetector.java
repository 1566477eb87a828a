package io.gridshed.replication.consensus;

/** Detects that the last or present flush of a log has outlasted the interval between two samples. Not thread-safe. */
public final class SlowFlushDetector {
    private long previousIndex = Long.MIN_VALUE;
    private boolean wasBehind;
    private boolean isPresentFlushSlow;
    private boolean wasLastFlushSlow;

    public boolean detectSlowFlush(long flushIndex, long lastIndex) {
        if (flushIndex != previousIndex) {
            wasLastFlushSlow = isPresentFlushSlow;
        }
        isPresentFlushSlow = flushIndex == previousIndex && wasBehind && flushIndex < lastIndex;
        previousIndex = flushIndex;
        wasBehind = flushIndex < lastIndex;
        return isPresentFlushSlow || wasLastFlushSlow;
    }
}
