package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import org.roaringbitmap.RoaringBitmap;

/**
 * Discards, before the first entry of format version 4, the state in which upgraded replicas can differ.
 *
 * <p>A replay of a version 1 round makes its devices waivable, but a version 1 snapshot that contains the round does not.
 * The replay cannot omit that, because waivers of versions 2 and 3 that follow it in a log have taken effect.
 */
final class Version4Migration {
    private Version4Migration() {}

    static void migrateState(RegionData data, int entryVersion) {
        if (entryVersion < 4 || data.header.getIsMigratedToVersion4()) {
            return;
        }
        for (RegionEvent event : data.events.getEvents()) {
            TrackedEvent tracked = data.events.findEvent(event.getEventId()).orElseThrow();
            data.events.putEvent(tracked.withUsage(
                    new EventUsage(new RoaringBitmap(), 0, tracked.usage().waivedDevices())));
        }
        data.events.publishEvents();
        for (int deviceIndex = 0; deviceIndex < data.registry.getDeviceCount(); deviceIndex++) {
            data.devices.setValue(DeviceField.PREVIOUS_RELEASE_SECONDS, deviceIndex, 0);
        }
        data.header = data.header.toBuilder().setIsMigratedToVersion4(true).build();
    }
}
