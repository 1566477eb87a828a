package io.gridshed.core.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.RestrictionRecord;
import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.RemoveRestrictions;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.TransferRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Exemptions and operator opt-outs, and their distribution to the regions. */
public final class RestrictionTable {
    private final DeviceDirectory directory;
    private final CellTable cells;
    private final Outbox outbox;
    private final EventTable events;
    private final Map<String, RestrictionRecord> records = new LinkedHashMap<>();
    /** The directory indexes that each restriction names, unless it was removed. */
    private final Map<String, RoaringBitmap> devicesById = new LinkedHashMap<>();

    RestrictionTable(DeviceDirectory directory, CellTable cells, Outbox outbox, EventTable events) {
        this.directory = directory;
        this.cells = cells;
        this.outbox = outbox;
        this.events = events;
    }

    public Optional<RestrictionRecord> findRestriction(String restrictionId) {
        return Optional.ofNullable(records.get(restrictionId));
    }

    /** Returns all restrictions, removed ones included, oldest first. */
    public List<RestrictionRecord> listRestrictions() {
        return List.copyOf(records.values());
    }

    Decision addRestriction(String requestId, RestrictionRecord.Builder record) {
        Restriction restriction = record.getRestriction();
        List<String> unknownDeviceIds = restriction.getDeviceIdsList().stream()
                .filter(deviceId -> directory.findDeviceIndex(deviceId) == DeviceIdTable.NOT_FOUND)
                .toList();
        if (!unknownDeviceIds.isEmpty() && !restriction.getAcceptsUnenrolled()) {
            return Decisions.refuseAsUnknown("device_ids", unknownDeviceIds);
        }
        DeviceDirectory.LabelMatch homes = directory.matchLabels(DeviceField.HOME, restriction.getHomeIdsList());
        if (!homes.unknownLabels().isEmpty() && !restriction.getAcceptsUnenrolled()) {
            return Decisions.refuseAsUnknown("home_ids", homes.unknownLabels());
        }
        String eventId = restriction.getEventId();
        if (!eventId.isEmpty() && events.findEvent(eventId).isEmpty()) {
            return Decisions.refuseAsUnknown("event_id", List.of(eventId));
        }
        if (records.containsKey(restriction.getRestrictionId())) {
            return Decisions.refuseAsConflict("exemption_id=" + restriction.getRestrictionId() + " already exists");
        }
        if (restriction.getEndMillis() != 0 && restriction.getEndMillis() <= record.getCreatedMillis()) {
            return Decisions.refuseAsConflict(
                    "until=" + Instant.ofEpochMilli(restriction.getEndMillis()) + " is in the past");
        }
        putRestriction(record.setRestrictionNumber(records.size() + 1L).build());
        Set<String> regions = findRegions(restriction, homes);
        for (String region : cells.getRegions()) {
            sendRestriction(restriction, region, regions.contains(region) ? requestId : "");
        }
        return Decisions.acceptForRegions(regions).toBuilder()
                .setRestrictionId(restriction.getRestrictionId())
                .build();
    }

    /** Records a restriction that was added at a region's own API, and sends it to the other regions. */
    void mergeRestriction(RestrictionRecord.Builder record) {
        Restriction restriction = record.getRestriction();
        RestrictionRecord existing = records.get(restriction.getRestrictionId());
        if (existing == null) {
            putRestriction(record.setRestrictionNumber(records.size() + 1L).build());
        } else if (existing.getIsRemoved()) {
            return;
        } else {
            RestrictionRecord.Builder merged = existing.toBuilder();
            Restriction known = existing.getRestriction();
            merged.getRestrictionBuilder()
                    .addAllDeviceIds(findNewIds(restriction.getDeviceIdsList(), known.getDeviceIdsList()))
                    .addAllHomeIds(findNewIds(restriction.getHomeIdsList(), known.getHomeIdsList()));
            putRestriction(merged.build());
        }
        for (String region : cells.getRegions()) {
            if (!region.equals(record.getSite())) {
                sendRestriction(restriction, region, "");
            }
        }
    }

    /** Every region gets the removal, because a moved device may have carried the restriction there. */
    Decision removeRestriction(String requestId, String restrictionId) {
        RestrictionRecord record = records.get(restrictionId);
        if (record == null) {
            return Decisions.refuseAsUnknown("exemption_id", List.of(restrictionId));
        }
        Restriction restriction = record.getRestriction();
        putRestriction(record.toBuilder().setIsRemoved(true).build());
        Set<String> regions =
                findRegions(restriction, directory.matchLabels(DeviceField.HOME, restriction.getHomeIdsList()));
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

    /** Sends every restriction in force to a new cell, and every removal, since the cell may come from a backup. */
    void sendAllRestrictions(String region) {
        RemoveRestrictions.Builder removals = RemoveRestrictions.newBuilder();
        for (RestrictionRecord record : records.values()) {
            if (record.getIsRemoved()) {
                removals.addRestrictionIds(record.getRestriction().getRestrictionId());
            } else {
                sendRestriction(record.getRestriction(), region, "");
            }
        }
        if (removals.getRestrictionIdsCount() > 0) {
            outbox.addChange(region, "", RegistryChange.newBuilder().setRemoveRestrictions(removals));
        }
    }

    /** Adds to each of {@code transfers}, keyed by directory index, the restrictions in force that name its device. */
    void attachRestrictions(Map<Integer, TransferRecord.Builder> transfers) {
        var transferred = new RoaringBitmap();
        transfers.keySet().forEach(transferred::add);
        devicesById.forEach((restrictionId, devices) -> {
            Restriction restriction = requireNonNull(records.get(restrictionId)).getRestriction();
            for (int index : RoaringBitmap.and(devices, transferred)) {
                requireNonNull(transfers.get(index))
                        .addRestrictions(restriction.toBuilder()
                                .clearHomeIds()
                                .clearDeviceIds()
                                .addDeviceIds(directory.getDeviceId(index)));
            }
        });
    }

    void putRestriction(RestrictionRecord record) {
        String restrictionId = record.getRestriction().getRestrictionId();
        records.put(restrictionId, record);
        if (record.getIsRemoved()) {
            devicesById.remove(restrictionId);
        } else {
            devicesById.put(
                    restrictionId,
                    RoaringBitmap.bitmapOfUnordered(
                            findDevices(record.getRestriction()).toArray()));
        }
    }

    /** A region gets the devices that it holds, and all homes, since a home may get a device there later. */
    private void sendRestriction(Restriction restriction, String region, String requestId) {
        Restriction.Builder part = restriction.toBuilder().clearDeviceIds();
        findDevices(restriction)
                .filter(index -> !directory.isRemoved(index)
                        && directory.getRegion(index).equals(region))
                .forEach(index -> part.addDeviceIds(directory.getDeviceId(index)));
        if (part.getDeviceIdsCount() + part.getHomeIdsCount() > 0) {
            outbox.addChange(region, requestId, RegistryChange.newBuilder().setAddRestriction(part));
        }
    }

    private Set<String> findRegions(Restriction restriction, DeviceDirectory.LabelMatch homes) {
        Set<String> regions = new TreeSet<>(homes.regions());
        findDevices(restriction)
                .filter(index -> !directory.isRemoved(index))
                .forEach(index -> regions.add(directory.getRegion(index)));
        return regions;
    }

    private static Set<String> findNewIds(List<String> ids, List<String> knownIds) {
        return Sets.difference(ImmutableSet.copyOf(ids), ImmutableSet.copyOf(knownIds));
    }

    private IntStream findDevices(Restriction restriction) {
        return restriction.getDeviceIdsList().stream()
                .mapToInt(directory::findDeviceIndex)
                .filter(index -> index != DeviceIdTable.NOT_FOUND);
    }
}
