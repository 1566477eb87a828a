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

    /** Home links lose less than the rest. */
    private static final double MIN_CONFIRMED_FRACTION = 0.8;

    private static final double PEAK_DECAY_PER_INTERVAL = 0.99;

    /** The share of the rate that all devices' retries may take. A node that has just started can serve that much. */
    private static final double RETRY_FRACTION = 0.1;

    private static final int SESSIONS_PER_DEVICE = 2;
    private static final int MIN_REQUEST_INTERVAL_MILLIS = 1000;
    private static final int MAX_REQUEST_INTERVAL_MILLIS = 60_000;

    private final ConfirmationMeter confirmations;
    private final TokenBucket tokens = new TokenBucket();

    // All rates are per millisecond.
    private final double initialRate;
    private double rate;
    private double peakConfirmedRate;

    private boolean wasExhausted;
    private long intervalEndMillis;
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
            adaptRate();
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

    double getRatePerSecond() {
        return 1000 * rate;
    }

    /** Returns the time between two retries that each device of a shard with {@code sessionCount} sessions is granted. */
    int computeRequestIntervalMillis(int sessionCount) {
        double intervalMillis = sessionCount / (SESSIONS_PER_DEVICE * RETRY_FRACTION * Math.min(rate, initialRate));
        return Math.clamp((long) intervalMillis, MIN_REQUEST_INTERVAL_MILLIS, MAX_REQUEST_INTERVAL_MILLIS);
    }

    private void adaptRate() {
        double confirmedRate = confirmations.getConfirmedPerMillisecond();
        double dueRate = confirmations.getDuePerMillisecond();
        peakConfirmedRate = Math.max(confirmedRate, PEAK_DECAY_PER_INTERVAL * peakConfirmedRate);
        boolean isLosing = confirmedRate < MIN_CONFIRMED_FRACTION * dueRate;
        boolean isQueueing = confirmations.getDelayMillis() > MAX_DELAY_MILLIS;
        if (!isLosing && !isQueueing) {
            rate += wasExhausted && dueRate > rate / 2 ? INCREASE_FRACTION * initialRate : 0;
        } else if (dueRate > rate / 2 && (isQueueing || confirmedRate > 0.9 * peakConfirmedRate)) {
            // A full link keeps confirming at its peak when the rate falls. Offline devices confirm less in proportion.
            double floorRate = Math.max(peakConfirmedRate, MIN_RATE_FRACTION * initialRate);
            rate = Math.min(rate, Math.max(DECREASE_FACTOR * rate, floorRate));
        }
        wasExhausted = false;
    }
}
