package io.gridshed.gateway.shard;

/** A task that can load its device's state before it runs, so that the cache misses of a batch overlap. */
public interface PrefetchingTask extends Runnable {
    /** Reads what {@link #run} will use, changes nothing, and returns any value that depends on those reads. */
    long prefetchState();
}
