package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.ControlLogV4.UsageWaiverEntry;
import org.roaringbitmap.RoaringBitmap;

/**
 * When a device's rest begins. A device that misses its release stays curtailed until its lease ends, so the rest counts
 * from the confirmation of the release, or from the end of the longest lease if that is earlier.
 */
final class RestPeriodsV4 {
    private static final int MAX_DELAY_SECONDS =
            (int) ControlTimingV4.MIN_LEASE.plus(ControlTimingV4.LEASE_STAGGER).toSeconds();

    private RestPeriodsV4() {}

    /** Returns the latest time at which the device's last released curtailment can have ended, or 0 if it has had none. */
    static long getStartMillis(DeviceTableV4 devices, int deviceIndex) {
        return UsageApplierV4.readMillis(devices, DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex)
                + UsageApplierV4.readMillis(devices, DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex);
    }

    static void awaitConfirmations(DeviceTableV4 devices, RoaringBitmap released) {
        released.forEach((int deviceIndex) ->
                devices.setValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex, MAX_DELAY_SECONDS));
    }

    /** Undoes the releases after {@code releaseMillis}, which ended no curtailment. */
    static void revertRelease(DeviceTableV4 devices, int deviceIndex, long releaseMillis) {
        if (releaseMillis != UsageApplierV4.readMillis(devices, DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex)) {
            devices.setValue(DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000));
            devices.setValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex, 0);
        }
    }

    /** Begins the rest of the entry's returned devices, unless they have had a command since their confirmation. */
    static void applyConfirmations(RegionDataV4 data, UsageWaiverEntry entry) {
        RoaringBitmap returned = BitmapsV4.filterBitmap(
                BitmapsV4.decodeBitmap(entry.getReturnedDevices()),
                deviceIndex -> data.registry.isOwned(deviceIndex)
                        && data.shadows.getShadow(deviceIndex).getCommandIndex() <= entry.getObservedLogIndex());
        HandoversV4.endLeases(data.devices, returned, entry.getObservedMillis());
        returned.forEach((int deviceIndex) -> {
            long delayMillis = entry.getObservedMillis() - data.registry.getLastReleaseMillis(deviceIndex);
            int presentSeconds = data.devices.getValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex);
            data.devices.setValue(
                    DeviceFieldV4.REST_DELAY_SECONDS,
                    deviceIndex,
                    Math.clamp(Math.ceilDiv(delayMillis, 1000), 0, Math.clamp(presentSeconds, 0, MAX_DELAY_SECONDS)));
        });
    }
}
