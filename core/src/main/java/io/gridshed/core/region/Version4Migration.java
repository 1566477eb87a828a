package io.gridshed.core.region;

import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.core.device.DeviceField;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.LocalAuditRecord;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Discards, before the first entry of format version 4, the state in which upgraded replicas can differ, and reports to the
 * center the coverage that only the cell knows.
 *
 * <p>A replay of a version 1 round makes its devices waivable, but a version 1 snapshot that contains the round does not.
 * The replay cannot omit that, because waivers of versions 2 and 3 that follow it in a log have taken effect.
 */
final class Version4Migration {
    private Version4Migration() {}

    static void migrateState(RegionData data, int entryVersion, long timeMillis) {
        if (entryVersion < 4 || data.header.getIsMigratedToVersion4()) {
            return;
        }
        for (RegionEvent event : data.events.getEvents()) {
            TrackedEvent tracked = data.events.findEvent(event.getEventId()).orElseThrow();
            data.events.putEvent(tracked.withUsage(
                    new EventUsage(new RoaringBitmap(), 0, tracked.usage().waivedDevices(), ImmutableSortedMap.of())));
        }
        data.events.publishEvents();
        for (int deviceIndex = 0; deviceIndex < data.registry.getDeviceCount(); deviceIndex++) {
            data.devices.setValue(DeviceField.PREVIOUS_RELEASE_SECONDS, deviceIndex, 0);
        }
        data.restrictions.getRestrictions().forEach(active -> reportFormerMembers(data, active, timeMillis));
        data.header = data.header.toBuilder().setIsMigratedToVersion4(true).build();
    }

    /** The center's entries of version 1 did not record that a device stays covered after it has left a restricted home. */
    private static void reportFormerMembers(
            RegionData data, RestrictionStore.ActiveRestriction active, long timeMillis) {
        List<String> homeIds = active.restriction().getHomeIdsList();
        RoaringBitmap formerMembers =
                RoaringBitmap.andNot(active.devices(), data.devices.findDevicesByName(DeviceField.HOME, homeIds));
        if (homeIds.isEmpty() || formerMembers.isEmpty()) {
            return;
        }
        data.auditLog.appendRecord(LocalAuditRecord.newBuilder()
                .setTimeMillis(timeMillis)
                .addAllDeviceIds(formerMembers.stream()
                        .mapToObj(data.registry::getDeviceId)
                        .toList())
                .setAction(LocalAction.newBuilder()
                        .setRequestId("upgrade-" + active.restriction().getRestrictionId())
                        .setPrincipal("upgrade")
                        .setReason("Devices outside the exemption's homes stay covered")
                        .setAddRestriction(active.getSummary())));
    }
}
