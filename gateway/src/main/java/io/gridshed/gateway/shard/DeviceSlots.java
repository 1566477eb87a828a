package io.gridshed.gateway.shard;

import io.gridshed.dispatch.observation.DenseSlots;
import io.gridshed.protocol.session.SlotRecords;

/** Maps the devices of one shard to the slots that index its per-device arrays. */
public final class DeviceSlots {
    private final ShardLayout layout;
    private final int shardIndex;
    private final SlotRecords records;

    DeviceSlots(ShardLayout layout, int shardIndex, int recordWordCount) {
        records = new SlotRecords(recordWordCount);
        this.layout = layout;
        this.shardIndex = shardIndex;
    }

    /** Returns the slot of a device of this shard, and assigns one first if it has none. */
    public int getSlot(int deviceIndex) {
        return layout.getSlot(deviceIndex);
    }

    int getDeviceIndex(int slot) {
        return layout.getDeviceIndex(shardIndex, slot);
    }

    /** Returns {@link DenseSlots#NOT_FOUND} for a device that has no slot or belongs to another shard. */
    public int findSlot(int deviceIndex) {
        return layout.getShardIndex(deviceIndex) == shardIndex ? layout.findSlot(deviceIndex) : DenseSlots.NOT_FOUND;
    }

    public SlotRecords getRecords() {
        return records;
    }

    int getShardCount() {
        return layout.shardCount();
    }
}
