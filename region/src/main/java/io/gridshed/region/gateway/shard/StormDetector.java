package io.gridshed.region.gateway.shard;

import io.gridshed.protocol.message.SyncRequest;

/** Tells whether many devices of a shard are returning from an outage or a reboot. Not thread-safe. */
final class StormDetector {
    private static final int WINDOW_MILLIS = 1000;
    private static final int MIN_RETURN_COUNT = 100;

    /** Outlasts a pause in which no request is read. */
    private static final int HOLD_MILLIS = 3000;

    private long windowEndMillis;
    private int returnCount;
    private long stormEndMillis;

    /** A device reports no round-trip time until its first reply after a boot or after its link came up. */
    void recordSync(SyncRequest request, long nowMillis) {
        if (request.roundTripMillis() != 0) {
            return;
        }
        if (nowMillis >= windowEndMillis) {
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            returnCount = 0;
        }
        if (++returnCount >= MIN_RETURN_COUNT) {
            stormEndMillis = nowMillis + HOLD_MILLIS;
        }
    }

    boolean isStorm(long nowMillis) {
        return nowMillis < stormEndMillis;
    }
}
