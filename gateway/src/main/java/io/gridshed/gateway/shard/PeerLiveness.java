package io.gridshed.gateway.shard;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Knows from their digests whether the other nodes of the cell are getting confirmations. Thread-safe. */
final class PeerLiveness {
    /** A node whose pushes are being confirmed sends a digest every 100 ms. */
    static final int SILENCE_TIMEOUT_MILLIS = 400;

    private final Map<String, Long> digestMillisByNodeId = new HashMap<>();
    private volatile long allAliveUntilMillis = Long.MIN_VALUE;

    synchronized void recordDigest(String nodeId, long nowMillis) {
        digestMillisByNodeId.put(nodeId, nowMillis);
        allAliveUntilMillis = Collections.min(digestMillisByNodeId.values()) + SILENCE_TIMEOUT_MILLIS;
    }

    /** Returns whether some peer has sent a digest, and each one that ever did has done so recently. */
    boolean areAllPeersAlive(long nowMillis) {
        return nowMillis < allAliveUntilMillis;
    }
}
