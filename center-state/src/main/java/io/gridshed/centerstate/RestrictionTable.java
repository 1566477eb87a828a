package io.gridshed.centerstate;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterators;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RemoveRestrictions;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.IdLists;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.StateVersion;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Adds and removes exemptions and operator opt-outs, and distributes them to the regions. Once a restriction covers a
 * device, it does so until it is removed or ends.
 */
public final class RestrictionTable {
    /** So many identifiers fit in one message. */
    private static final int MAX_REMOVAL_COUNT = 10_000;

    private final DeviceDirectory directory;
    private final CellTable cells;
    private final Outbox outbox;
    private final EventTable events;
    private final RestrictionCoverage coverage;
    private final FormerCells formerRegions;
    private final StateVersion version;

    RestrictionTable(
            DeviceDirectory directory,
            CellTable cells,
            Outbox outbox,
            EventTable events,
            RestrictionCoverage coverage,
            FormerCells formerRegions,
            StateVersion version) {
        this.directory = directory;
        this.cells = cells;
        this.outbox = outbox;
        this.events = events;
        this.coverage = coverage;
        this.formerRegions = formerRegions;
        this.version = version;
    }

    public Optional<RestrictionRecord> findRestriction(String restrictionId) {
        return coverage.findRecord(restrictionId);
    }

    /** Returns all restrictions, removed ones included, by number. The list is lazy, and any thread may read it. */
    public List<RestrictionRecord> listRestrictions() {
        return coverage.listRecords();
    }

    /** Lazily streams the restrictions above {@code afterNumber} that had not been removed or {@linkplain RestrictionExpiry expired}. Any thread may read it. */
    public Stream<RestrictionRecord> streamActiveRestrictions(long afterNumber) {
        return coverage.streamActiveRecords(afterNumber);
    }

    /** Returns the regions that hold, or held last, a device that the restriction covers. */
    public Set<String> findCoveredRegions(String restrictionId) {
        return findRegions(coverage.findCoveredDevices(restrictionId));
    }

    /** Returns a new bitmap of the devices that the restriction covers, which is empty if it was removed. */
    public RoaringBitmap findCoveredDevices(String restrictionId) {
        return coverage.findCoveredDevices(restrictionId);
    }

    /** Returns a new bitmap of those {@code devices} that a restriction for all events covers. */
    public RoaringBitmap filterRestrictedDevices(RoaringBitmap devices) {
        return filterCoveredDevices(
                devices, restriction -> restriction.getEventId().isEmpty());
    }

    RoaringBitmap filterExemptDevices(RoaringBitmap devices) {
        return filterCoveredDevices(
                devices, restriction -> restriction.getKind() == RestrictionKind.RESTRICTION_KIND_EXEMPTION);
    }

    private RoaringBitmap filterCoveredDevices(RoaringBitmap devices, Predicate<Restriction> isIncluded) {
        var restricted = new RoaringBitmap();
        coverage.findRestrictionIds(devices).forEach((index, restrictionId) -> {
            if (isIncluded.test(findRestriction(restrictionId).orElseThrow().getRestriction())) {
                restricted.add(index);
            }
        });
        return restricted;
    }

    /** Returns the restrictions that cover the device at {@code index} and have not ended, without their lists. */
    public List<Restriction> listDeviceRestrictions(int index, long nowMillis) {
        return coverage.findRestrictionIds(RoaringBitmap.bitmapOf(index)).values().stream()
                .map(id -> findRestriction(id).orElseThrow().getRestriction())
                .filter(restriction -> restriction.getEndMillis() == 0 || nowMillis < restriction.getEndMillis())
                .map(restriction ->
                        restriction.toBuilder().clearDeviceIds().clearHomeIds().build())
                .toList();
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
        formerRegions.shareAmbiguousDevices(devices);
        return Decisions.acceptForRegions(regions).toBuilder()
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
                    .addAllDeviceIds(IdLists.subtractIds(restriction.getDeviceIdsList(), known.getDeviceIdsList()))
                    .addAllHomeIds(IdLists.subtractIds(restriction.getHomeIdsList(), known.getHomeIdsList()));
            coverage.putRecord(merged.build());
        }
        coverage.retainDevices(
                restrictionId,
                RoaringBitmap.or(
                        directory.findDevices(homeDeviceIds),
                        findUndeliveredMembers(record.getSite(), restriction.getHomeIdsList())));
        RoaringBitmap devices = coverage.findCoveredDevices(restrictionId);
        for (String region : cells.getRegions()) {
            if (!region.equals(record.getSite())) {
                sendRestriction(restriction, devices, region, "");
            }
        }
        formerRegions.shareAmbiguousDevices(devices);
    }

    /** Every region gets the removal, because a moved device may have carried the restriction there. */
    Decision removeRestriction(String requestId, String restrictionId) {
        RestrictionRecord record = findRestriction(restrictionId).orElse(null);
        if (record == null) {
            return Decisions.refuseAsUnknown("exemption_id", List.of(restrictionId));
        }
        // A repeated removal covers no device any more, but must wait for the same regions.
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(record.getRestriction().getDeviceIdsList()),
                directory.findHomeDevices(record.getRestriction().getHomeIdsList()),
                Bitmaps.decodeBitmap(record.getRetainedDevices()));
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
        return Decisions.acceptForRegions(regions).toBuilder()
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
        if (version.isAtLeastVersion7()) {
            // Each cell of a split home removes its own part, and the later removal must not undo the earlier one.
            Restriction earlier = findRestriction(restrictionId).orElseThrow().getNarrowing();
            remainingMembers.andNot(RoaringBitmap.and(
                    directory.findDevices(earlier.getDeviceIdsList()),
                    directory.findHomeDevices(earlier.getHomeIdsList())));
        }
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

    /** Records a removal that a cell holds. That cell would ignore a new restriction with the same identifier. */
    void recoverRemoval(String restrictionId) {
        if (findRestriction(restrictionId).isEmpty()) {
            coverage.addRecord(RestrictionRecord.newBuilder()
                    .setRestriction(Restriction.newBuilder().setRestrictionId(restrictionId)));
        }
        if (!findRestriction(restrictionId).orElseThrow().getIsRemoved()) {
            removeRestriction("", restrictionId);
        }
    }

    /** Sends every restriction in force to a new cell, and every removal, since the cell may come from a backup. */
    void sendAllRestrictions(String region) {
        // The lost cell may have been the only one with the restrictions of a device that is on its way to another.
        RoaringBitmap inTransit = directory.findDevices(cells.getRegions().stream()
                .filter(other -> !other.equals(region))
                .flatMap(outbox::streamAdoptedRecords)
                .map(DeviceRecord::getDeviceId)
                .toList());
        for (Iterator<RestrictionRecord> records = streamActiveRestrictions(0).iterator(); records.hasNext(); ) {
            RestrictionRecord record = records.next();
            String restrictionId = record.getRestriction().getRestrictionId();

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
        Iterators.partition(coverage.streamRemovedIds().iterator(), MAX_REMOVAL_COUNT)
                .forEachRemaining(ids -> outbox.addChange(
                        region,
                        "",
                        RegistryChange.newBuilder()
                                .setRemoveRestrictions(
                                        RemoveRestrictions.newBuilder().addAllRestrictionIds(ids))));
    }

    private Optional<Decision> checkRestriction(Restriction restriction, long nowMillis) {
        if (!restriction.getAcceptsUnenrolled()) {
            List<String> unknownDeviceIds = directory.listUnknownIds(restriction.getDeviceIdsList());
            if (!unknownDeviceIds.isEmpty()) {
                return Optional.of(Decisions.refuseAsUnknown("device_ids", unknownDeviceIds));
            }
            List<String> unknownHomeIds = directory
                    .matchLabels(DeviceField.HOME, restriction.getHomeIdsList())
                    .unknownLabels();
            if (!unknownHomeIds.isEmpty()) {
                return Optional.of(Decisions.refuseAsUnknown("home_ids", unknownHomeIds));
            }
        }
        String eventId = restriction.getEventId();
        if (!eventId.isEmpty() && events.findEvent(eventId).isEmpty()) {
            return Optional.of(Decisions.refuseAsUnknown("event_id", List.of(eventId)));
        }
        if (findRestriction(restriction.getRestrictionId()).isPresent()) {
            return Optional.of(
                    Decisions.refuseAsConflict("exemption_id=" + restriction.getRestrictionId() + " already exists"));
        }
        if (restriction.getEndMillis() != 0 && restriction.getEndMillis() <= nowMillis) {
            return Optional.of(Decisions.refuseAsConflict(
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
        if (restriction.getHomeIdsCount() > 0) {
            part.addAllNamedDeviceIds(restriction.getDeviceIdsList());
        }
        if (restriction.getAcceptsUnenrolled()) {
            part.addAllUnownedDeviceIds(directory.listUnknownIds(restriction.getDeviceIdsList()));
        }
        RoaringBitmap homeDevices = directory.findHomeDevices(restriction.getHomeIdsList());
        for (int index : devices) {
            // The last region of a removed device stores its restrictions, which would otherwise be lost with the
            // center.
            if (!directory.getRegion(index).equals(region)) {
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
        return devices.stream().mapToObj(directory::getRegion).collect(Collectors.toCollection(TreeSet::new));
    }
}
