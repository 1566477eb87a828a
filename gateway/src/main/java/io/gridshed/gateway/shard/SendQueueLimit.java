package io.gridshed.gateway.shard;

import java.util.function.IntSupplier;

/**
 * Keeps few of a socket's datagrams in the queue of the network interface, as TCP Small Queues do. If that interface is the
 * bottleneck, it then drops nothing, and read barriers do not wait behind pushes. Not thread-safe.
 */
public final class SendQueueLimit {
    /** Of all shards together. Half of the default length of an interface's queue on Linux. */
    private static final int MAX_NODE_QUEUED_COUNT = 500;

    /** Datagrams that stay this long are not in that queue: they wait for the address of an unreachable neighbor. */
    private static final int MAX_STALL_MILLIS = 100;

    private final int maxQueuedCount;
    private IntSupplier queuedCountSource = () -> 0;
    private int stalledCount;
    private int previousCount;
    private long progressMillis;

    SendQueueLimit(int shardCount) {
        maxQueuedCount = MAX_NODE_QUEUED_COUNT / shardCount;
    }

    /** @param source returns how many datagrams of the shard's socket the kernel has yet to send */
    public void setSource(IntSupplier source) {
        queuedCountSource = source;
    }

    /** Returns how many datagrams may be sent now. */
    int computeFreeCount(long nowMillis) {
        int queuedCount = queuedCountSource.getAsInt();
        stalledCount = Math.min(stalledCount, queuedCount);
        if (queuedCount != previousCount || queuedCount < maxQueuedCount + stalledCount) {
            progressMillis = nowMillis;
        } else if (nowMillis - progressMillis >= MAX_STALL_MILLIS) {
            stalledCount = queuedCount;
        }
        previousCount = queuedCount;
        return Math.max(0, maxQueuedCount + stalledCount - queuedCount);
    }
}
