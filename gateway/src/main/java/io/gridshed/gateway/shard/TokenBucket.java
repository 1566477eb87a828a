package io.gridshed.gateway.shard;

/** Paces a shard's datagrams. */
final class TokenBucket {
    /** The most that accumulates while nothing waits. A longer burst overflows the queue of a network interface. */
    private static final int MAX_BURST_MILLIS = 10;

    /** The same while datagrams wait, so that a shard that was descheduled catches up. A slow one gets a whole batch. */
    private static final int MAX_CATCH_UP_MILLIS = 30;

    private double tokenCount;

    void refillTokens(long elapsedMillis, double tokensPerMillisecond, boolean wasBacklogged) {
        double capacity = wasBacklogged
                ? Math.max(Worker.BATCH_SIZE, MAX_CATCH_UP_MILLIS * tokensPerMillisecond)
                : MAX_BURST_MILLIS * tokensPerMillisecond;
        tokenCount = Math.min(tokenCount + elapsedMillis * tokensPerMillisecond, Math.max(1, capacity));
    }

    void spendTokens(int count) {
        tokenCount -= count;
    }

    int getTokenCount() {
        return (int) tokenCount;
    }
}
