package io.gridshed.gateway.shard;

import io.gridshed.dispatch.observation.DenseSlots;
import org.roaringbitmap.RoaringBitmap;

/** Maps the devices of one shard to the slots that index its per-device arrays. */
public final class DeviceSlots {
    private final ShardLayout layout;
    private final int shardIndex;
    private final SlotRecords records = new SlotRecords();
    private final RoaringBitmap indexedDevices = new RoaringBitmap();
    private int indexedSlotCount;

    DeviceSlots(ShardLayout layout, int shardIndex) {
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

    /** Returns the devices that have a slot. Only the shard's thread may call this, and it must not modify the result. */
    RoaringBitmap getDevices() {
        for (; indexedSlotCount < layout.getSlotCount(shardIndex); indexedSlotCount++) {
            indexedDevices.add(getDeviceIndex(indexedSlotCount));
        }
        return indexedDevices;
    }

    public SlotRecords getRecords() {
        return records;
    }

    int getShardCount() {
        return layout.shardCount();
    }
}
