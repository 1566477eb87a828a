package io.gridshed.gateway.shard;

import io.gridshed.dispatch.observation.DenseSlots;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Assigns devices to shards in blocks of consecutive indexes, so that two shards rarely write one cache line of a
 * node-wide table. Within its shard, a device that uses this node has a dense {@code slot}. Thread-safe.
 */
public final class ShardLayout {
    private static final int BLOCK_SHIFT = 4;
    private static final int BLOCK_MASK = (1 << BLOCK_SHIFT) - 1;

    /** A key is a device's position among all devices of its shard. */
    private final DenseSlots[] slotsByShard;

    /** @param isExpected whether a device will probably use this node */
    public ShardLayout(int shardCount, IntPredicate isExpected) {
        slotsByShard = new DenseSlots[shardCount];
        Arrays.setAll(
                slotsByShard, shardIndex -> new DenseSlots(key -> isExpected.test(toDeviceIndex(shardIndex, key))));
    }

    public int shardCount() {
        return slotsByShard.length;
    }

    public int getShardIndex(int deviceIndex) {
        return (deviceIndex >>> BLOCK_SHIFT) % shardCount();
    }

    /** Returns the device's slot, and assigns one first if it has none. Call it only for a device that uses this node. */
    public int getSlot(int deviceIndex) {
        return slotsByShard[getShardIndex(deviceIndex)].getSlot(toKey(deviceIndex));
    }

    /** Returns the device's slot, or {@link DenseSlots#NOT_FOUND}. */
    public int findSlot(int deviceIndex) {
        return slotsByShard[getShardIndex(deviceIndex)].findSlot(toKey(deviceIndex));
    }

    public int getDeviceIndex(int shardIndex, int slot) {
        return toDeviceIndex(shardIndex, slotsByShard[shardIndex].getKey(slot));
    }

    /** Returns the length to which a per-slot array grows to hold {@code slot}. It wastes at most a sixteenth. */
    public static int computeCapacity(int slot) {
        return slot + Math.max(1024, slot / 16);
    }

    private int toKey(int deviceIndex) {
        return ((deviceIndex >>> BLOCK_SHIFT) / shardCount()) << BLOCK_SHIFT | (deviceIndex & BLOCK_MASK);
    }

    private int toDeviceIndex(int shardIndex, int key) {
        return ((key >>> BLOCK_SHIFT) * shardCount() + shardIndex) << BLOCK_SHIFT | (key & BLOCK_MASK);
    }
}
