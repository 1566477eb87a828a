package io.gridshed.simulator.fleet;

import io.gridshed.simulator.fleet.population.Population;

/**
 * Divides each shard into partitions, whose histories are checked separately. They take blocks of homes in turn: nodes push in the
 * order of enrollment, so one range for each would put a whole burst on one event loop after another. Thread-safe.
 */
public final class FleetPartitions {
    /** The check of such a partition fits in a processor's cache. */
    private static final int DEVICES_PER_PARTITION = 16_384;

    private static final int HOMES_PER_BLOCK = 64;

    private final Population population;
    private final int shardCount;
    private final int partitionsPerShard;

    public FleetPartitions(Population population, int shardCount) {
        this.population = population;
        this.shardCount = shardCount;
        partitionsPerShard = Math.ceilDiv(population.getDeviceCount(), shardCount * DEVICES_PER_PARTITION);
    }

    public int getShardIndex(int device) {
        return population.getHome(device) % shardCount;
    }

    /** Returns a number that is unique in the whole fleet. */
    public int getPartition(int device) {
        return getShardIndex(device) * partitionsPerShard + getBlock(device) % partitionsPerShard;
    }

    /** Returns which of a shard's loops runs {@code device}. In a large shard, each loop writes to few partitions. */
    int getLoopIndex(int device, int loopCount) {
        int block = getBlock(device);
        // The partitions that do not divide evenly among the loops are shared by all.
        boolean isShared = block % partitionsPerShard >= partitionsPerShard / loopCount * loopCount;
        return (block % partitionsPerShard + (isShared ? block / partitionsPerShard : 0)) % loopCount;
    }

    private int getBlock(int device) {
        return population.getHome(device) / shardCount / HOMES_PER_BLOCK;
    }
}
