package io.gridshed.migration.v4.center;

import com.google.common.collect.ImmutableSet;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.IdListsV4;
import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceOwnership;
import io.gridshed.migration.v4.proto.CenterLogV4.RestrictionRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.RemoveRestrictions;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Adds and removes exemptions and operator opt-outs, and distributes them to the regions. Once a restriction covers a
 * device, it does so until it is removed or ends.
 */
public final class RestrictionTableV4 {
    private final DeviceDirectoryV4 directory;
    private final CellTableV4 cells;
    private final OutboxV4 outbox;
    private final EventTableV4 events;
    private final RestrictionCoverageV4 coverage;
    private final IntSupplier entryVersion;

    /** @param entryVersion the format version of the entry that is being applied */
    RestrictionTableV4(
            DeviceDirectoryV4 directory,
            CellTableV4 cells,
            OutboxV4 outbox,
            EventTableV4 events,
            RestrictionCoverageV4 coverage,
            IntSupplier entryVersion) {
        this.directory = directory;
        this.cells = cells;
        this.outbox = outbox;
        this.events = events;
        this.coverage = coverage;
        this.entryVersion = entryVersion;
    }

    public Optional<RestrictionRecord> findRestriction(String restrictionId) {
        return coverage.findRecord(restrictionId);
    }

    /** Returns all restrictions, removed ones included, by number. The list is lazy, and one other thread may read it. */
    public List<RestrictionRecord> listRestrictions() {
        return coverage.listRecords();
    }

    Decision addRestriction(String requestId, RestrictionRecord.Builder record, long earliestMillis) {
        Restriction restriction = record.getRestriction();
        Optional<Decision> refusal = checkRestriction(restriction, earliestMillis);
        if (refusal.isPresent()) {
            return refusal.get();
        }
        coverage.addRecord(record);
        RoaringBitmap devices = coverage.findCoveredDevices(restriction.getRestrictionId());
        // A restored center recovers only what a region holds, so a restriction without a device waits for all.
        Set<String> regions = devices.isEmpty() ? cells.getRegions() : findRegions(devices);
        for (String region : cells.getRegions()) {
            sendRestriction(restriction, devices, region, regions.contains(region) ? requestId : "");
        }
        return DecisionsV4.acceptForRegions(regions).toBuilder()
                .setRestrictionId(restriction.getRestrictionId())
                .build();
    }

    /**
     * Records a restriction that a region holds, and sends it to the regions other than its site.
     *
     * @param homeDeviceIds the devices that the region has covered through their homes
     */
    void mergeRestriction(RestrictionRecord.Builder record, List<String> homeDeviceIds) {
        Restriction restriction = record.getRestriction();
        String restrictionId = restriction.getRestrictionId();
        RestrictionRecord existing = findRestriction(restrictionId).orElse(null);
        if (existing == null) {
            coverage.addRecord(record);
        } else if (existing.getIsRemoved()) {
            return;
        } else {
            RestrictionRecord.Builder merged = existing.toBuilder();
            Restriction known = existing.getRestriction();
            merged.getRestrictionBuilder()
                    .addAllDeviceIds(IdListsV4.subtractIds(restriction.getDeviceIdsList(), known.getDeviceIdsList()))
                    .addAllHomeIds(IdListsV4.subtractIds(restriction.getHomeIdsList(), known.getHomeIdsList()));
            coverage.putRecord(merged.build());
        }
        if (entryVersion.getAsInt() > 1) {
            coverage.retainDevices(
                    restrictionId,
                    RoaringBitmap.or(
                            directory.findDevices(homeDeviceIds),
                            findUndeliveredMembers(record.getSite(), restriction.getHomeIdsList())));
        }
        RoaringBitmap devices = entryVersion.getAsInt() > 1
                ? coverage.findCoveredDevices(restrictionId)
                : directory.findDevices(restriction.getDeviceIdsList());
        for (String region : cells.getRegions()) {
            if (!region.equals(record.getSite())) {
                sendRestriction(restriction, devices, region, "");
            }
        }
    }

    /** Every region gets the removal, because a moved device may have carried the restriction there. */
    Decision removeRestriction(String requestId, String restrictionId) {
        RestrictionRecord record = findRestriction(restrictionId).orElse(null);
        if (record == null) {
            return DecisionsV4.refuseAsUnknown("exemption_id", List.of(restrictionId));
        }
        // A repeated removal covers no device any more, but must wait for the same regions.
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(record.getRestriction().getDeviceIdsList()),
                directory.findHomeDevices(record.getRestriction().getHomeIdsList()),
                BitmapsV4.decodeBitmap(record.getRetainedDevices()));
        Set<String> regions = findRegions(devices);
        coverage.putRecord(record.toBuilder().setIsRemoved(true).build());
        for (String region : cells.getRegions()) {
            outbox.addChange(
                    region,
                    regions.contains(region) ? requestId : "",
                    RegistryChange.newBuilder()
                            .setRemoveRestrictions(
                                    RemoveRestrictions.newBuilder().addRestrictionIds(restrictionId)));
        }
        return DecisionsV4.acceptForRegions(regions).toBuilder()
                .setRestrictionId(restrictionId)
                .build();
    }

    /** Takes out the devices and homes that {@code region} has uncovered at its own API. Every other device stays covered. */
    void narrowRestriction(String region, Restriction uncovered) {
        String restrictionId = uncovered.getRestrictionId();
        if (findRestriction(restrictionId).map(RestrictionRecord::getIsRemoved).orElse(true)) {
            return;
        }
        RoaringBitmap remainingMembers = RoaringBitmap.andNot(
                directory.findHomeDevices(uncovered.getHomeIdsList()),
                directory.findDevices(uncovered.getDeviceIdsList()));
        Restriction remaining = coverage.narrowRecord(uncovered);
        coverage.retainDevices(
                restrictionId,
                RoaringBitmap.or(remainingMembers, findUndeliveredMembers(region, remaining.getHomeIdsList())));
        RoaringBitmap devices = coverage.findCoveredDevices(restrictionId);
        if (devices.isEmpty() && remaining.getDeviceIdsCount() + remaining.getHomeIdsCount() == 0) {
            removeRestriction("", restrictionId);
            return;
        }
        for (String recipient : cells.getRegions()) {
            sendRestriction(remaining, devices, recipient, "");
            sendNarrowing(uncovered, devices, recipient);
        }
    }

    /** Sends every restriction in force to a new cell, and every removal, since the cell may come from a backup. */
    void sendAllRestrictions(String region) {
        // The lost cell may have been the only one with the restrictions of a device that is on its way to another.
        RoaringBitmap inTransit = directory.findDevices(cells.getRegions().stream()
                .filter(other -> entryVersion.getAsInt() > 1 && !other.equals(region))
                .flatMap(outbox::streamAdoptedRecords)
                .map(DeviceRecord::getDeviceId)
                .toList());
        RemoveRestrictions.Builder removals = RemoveRestrictions.newBuilder();
        for (RestrictionRecord record : listRestrictions()) {
            String restrictionId = record.getRestriction().getRestrictionId();
            if (record.getIsRemoved()) {
                removals.addRestrictionIds(restrictionId);
                continue;
            }
            RoaringBitmap devices = coverage.findCoveredDevices(restrictionId);
            sendRestriction(record.getRestriction(), devices, region, "");
            if (RoaringBitmap.intersects(devices, inTransit)) {
                Restriction.Builder part =
                        record.getRestriction().toBuilder().clearHomeIds().clearDeviceIds();
                RoaringBitmap.and(devices, inTransit).stream()
                        .mapToObj(directory::getDeviceId)
                        .forEach(part::addUnownedDeviceIds);
                outbox.addChange(region, "", RegistryChange.newBuilder().setAddRestriction(part));
            }
            if (record.hasNarrowing()) {
                sendNarrowing(record.getNarrowing(), devices, region);
            }
        }
        if (removals.getRestrictionIdsCount() > 0) {
            outbox.addChange(region, "", RegistryChange.newBuilder().setRemoveRestrictions(removals));
        }
    }

    private Optional<Decision> checkRestriction(Restriction restriction, long nowMillis) {
        if (!restriction.getAcceptsUnenrolled()) {
            List<String> unknownDeviceIds = directory.listUnknownIds(restriction.getDeviceIdsList());
            if (!unknownDeviceIds.isEmpty()) {
                return Optional.of(DecisionsV4.refuseAsUnknown("device_ids", unknownDeviceIds));
            }
            List<String> unknownHomeIds = directory
                    .matchLabels(DeviceFieldV4.HOME, restriction.getHomeIdsList())
                    .unknownLabels();
            if (!unknownHomeIds.isEmpty()) {
                return Optional.of(DecisionsV4.refuseAsUnknown("home_ids", unknownHomeIds));
            }
        }
        String eventId = restriction.getEventId();
        if (!eventId.isEmpty() && events.findEvent(eventId).isEmpty()) {
            return Optional.of(DecisionsV4.refuseAsUnknown("event_id", List.of(eventId)));
        }
        if (findRestriction(restriction.getRestrictionId()).isPresent()) {
            return Optional.of(
                    DecisionsV4.refuseAsConflict("exemption_id=" + restriction.getRestrictionId() + " already exists"));
        }
        if (restriction.getEndMillis() != 0 && restriction.getEndMillis() <= nowMillis) {
            return Optional.of(DecisionsV4.refuseAsConflict(
                    "until=" + Instant.ofEpochMilli(restriction.getEndMillis()) + " is in the past"));
        }
        return Optional.empty();
    }

    /**
     * A region gets all homes and all devices that were never enrolled, since it may get them later, and those of {@code devices}
     * that it held last, or holds outside those homes.
     */
    private void sendRestriction(Restriction restriction, RoaringBitmap devices, String region, String requestId) {
        Restriction.Builder part = restriction.toBuilder().clearDeviceIds();
        if (entryVersion.getAsInt() >= 4 && restriction.getHomeIdsCount() > 0) {
            part.addAllNamedDeviceIds(restriction.getDeviceIdsList());
        }
        if (restriction.getAcceptsUnenrolled()) {
            part.addAllUnownedDeviceIds(directory.listUnknownIds(restriction.getDeviceIdsList()));
        }
        RoaringBitmap homeDevices = directory.findHomeDevices(restriction.getHomeIdsList());
        for (int index : devices) {
            if (!directory.getRegion(index).equals(region) || !isSentToRegion(index)) {
                continue;
            }
            if (directory.getOwnership(index) != DeviceOwnership.DEVICE_OWNERSHIP_OWNED) {
                part.addUnownedDeviceIds(directory.getDeviceId(index));
            } else if (!homeDevices.contains(index)) {
                part.addDeviceIds(directory.getDeviceId(index));
            }
        }
        if (part.getDeviceIdsCount() + part.getUnownedDeviceIdsCount() + part.getHomeIdsCount() > 0) {
            outbox.addChange(region, requestId, RegistryChange.newBuilder().setAddRestriction(part));
        }
    }

    /** Also names the present devices of the homes, which the region may have covered before it gets this item. */
    private void sendNarrowing(Restriction uncovered, RoaringBitmap coveredDevices, String region) {
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(uncovered.getDeviceIdsList()),
                directory.findHomeDevices(uncovered.getHomeIdsList()));
        devices.andNot(coveredDevices);
        outbox.addChange(
                region,
                "",
                RegistryChange.newBuilder()
                        .setNarrowRestriction(uncovered.toBuilder()
                                .clearDeviceIds()
                                .addAllDeviceIds(directory.listDeviceIds(devices))));
    }

    /** Returns the devices that an unconfirmed change puts into one of {@code homeIds} in {@code region}. */
    private RoaringBitmap findUndeliveredMembers(String region, List<String> homeIds) {
        Set<String> homes = ImmutableSet.copyOf(homeIds);
        return homes.isEmpty()
                ? new RoaringBitmap()
                : directory.findDevices(outbox.streamStoredRecords(region)
                        .filter(record -> homes.contains(record.getHomeId()))
                        .map(DeviceRecord::getDeviceId)
                        .toList());
    }

    private Set<String> findRegions(RoaringBitmap devices) {
        return devices.stream()
                .filter(this::isSentToRegion)
                .mapToObj(directory::getRegion)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The last region of a removed device stores its restrictions, which would otherwise be lost with the center. */
    private boolean isSentToRegion(int index) {
        return entryVersion.getAsInt() > 1 || !directory.isRemoved(index);
    }
}
