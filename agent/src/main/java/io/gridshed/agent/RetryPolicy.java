package io.gridshed.agent;

/**
 * When a device repeats a request. The timeout follows the link and stays short, so that loss is repaired quickly. A
 * token bucket, at the rate that a node has granted, bounds the repetitions, so that a fleet cannot sustain an overload
 * (journal/device-retries.md).
 */
final class RetryPolicy {
    static final int MAX_TIMEOUT_MILLIS = 1_500;

    private static final int TIMEOUT_STEP_MILLIS = 500;
    private static final int DEFAULT_INTERVAL_MILLIS = 10_000;

    /** No grant is slower while a cancel may be waiting (P4). */
    private static final int CURTAILED_INTERVAL_MILLIS = 5_000;

    private static final int CAPACITY = 4;

    /** The slowest of 30,000 devices on poor links needs about 40 repetitions for its state and backlog. */
    private static final int BURST_TOKEN_COUNT = 48;

    final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private final ShadowStateMachine shadow;
    private int grantedIntervalMillis = DEFAULT_INTERVAL_MILLIS;
    private int tokenCount = CAPACITY;

    /** The time up to which {@link #tokenCount} includes the refill. */
    private long refillMillis;

    RetryPolicy(ShadowStateMachine shadow, long nowMillis) {
        this.shadow = shadow;
        refillMillis = nowMillis;
    }

    /** Returns the timeout, without jitter, of the attempt that follows {@code failureCount} consecutive failures. */
    int computeTimeoutMillis(int failureCount) {
        long floorMillis = TIMEOUT_STEP_MILLIS * (failureCount + 1L);
        return (int) Math.min(Math.max(roundTrip.getTimeoutMillis(), floorMillis), MAX_TIMEOUT_MILLIS);
    }

    /** 0 keeps the last grant. */
    void setGrantedInterval(int intervalMillis) {
        if (intervalMillis > 0) {
            grantedIntervalMillis = intervalMillis;
        }
    }

    /** Overfills the bucket until {@link #endBurst}. */
    void startBurst() {
        tokenCount = BURST_TOKEN_COUNT;
    }

    boolean isInBurst() {
        return tokenCount > CAPACITY;
    }

    /** Fills the bucket, for the confirmation of a release token: its node has just shown that it serves. */
    void refillTokens() {
        tokenCount = Math.max(tokenCount, CAPACITY);
    }

    void endBurst() {
        tokenCount = Math.min(tokenCount, CAPACITY);
    }

    /** Returns when a request may be repeated. Only an exchange with the primary may take the last token. */
    long getRepeatMillis(boolean isPrimaryExchange) {
        int missingCount = (isPrimaryExchange ? 1 : 2) - tokenCount;
        return missingCount <= 0 ? Long.MIN_VALUE : refillMillis + (long) missingCount * getIntervalMillis();
    }

    /** If the bucket is empty, the repetition has replaced a keepalive, and the wait for the next token restarts. */
    void takeToken(long nowMillis) {
        long earnedCount = (nowMillis - refillMillis) / getIntervalMillis();
        long availableCount = Math.max(tokenCount, Math.min(tokenCount + earnedCount, CAPACITY));
        boolean isRefilling = availableCount > 0 && availableCount < CAPACITY;
        refillMillis = isRefilling ? refillMillis + earnedCount * getIntervalMillis() : nowMillis;
        tokenCount = (int) Math.max(availableCount - 1, 0);
    }

    private int getIntervalMillis() {
        return shadow.holdsCurtailment() || shadow.hasUnconfirmedToken()
                ? Math.min(grantedIntervalMillis, CURTAILED_INTERVAL_MILLIS)
                : grantedIntervalMillis;
    }
}
