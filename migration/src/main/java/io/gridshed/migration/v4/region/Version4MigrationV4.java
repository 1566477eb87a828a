package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAction;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAuditRecord;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Discards, before the first entry of format version 4, the state in which upgraded replicas can differ, and reports to the
 * center the coverage that only the cell knows.
 *
 * <p>A replay of a version 1 round makes its devices waivable, but a version 1 snapshot that contains the round does not.
 * The replay cannot omit that, because waivers of versions 2 and 3 that follow it in a log have taken effect.
 */
final class Version4MigrationV4 {
    private Version4MigrationV4() {}

    static void migrateState(RegionDataV4 data, int entryVersion, long timeMillis) {
        if (entryVersion < 4 || data.header.getIsMigratedToVersion4()) {
            return;
        }
        for (RegionEventV4 event : data.events.getEvents()) {
            TrackedEventV4 tracked = data.events.findEvent(event.getEventId()).orElseThrow();
            data.events.putEvent(tracked.withUsage(new EventUsageV4(
                    new RoaringBitmap(), 0, tracked.usage().waivedDevices(), ImmutableSortedMap.of())));
        }
        data.events.publishEvents();
        for (int deviceIndex = 0; deviceIndex < data.registry.getDeviceCount(); deviceIndex++) {
            data.devices.setValue(DeviceFieldV4.PREVIOUS_RELEASE_SECONDS, deviceIndex, 0);
        }
        data.restrictions.getRestrictions().forEach(active -> reportFormerMembers(data, active, timeMillis));
        data.header = data.header.toBuilder().setIsMigratedToVersion4(true).build();
    }

    /** The center's entries of version 1 did not record that a device stays covered after it has left a restricted home. */
    private static void reportFormerMembers(
            RegionDataV4 data, RestrictionStoreV4.ActiveRestriction active, long timeMillis) {
        List<String> homeIds = active.restriction().getHomeIdsList();
        RoaringBitmap formerMembers =
                RoaringBitmap.andNot(active.devices(), data.devices.findDevicesByName(DeviceFieldV4.HOME, homeIds));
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
