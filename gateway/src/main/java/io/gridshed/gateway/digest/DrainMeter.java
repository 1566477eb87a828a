package io.gridshed.gateway.digest;

import java.time.Duration;

/**
 * Detects that the devices have left a draining node. A device announces no departure, but each one contacts the node once
 * more, so the rate of messages falls only after the longest keepalive interval. Thread-safe.
 */
final class DrainMeter {
    private static final Duration WINDOW = Duration.ofSeconds(5);
    private static final double REMAINING_RATE_FRACTION = 0.02;

    /** Three keepalive intervals. A device that stays longer ignores node lists, or reaches no other node. */
    private static final Duration TIMEOUT = Duration.ofSeconds(75);

    private final long startNanos;
    private long windowStartNanos;
    private long messageCount;
    private double peakRate;
    private boolean isDrained;

    DrainMeter(long startNanos) {
        this.startNanos = startNanos;
        windowStartNanos = startNanos;
    }

    synchronized void addMessages(int count, long nowNanos) {
        messageCount += count;
        if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
            double rate = (double) messageCount / (nowNanos - windowStartNanos);
            peakRate = Math.max(peakRate, rate);
            isDrained |= rate <= REMAINING_RATE_FRACTION * peakRate || nowNanos - startNanos >= TIMEOUT.toNanos();
            windowStartNanos = nowNanos;
            messageCount = 0;
        }
    }

    synchronized boolean isDrained() {
        return isDrained;
    }
}
