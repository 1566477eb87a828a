package io.gridshed.gateway.shard;

/** A single-writer part of the gateway core that makes progress only when its driver calls it. */
public interface Worker {
    /** The most tasks, pushes or replies of one {@link #runOnce}, and so the size of a transport's write batch. */
    int BATCH_SIZE = 64;

    /**
     * Does one batch of the most urgent work. The driver then flushes its socket and reads what has arrived.
     *
     * @return true if the driver must call again at once; otherwise it calls within a few milliseconds
     */
    boolean runOnce();

    /**
     * Returns whether the driver should read only {@link #BATCH_SIZE} requests before the next call. The worker would
     * drop the others, and the kernel drops them for less.
     */
    default boolean isSaturated() {
        return false;
    }

    /** Returns whether datagrams wait only for their rate. The driver then calls again soon, so that they leave in small bursts. */
    default boolean isPaced() {
        return false;
    }
}
