package io.gridshed.gateway.shard;

/**
 * A shard's share of the exchanges that its node's link carries. The rate follows the confirmations, by additive
 * increase and multiplicative decrease (journal/overload-policy.md).
 */
final class DatagramBudget {
    private static final double INCREASE_FRACTION = 0.03;
    private static final double DECREASE_FACTOR = 0.85;
    private static final double MIN_RATE_FRACTION = 1.0 / 16;
    private static final int MAX_DELAY_MILLIS = 100;

    /** The share of first pushes that is confirmed without congestion, with 5% loss each way. */
    private static final double USUAL_YIELD = 0.9;

    /** A fall below this fraction of the expected confirmations is more than noise. */
    private static final double TOLERANCE = 0.88;

    /** The same for a fall below their peak. */
    private static final double PEAK_TOLERANCE = 0.7;

    /** Confirmations also fall for this long after a pause in the pushes, as for a late barrier. */
    private static final int MIN_STEADY_INTERVAL_COUNT = 8;

    /** Offline devices are recognized by their silence after about a minute. */
    private static final double YIELD_RECOVERY_PER_INTERVAL = 0.0002;

    private static final double PEAK_DECAY_PER_INTERVAL = 0.99;

    /** A time constant of 20 s. */
    private static final double RATE_RECOVERY_PER_INTERVAL = 0.0025;

    /** The share of the rate that all devices' retries may take. A node that has just started can serve that much. */
    private static final double RETRY_FRACTION = 0.1;

    private static final int SESSIONS_PER_DEVICE = 2;
    private static final int MIN_REQUEST_INTERVAL_MILLIS = 1000;
    private static final int MAX_REQUEST_INTERVAL_MILLIS = 60_000;

    /** An overload ends after this long without a sign of it. */
    private static final int OVERLOAD_MEMORY_MILLIS = 3000;

    /** A burst of commands or of reconnects ends sooner by itself, and its devices keep their usual grant. */
    private static final int MIN_OVERLOAD_MILLIS = 10_000;

    private final ConfirmationMeter confirmations;
    private final TokenBucket tokens = new TokenBucket();

    // All rates are per millisecond.
    private final double initialRate;
    private double rate;
    private double peakConfirmedRate;

    private double expectedYield = USUAL_YIELD;
    private boolean wasExhausted;
    private int exhaustedIntervalCount;
    private long intervalEndMillis;
    private long overloadStartMillis;
    private long overloadEndMillis = Long.MIN_VALUE;
    private long nowMillis;

    DatagramBudget(double initialPerSecond, ConfirmationMeter confirmations, long nowMillis) {
        this.confirmations = confirmations;
        this.nowMillis = nowMillis;
        intervalEndMillis = nowMillis;
        initialRate = initialPerSecond / 1000;
        rate = initialRate;
    }

    /** @param wasBacklogged whether pushes have waited for the budget since the last call */
    void advanceTo(long newMillis, boolean wasBacklogged) {
        tokens.refillTokens(newMillis - nowMillis, rate, wasBacklogged);
        nowMillis = newMillis;
        while (intervalEndMillis <= nowMillis) {
            confirmations.endInterval(intervalEndMillis);
            exhaustedIntervalCount = wasExhausted ? exhaustedIntervalCount + 1 : 0;
            adaptRate();
            wasExhausted = false;
            intervalEndMillis += ConfirmationMeter.INTERVAL_MILLIS;
        }
    }

    int getTokenCount() {
        return tokens.getTokenCount();
    }

    void spendTokens(int count) {
        tokens.spendTokens(count);
        wasExhausted |= tokens.getTokenCount() == 0;
    }

    /** Replies are not confirmed, so nothing would correct a rate that is too low for them. */
    double getReplyRatePerMillisecond() {
        return Math.max(rate, initialRate);
    }

    /** The rate describes the link, and says nothing of a shard that lacks the CPU time for its requests. */
    void recordOverload() {
        if (nowMillis >= overloadEndMillis) {
            overloadStartMillis = nowMillis;
        }
        overloadEndMillis = nowMillis + OVERLOAD_MEMORY_MILLIS;
    }

    /** Returns the time between two retries that each device of a shard with {@code sessionCount} sessions is granted. */
    int computeRequestIntervalMillis(int sessionCount) {
        if (nowMillis < overloadEndMillis
                && overloadEndMillis - OVERLOAD_MEMORY_MILLIS - overloadStartMillis >= MIN_OVERLOAD_MILLIS) {
            return MAX_REQUEST_INTERVAL_MILLIS;
        }
        double intervalMillis = sessionCount / (SESSIONS_PER_DEVICE * RETRY_FRACTION * Math.min(rate, initialRate));
        return Math.clamp((long) intervalMillis, MIN_REQUEST_INTERVAL_MILLIS, MAX_REQUEST_INTERVAL_MILLIS);
    }

    private void adaptRate() {
        double confirmedRate = confirmations.getConfirmedPerMillisecond();
        double dueRate = confirmations.getDuePerMillisecond();
        peakConfirmedRate = Math.max(confirmedRate, PEAK_DECAY_PER_INTERVAL * peakConfirmedRate);
        expectedYield = Math.min(USUAL_YIELD, expectedYield + YIELD_RECOVERY_PER_INTERVAL);
        boolean isLosing = confirmedRate < TOLERANCE * expectedYield * dueRate;
        boolean isQueueing = confirmations.getDelayMillis() > MAX_DELAY_MILLIS;
        if (dueRate < rate / 2) {
            // A small round or the end of a burst says nothing about the link, and the last decrease becomes outdated.
            rate += RATE_RECOVERY_PER_INTERVAL * Math.max(0, initialRate - rate);
            return;
        }
        if (!isLosing && !isQueueing) {
            rate += wasExhausted ? INCREASE_FRACTION * initialRate : 0;
        } else if (isQueueing
                || exhaustedIntervalCount < MIN_STEADY_INTERVAL_COUNT
                || confirmedRate > PEAK_TOLERANCE * peakConfirmedRate) {
            double floorRate = Math.max(peakConfirmedRate / expectedYield, MIN_RATE_FRACTION * initialRate);
            rate = Math.min(rate, Math.max(DECREASE_FACTOR * rate, floorRate));
        } else if (confirmedRate > 0) {
            // A full link would have kept confirming at its peak. The devices are offline, so the decrease is undone.
            expectedYield = confirmedRate / dueRate;
            rate = Math.max(rate, Math.min(initialRate, peakConfirmedRate / expectedYield));
        }
    }
}
