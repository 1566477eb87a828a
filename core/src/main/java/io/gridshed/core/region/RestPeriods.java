package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.UsageWaiverEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * When a device's rest begins. A device that misses its release stays curtailed until its lease ends, so the rest counts
 * from the confirmation of the release, or from the end of the longest lease if that is earlier.
 */
final class RestPeriods {
    private static final int MAX_DELAY_SECONDS =
            (int) ControlTiming.MIN_LEASE.plus(ControlTiming.LEASE_STAGGER).toSeconds();

    private RestPeriods() {}

    /** Returns the latest time at which the device's last released curtailment can have ended, or 0 if it has had none. */
    static long getStartMillis(DeviceTable devices, int deviceIndex) {
        return UsageApplier.readMillis(devices, DeviceField.LAST_RELEASE_SECONDS, deviceIndex)
                + UsageApplier.readMillis(devices, DeviceField.REST_DELAY_SECONDS, deviceIndex);
    }

    static void awaitConfirmations(DeviceTable devices, RoaringBitmap released) {
        released.forEach(
                (int deviceIndex) -> devices.setValue(DeviceField.REST_DELAY_SECONDS, deviceIndex, MAX_DELAY_SECONDS));
    }

    /** Undoes the releases after {@code releaseMillis}, which ended no curtailment. */
    static void revertRelease(DeviceTable devices, int deviceIndex, long releaseMillis) {
        if (releaseMillis != UsageApplier.readMillis(devices, DeviceField.LAST_RELEASE_SECONDS, deviceIndex)) {
            devices.setValue(DeviceField.LAST_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000));
            devices.setValue(DeviceField.REST_DELAY_SECONDS, deviceIndex, 0);
        }
    }

    /** Returns the devices of programs with a rest whose release is unconfirmed, and may not be in effect at {@code timeMillis}. */
    static RoaringBitmap findUnconfirmedDevices(RegionData data, long timeMillis) {
        Int2ObjectMap<Program> programs = data.programs.indexProgramsByValue();
        programs.values().removeIf(program -> program.getMinRestMillis() == 0);
        return programs.isEmpty()
                ? new RoaringBitmap()
                : data.devices.findOwnedDevices(deviceIndex ->
                        data.devices.getValue(DeviceField.REST_DELAY_SECONDS, deviceIndex) == MAX_DELAY_SECONDS
                                && getStartMillis(data.devices, deviceIndex) > timeMillis
                                && programs.containsKey(data.devices.getValue(DeviceField.PROGRAM, deviceIndex)));
    }

    /** Begins the rest of the entry's returned devices, unless they have had a command since their confirmation. */
    static void applyConfirmations(RegionData data, UsageWaiverEntry entry) {
        RoaringBitmap returned = Bitmaps.filterBitmap(
                Bitmaps.decodeBitmap(entry.getReturnedDevices()),
                deviceIndex -> data.registry.isOwned(deviceIndex)
                        && data.shadows.getShadow(deviceIndex).getCommandIndex() <= entry.getObservedLogIndex());

        returned.forEach((int deviceIndex) -> {
            long delayMillis = entry.getObservedMillis() - data.registry.getLastReleaseMillis(deviceIndex);
            int presentSeconds = data.devices.getValue(DeviceField.REST_DELAY_SECONDS, deviceIndex);
            data.devices.setValue(
                    DeviceField.REST_DELAY_SECONDS,
                    deviceIndex,
                    Math.clamp(Math.ceilDiv(delayMillis, 1000), 0, Math.clamp(presentSeconds, 0, MAX_DELAY_SECONDS)));
        });
    }
}
