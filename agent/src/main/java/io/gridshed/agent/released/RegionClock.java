package io.gridshed.agent.released;

/**
 * Bounds on region time, from the device's monotonic clock and one sync exchange. The wall clock plays no part.
 *
 * <p>The node read its time after the request was sent and before the reply was received. So the upper bound counts
 * from the send and the lower bound from the receipt, and a delay only widens the range.
 */
final class RegionClock {
    static final long MAX_DRIFT_PPM = 1_000;
    static final long MAX_SERVER_SKEW_MILLIS = 1_000;

    private static final long MILLION = 1_000_000;
    private static final long UNSYNCHRONIZED = -1;

    private long regionTimeMillis = UNSYNCHRONIZED;
    private long requestSentMillis;
    private long replyReceivedMillis;

    public void synchronizeClock(long regionTimeMillis, long requestSentMillis, long replyReceivedMillis) {
        this.regionTimeMillis = regionTimeMillis;
        this.requestSentMillis = requestSentMillis;
        this.replyReceivedMillis = replyReceivedMillis;
    }

    /** This and the next need a synchronized clock. */
    public long getLowerBoundMillis(long nowMillis) {
        long elapsedMillis = nowMillis - replyReceivedMillis;
        return regionTimeMillis
                + elapsedMillis
                - Math.ceilDiv(elapsedMillis * MAX_DRIFT_PPM, MILLION)
                - MAX_SERVER_SKEW_MILLIS;
    }

    public long getUpperBoundMillis(long nowMillis) {
        long elapsedMillis = nowMillis - requestSentMillis;
        return regionTimeMillis
                + elapsedMillis
                + Math.ceilDiv(elapsedMillis * MAX_DRIFT_PPM, MILLION)
                + MAX_SERVER_SKEW_MILLIS;
    }

    /** Returns whether region time may have reached {@code regionMillis}. Without a bound it always may have. */
    boolean mayHaveReached(long regionMillis, long nowMillis) {
        return regionTimeMillis == UNSYNCHRONIZED || nowMillis >= getEarliestArrivalMillis(regionMillis);
    }

    /** Returns the monotonic time at which the upper bound reaches {@code regionMillis}. */
    long getEarliestArrivalMillis(long regionMillis) {
        long remainingMillis = regionMillis - regionTimeMillis - MAX_SERVER_SKEW_MILLIS;
        // remaining / (1 + drift), rounded down, in a form that cannot overflow.
        return requestSentMillis
                + remainingMillis
                - Math.ceilDiv(remainingMillis * MAX_DRIFT_PPM, MILLION + MAX_DRIFT_PPM);
    }

    /** Returns the monotonic time at which the lower bound reaches {@code regionMillis}. */
    long getLatestArrivalMillis(long regionMillis) {
        long remainingMillis = regionMillis - regionTimeMillis + MAX_SERVER_SKEW_MILLIS;
        // remaining / (1 - drift), rounded up.
        return replyReceivedMillis
                + remainingMillis
                + Math.ceilDiv(remainingMillis * MAX_DRIFT_PPM, MILLION - MAX_DRIFT_PPM);
    }
}
