package io.gridshed.cell.readings;

/**
 * Estimates how fast the log can take bytes: bytes committed per second in which a commit was outstanding. Idle time
 * does not count, so low demand is not mistaken for a slow disk. It does age the totals, so that a log that is mostly
 * idle still forgets an election within seconds. Not thread-safe.
 */
final class DrainRateEstimator {
    private static final double TIME_CONSTANT_SECONDS = 1;

    private double committedBytes;
    private double busySeconds;
    private int outstandingCount;
    private long updateNanos;

    void recordStart(long nowNanos) {
        decayTotals(nowNanos);
        outstandingCount++;
    }

    /** Records the end of an append; {@code byteCount} is 0 if it failed. */
    void recordEnd(long nowNanos, long byteCount) {
        decayTotals(nowNanos);
        outstandingCount--;
        committedBytes += byteCount;
    }

    /** Returns 0 before the first commit, and after minutes without one. The rate decays while an append is stalled. */
    double getBytesPerSecond(long nowNanos) {
        decayTotals(nowNanos);
        return busySeconds < Double.MIN_NORMAL ? 0 : committedBytes / busySeconds;
    }

    private void decayTotals(long nowNanos) {
        double decay = Math.exp(Math.min(0, updateNanos - nowNanos) / 1e9 / TIME_CONSTANT_SECONDS);
        committedBytes *= decay;
        busySeconds = busySeconds * decay + (outstandingCount > 0 ? TIME_CONSTANT_SECONDS * (1 - decay) : 0);
        updateNanos = nowNanos;
    }
}
