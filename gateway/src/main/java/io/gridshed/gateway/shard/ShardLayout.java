package io.gridshed.gateway.shard;

/**
 * Assigns devices to shards in blocks of consecutive indexes, so that two shards rarely write one cache line of a
 * node-wide table. Within its shard a device has a dense {@code slot}.
 */
public record ShardLayout(int shardCount) {
    private static final int BLOCK_SHIFT = 4;
    private static final int BLOCK_MASK = (1 << BLOCK_SHIFT) - 1;

    public int getShardIndex(int deviceIndex) {
        return (deviceIndex >>> BLOCK_SHIFT) % shardCount;
    }

    public int getSlot(int deviceIndex) {
        return ((deviceIndex >>> BLOCK_SHIFT) / shardCount) << BLOCK_SHIFT | (deviceIndex & BLOCK_MASK);
    }

    public int getDeviceIndex(int shardIndex, int slot) {
        return ((slot >>> BLOCK_SHIFT) * shardCount + shardIndex) << BLOCK_SHIFT | (slot & BLOCK_MASK);
    }

    /** Returns the length to which a per-slot array grows to hold {@code slot}. It wastes at most a sixteenth. */
    public static int computeCapacity(int slot) {
        return slot + Math.max(1024, slot / 16);
    }
}
