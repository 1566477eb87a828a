package io.gridshed.gateway.shard;

import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.protocol.session.SlotRecords;

/**
 * Loads what a shard keeps of a batch's devices into the processor's cache. Each loop is short, so that the processor overlaps its
 * cache misses (journal/flat-shard.md). Only the shard's thread calls it.
 */
final class DevicePrefetcher {
    private static final int MIN_DEVICE_COUNT = 4;

    private final DeviceSlots slots;
    private final SessionStates sessions;
    private final DeviceObservations observations;
    private final ShadowTable shadows;
    private final int[] deviceIndexes = new int[Worker.BATCH_SIZE];
    private final int[] deviceSlots = new int[Worker.BATCH_SIZE];
    private int deviceCount;

    @SuppressWarnings("UnusedVariable") // The compiler would remove loads whose results are not stored.
    private long checksum;

    DevicePrefetcher(DeviceSlots slots, SessionStates sessions, DeviceObservations observations, ShadowTable shadows) {
        this.slots = slots;
        this.sessions = sessions;
        this.observations = observations;
        this.shadows = shadows;
    }

    /** @param deviceIndex a registered device, or negative */
    void addDevice(int deviceIndex) {
        if (deviceIndex >= 0 && deviceCount < deviceIndexes.length) {
            deviceIndexes[deviceCount] = deviceIndex;
            deviceSlots[deviceCount++] = slots.findSlot(deviceIndex);
        }
    }

    /** Loads the devices that were added since the last call. */
    void prefetchDevices() {
        int count = deviceCount < MIN_DEVICE_COUNT ? 0 : deviceCount;
        deviceCount = 0;
        SlotRecords records = slots.getRecords();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += records.prefetchRecord(deviceSlots[index]) + (sessions.getLink(deviceSlots[index]) == null ? 0 : 1);
        }
        observations.prefetchDevices(deviceIndexes, 0, count);
        for (int index = 0; index < count; index++) {
            sum += shadows.getIndex(deviceIndexes[index]);
        }
        checksum = sum;
    }
}
