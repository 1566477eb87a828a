package io.gridshed.gateway.shard;

import io.gridshed.gateway.shard.DeliveryMeter.Window;

/** Judges confirmations by the base <em>yield</em>: the share of first pushes that is confirmed without congestion. Not thread-safe. */
final class YieldModel {
    /** With 5% loss each way. */
    private static final double USUAL_YIELD = 0.9;

    /** Confirmations are missing if they stay below this share of the expected count by the next number of standard deviations. */
    private static final double TOLERATED_SHARE = 0.96;

    private static final double TOLERATED_DEVIATION_COUNT = 2.2;
    private static final double MIN_SURPLUS_FACTOR = 1.4;
    private static final double RISE_PER_INTERVAL = 0.05;
    private static final double FALL_PER_INTERVAL = 0.04;
    private static final double MIN_SLIGHT_LOSS_SHARE = 0.8;

    private double baseYield = USUAL_YIELD;

    boolean isLosing(Window window) {
        double expectedCount = baseYield * window.getExpectedCount();
        return window.getConfirmedCount()
                < TOLERATED_SHARE * expectedCount - TOLERATED_DEVIATION_COUNT * Math.sqrt(expectedCount);
    }

    /** Returns whether far more has arrived than was due, as after a pause. */
    boolean hasSurplus(Window window) {
        double expectedCount = window.getExpectedCount();
        return window.getConfirmedCount()
                > MIN_SURPLUS_FACTOR * expectedCount + TOLERATED_DEVIATION_COUNT * Math.sqrt(expectedCount);
    }

    /** Returns the datagrams per millisecond that have crossed the node's link. */
    double computeDeliveryRate(Window window) {
        return window.toDatagramRate(window.getConfirmedCount() / baseYield);
    }

    double computeYield(Window window) {
        return window.getExpectedCount() == 0 ? baseYield : window.getConfirmedCount() / window.getExpectedCount();
    }

    /** Returns the share of the datagrams that has crossed the node's link. */
    double computePassedShare(Window window) {
        return Math.min(1, computeYield(window) / baseYield);
    }

    void lowerBaseYield(Window window) {
        baseYield = Math.min(baseYield, computeYield(window));
    }

    /**
     * Call this for each interval in which the rate is below what the link has delivered. A slight loss is too intermittent to be
     * accepted at once, and each of its decreases would lower the rate further.
     */
    void followSlightLoss(Window window) {
        double yield = computeYield(window);
        if (yield < baseYield && yield > MIN_SLIGHT_LOSS_SHARE * baseYield) {
            baseYield += FALL_PER_INTERVAL * (yield - baseYield);
        }
    }

    /** Call this for each interval of a burst without congestion. */
    void raiseBaseYield(Window window) {
        baseYield =
                Math.min(USUAL_YIELD, baseYield + RISE_PER_INTERVAL * Math.max(0, computeYield(window) - baseYield));
    }

    void forgetBaseYield(double fraction) {
        baseYield += fraction * (USUAL_YIELD - baseYield);
    }
}
