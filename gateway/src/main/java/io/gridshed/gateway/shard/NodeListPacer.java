package io.gridshed.gateway.shard;

/**
 * Limits the rate at which a shard sends new node lists. Each is a long reply, and usually causes a handshake and two
 * syncs. After a zone's loss, two thirds of the devices need one, while the other zones have the least capacity to spare
 * (journal/large-region.md). A device that gets none asks again with its next keepalive.
 */
final class NodeListPacer {
    private static final double EXCHANGE_RATE_FRACTION = 0.02;
    private static final int BURST_MILLIS = 1000;

    private final double spacingMillis;
    private double nextListMillis = Double.NEGATIVE_INFINITY;

    NodeListPacer(double exchangesPerMillisecond) {
        spacingMillis = 1 / (EXCHANGE_RATE_FRACTION * exchangesPerMillisecond);
    }

    boolean tryAcquire(long nowMillis) {
        if (nextListMillis > nowMillis) {
            return false;
        }
        nextListMillis = Math.max(nextListMillis, (double) nowMillis - BURST_MILLIS) + spacingMillis;
        return true;
    }
}
