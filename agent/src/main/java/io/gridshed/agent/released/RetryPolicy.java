package io.gridshed.agent.released;

/**
 * When a device repeats a request. The timeout follows the link and stays short, so that loss is repaired quickly. A
 * token bucket, at the rate that a node has granted, bounds the repetitions, so that a fleet cannot sustain an overload
 * (journal/device-retries.md).
 */
final class RetryPolicy {
    enum RequestClass {
        PRIMARY,
        UPLOAD,
        STANDBY
    }

    static final int MAX_TIMEOUT_MILLIS = 1_500;

    /** Slow links lose the most, and are few. With a whole fleet at this pace, an overload lasts longer. */
    private static final int SLOW_LINK_BURST_TIMEOUT_MILLIS = 1_000;

    private static final int TIMEOUT_STEP_MILLIS = 500;
    private static final int DEFAULT_INTERVAL_MILLIS = 10_000;

    /** No grant is slower while a cancel may be waiting (P4). */
    static final int CURTAILED_INTERVAL_MILLIS = 5_000;

    /** A slow link needs the most attempts, and few devices have one. */
    private static final int SLOW_LINK_CURTAILED_INTERVAL_MILLIS = 1_500;

    /** The smoothed round trip of a slow link. The replies of an overloaded node stay below it. */
    private static final int SLOW_ROUND_TRIP_MILLIS = 800;

    private static final int CAPACITY = 4;

    /** The slowest of 30,000 devices on poor links needs about 50 repetitions for its state and backlog. */
    private static final int BURST_TOKEN_COUNT = 64;

    final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private final ShadowStateMachine shadow;
    private int grantedIntervalMillis = DEFAULT_INTERVAL_MILLIS;
    private int tokenCount = CAPACITY;

    /** Kept apart from {@link #tokenCount}, so that a failed standby cannot use up what a backlog needs. */
    private int burstTokenCount;

    /** The time up to which {@link #tokenCount} includes the refill. */
    private long refillMillis;

    RetryPolicy(ShadowStateMachine shadow, long nowMillis) {
        this.shadow = shadow;
        refillMillis = nowMillis;
    }

    /** Returns the timeout, without jitter, of the attempt that follows {@code failureCount} consecutive failures. */
    int computeTimeoutMillis(int failureCount) {
        if (isInBurst() && failureCount > 0 && roundTrip.getTimeoutMillis() > MAX_TIMEOUT_MILLIS) {
            return SLOW_LINK_BURST_TIMEOUT_MILLIS;
        }
        long floorMillis = TIMEOUT_STEP_MILLIS * (failureCount + 1L);
        return (int) Math.min(Math.max(roundTrip.getTimeoutMillis(), floorMillis), MAX_TIMEOUT_MILLIS);
    }

    /** 0 keeps the last grant. */
    void setGrantedInterval(int intervalMillis) {
        if (intervalMillis > 0) {
            grantedIntervalMillis = intervalMillis;
        }
    }

    /** Adds tokens for the exchanges with the primary, which last until {@link #endBurst}. */
    void startBurst() {
        burstTokenCount = BURST_TOKEN_COUNT;
        refillTokens();
    }

    boolean hasSlowLink() {
        return roundTrip.getSmoothedMillis() > SLOW_ROUND_TRIP_MILLIS;
    }

    boolean isInBurst() {
        return burstTokenCount > 0;
    }

    void endBurst() {
        burstTokenCount = 0;
    }

    void refillTokens() {
        tokenCount = CAPACITY;
    }

    /** Returns when a request may be repeated. */
    long getRepeatMillis(RequestClass requestClass) {
        int missingCount = getReservedCount(requestClass) + 1 - tokenCount;
        return missingCount <= 0 || hasBurstToken(requestClass)
                ? Long.MIN_VALUE
                : refillMillis + (long) missingCount * getIntervalMillis();
    }

    /** Without a token, the repetition has replaced a keepalive, and the wait for the next token restarts. */
    void takeToken(RequestClass requestClass, long nowMillis) {
        if (hasBurstToken(requestClass)) {
            burstTokenCount--;
            return;
        }
        long earnedCount = (nowMillis - refillMillis) / getIntervalMillis();
        int availableCount = (int) Math.min(tokenCount + earnedCount, CAPACITY);
        boolean hasToken = availableCount > getReservedCount(requestClass);
        refillMillis =
                hasToken && availableCount < CAPACITY ? refillMillis + earnedCount * getIntervalMillis() : nowMillis;
        tokenCount = hasToken ? availableCount - 1 : availableCount;
    }

    private boolean hasBurstToken(RequestClass requestClass) {
        return isInBurst() && requestClass != RequestClass.STANDBY;
    }

    /** The last token is for the sync that may bring a cancel. */
    private static int getReservedCount(RequestClass requestClass) {
        return requestClass == RequestClass.PRIMARY ? 0 : 1;
    }

    private int getIntervalMillis() {
        if (shadow.holdsCurtailment() && hasSlowLink()) {
            return Math.min(grantedIntervalMillis, SLOW_LINK_CURTAILED_INTERVAL_MILLIS);
        }
        return shadow.holdsCurtailment() || shadow.hasUnconfirmedToken()
                ? Math.min(grantedIntervalMillis, CURTAILED_INTERVAL_MILLIS)
                : grantedIntervalMillis;
    }
}
