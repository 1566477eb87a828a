package io.gridshed.gateway.shard;

import io.gridshed.dispatch.observation.DenseSlots;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Passes a shard's changed commands to its pushes, a part in each pass, so that the first push does not wait for the last change. */
final class CommandChanges {
    /** Of the devices of all shards. A shard's part of them is several times what it sends in a pass. */
    private static final int DEVICES_PER_PASS = 4096;

    private final AtomicReference<@Nullable RoaringBitmap> reportedDevices = new AtomicReference<>();
    private final DeviceSlots slots;
    private final DevicePrefetcher prefetcher;
    private final PushScheduler pushes;
    private final int[] deviceIndexes = new int[DEVICES_PER_PASS];
    private final int[] batch = new int[Worker.BATCH_SIZE];
    private @Nullable BatchIterator iterator;

    CommandChanges(DeviceSlots slots, DevicePrefetcher prefetcher, PushScheduler pushes) {
        this.slots = slots;
        this.prefetcher = prefetcher;
        this.pushes = pushes;
    }

    /** Called by the apply thread. The changes that the shard has not taken yet merge into one bitmap. */
    void reportChange(RoaringBitmap changedDevices) {
        reportedDevices.updateAndGet(
                pending -> pending == null ? changedDevices : RoaringBitmap.or(pending, changedDevices));
    }

    /** Returns whether changes remain. */
    boolean applyChanges() {
        if (iterator == null && reportedDevices.get() != null) {
            iterator = Objects.requireNonNull(reportedDevices.getAndSet(null)).getBatchIterator();
        }
        BatchIterator current = iterator;
        if (current == null) {
            return false;
        }
        int deviceCount = current.nextBatch(deviceIndexes);
        iterator = current.hasNext() ? current : null;
        int slotCount = 0;
        for (int index = 0; index < deviceCount; index++) {
            int slot = slots.findSlot(deviceIndexes[index]);
            if (slot != DenseSlots.NOT_FOUND) {
                prefetcher.addDevice(deviceIndexes[index]);
                batch[slotCount++] = slot;
            }
            if (slotCount == batch.length || index == deviceCount - 1) {
                prefetcher.prefetchDevices();
                for (int position = 0; position < slotCount; position++) {
                    pushes.handleCommandChange(batch[position]);
                }
                slotCount = 0;
            }
        }
        return iterator != null || reportedDevices.get() != null;
    }
}
