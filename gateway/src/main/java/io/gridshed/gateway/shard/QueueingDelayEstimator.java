package io.gridshed.gateway.shard;

import java.util.Arrays;

/**
 * Measures how much longer than its device's round-trip time a push now takes to be confirmed.
 *
 * <p>A burst of pushes can queue on a path that the devices share. A push that is younger than those being confirmed is
 * then probably still in that queue, and sending it again would only lengthen the queue.
 */
final class QueueingDelayEstimator {
    private static final double SAMPLE_WEIGHT = 1.0 / 128;
    private static final int MAX_DELAY_MILLIS = 5000;

    /** Without samples the estimate decays, so that losses are repaired soon after the queue has drained. */
    private static final double DECAY_MILLIS = 800;

    /** Some paths queue longer than the mean. */
    private static final double MARGIN_FACTOR = 1.25;

    /** Per slot: the low 16 bits of the time at which its timeout started. */
    private char[] startMillis = new char[0];

    private double delayMillis;

    void advanceBy(long elapsedMillis) {
        if (elapsedMillis > 0) {
            delayMillis *= Math.exp(-elapsedMillis / DECAY_MILLIS);
        }
    }

    /** Records that a push was sent, or that a standby's delay began. */
    void recordTimeoutStart(int slot, long nowMillis) {
        if (slot >= startMillis.length) {
            startMillis = Arrays.copyOf(startMillis, ShardLayout.computeCapacity(slot));
        }
        startMillis[slot] = (char) nowMillis;
    }

    void recordConfirmation(int slot, int roundTripMillis, long nowMillis) {
        int sampleMillis = Math.min(getElapsedMillis(slot, nowMillis) - roundTripMillis, MAX_DELAY_MILLIS);
        delayMillis += SAMPLE_WEIGHT * (sampleMillis - delayMillis);
    }

    /** Returns what is left of the slot's timeout after extending it by the queueing delay; not positive if nothing. */
    int getRemainingMillis(int slot, int timeoutMillis, long nowMillis) {
        return timeoutMillis + (int) (MARGIN_FACTOR * Math.max(0, delayMillis)) - getElapsedMillis(slot, nowMillis);
    }

    private int getElapsedMillis(int slot, long nowMillis) {
        return (char) (nowMillis - startMillis[slot]);
    }
}
