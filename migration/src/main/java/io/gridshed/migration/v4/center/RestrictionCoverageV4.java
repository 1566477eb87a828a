package io.gridshed.migration.v4.center;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.IdListsV4;
import io.gridshed.migration.v4.device.IntColumnV4;
import io.gridshed.migration.v4.proto.CenterLogV4.RestrictionRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores the restrictions, and answers which devices each covers: those that it names, those in its homes, and its retained
 * devices, which it once covered through a home.
 */
final class RestrictionCoverageV4 {
    private final DeviceDirectoryV4 directory;
    private final RecordMapV4<RestrictionRecord> records;

    /** The named and retained devices of each restriction that is neither removed nor single, if it has any. */
    private final Map<String, RoaringBitmap> devicesById = new TreeMap<>();

    private final SetMultimap<String, String> idsByHome = LinkedHashMultimap.create();
    private final SetMultimap<String, String> idsByUnenrolledDevice = LinkedHashMultimap.create();

    /** The ordinals of the <i>single</i> restrictions: those that name one known device, and have never changed. */
    private final RoaringBitmap singleOrdinals = new RoaringBitmap();
    /** By device, the head of a linked list of its single restrictions. A link is an ordinal plus 1, and 0 ends the list. */
    private final IntColumnV4 firstLinks = new IntColumnV4();

    private final IntColumnV4 nextLinks = new IntColumnV4();

    RestrictionCoverageV4(DeviceDirectoryV4 directory) {
        records = new RecordMapV4<>(
                RestrictionRecord.parser(), record -> record.getRestriction().getRestrictionId());
        this.directory = directory;
    }

    Optional<RestrictionRecord> findRecord(String restrictionId) {
        return records.findRecord(restrictionId);
    }

    List<RestrictionRecord> listRecords() {
        return records.createSnapshot();
    }

    /** Stores {@code record} under the next restriction number. */
    void addRecord(RestrictionRecord.Builder record) {
        putRecord(record.setRestrictionNumber(records.getKeyCount() + 1L).build());
    }

    void putRecord(RestrictionRecord record) {
        Restriction restriction = record.getRestriction();
        String restrictionId = restriction.getRestrictionId();
        RestrictionRecord previous = findRecord(restrictionId).orElse(null);
        int ordinal = records.putRecord(record);
        if (previous != null) {
            singleOrdinals.remove(ordinal);
            devicesById.remove(restrictionId);
            previous.getRestriction().getHomeIdsList().forEach(homeId -> idsByHome.remove(homeId, restrictionId));
            previous.getRestriction()
                    .getDeviceIdsList()
                    .forEach(deviceId -> idsByUnenrolledDevice.remove(deviceId, restrictionId));
        }
        if (record.getIsRemoved()) {
            return;
        }
        restriction.getHomeIdsList().forEach(homeId -> idsByHome.put(homeId, restrictionId));
        directory
                .listUnknownIds(restriction.getDeviceIdsList())
                .forEach(deviceId -> idsByUnenrolledDevice.put(deviceId, restrictionId));
        RoaringBitmap devices = directory.findDevices(restriction.getDeviceIdsList());
        devices.or(BitmapsV4.decodeBitmap(record.getRetainedDevices()));
        if (previous == null
                && devices.getCardinality() == 1
                && restriction.getDeviceIdsCount() == 1
                && record.getRetainedDevices().isEmpty()) {
            singleOrdinals.add(ordinal);
            nextLinks.setValue(ordinal, firstLinks.getValue(devices.first()));
            firstLinks.setValue(devices.first(), ordinal + 1);
        } else if (!devices.isEmpty()) {
            devicesById.put(restrictionId, devices);
        }
    }

    /** Covers a device that has just entered the directory with the restrictions that named it before. */
    void coverNewDevice(String deviceId, int index) {
        if (!idsByUnenrolledDevice.isEmpty()) {
            idsByUnenrolledDevice
                    .removeAll(deviceId)
                    .forEach(id -> devicesById
                            .computeIfAbsent(id, _ -> new RoaringBitmap())
                            .add(index));
        }
    }

    /** Returns a new bitmap, which is empty for a removed restriction. */
    RoaringBitmap findCoveredDevices(String restrictionId) {
        Restriction restriction = findRecord(restrictionId)
                .filter(record -> !record.getIsRemoved())
                .orElse(RestrictionRecord.getDefaultInstance())
                .getRestriction();
        RoaringBitmap devices = directory.findHomeDevices(restriction.getHomeIdsList());
        devices.or(
                singleOrdinals.contains(records.findOrdinal(restrictionId))
                        ? directory.findDevices(restriction.getDeviceIdsList())
                        : devicesById.getOrDefault(restrictionId, new RoaringBitmap()));
        return devices;
    }

    /** Keeps each device covered by the restrictions of the home that its earlier record names. */
    void retainHomeCoverage(Map<Integer, DeviceRecord> earlierRecords) {
        Map<String, RoaringBitmap> leaversById = new TreeMap<>();
        earlierRecords.forEach((index, earlier) -> {
            if (idsByHome.containsKey(earlier.getHomeId())
                    && !earlier.getHomeId().equals(directory.getHomeId(index))) {
                idsByHome
                        .get(earlier.getHomeId())
                        .forEach(id -> leaversById
                                .computeIfAbsent(id, _ -> new RoaringBitmap())
                                .add(index));
            }
        });
        leaversById.forEach(this::retainDevices);
    }

    /** Takes the devices and homes of {@code uncovered} out of its restriction, and returns what remains. */
    Restriction narrowRecord(Restriction uncovered) {
        RestrictionRecord record = findRecord(uncovered.getRestrictionId()).orElseThrow();
        Restriction whole = record.getRestriction();
        Restriction remaining = whole.toBuilder()
                .clearDeviceIds()
                .addAllDeviceIds(IdListsV4.subtractIds(whole.getDeviceIdsList(), uncovered.getDeviceIdsList()))
                .clearHomeIds()
                .addAllHomeIds(IdListsV4.subtractIds(whole.getHomeIdsList(), uncovered.getHomeIdsList()))
                .build();
        RoaringBitmap retained = RoaringBitmap.andNot(
                BitmapsV4.decodeBitmap(record.getRetainedDevices()),
                directory.findDevices(uncovered.getDeviceIdsList()));
        putRecord(record.toBuilder()
                .setRestriction(remaining)
                .setRetainedDevices(BitmapsV4.encodeBitmap(retained))
                .mergeNarrowing(uncovered)
                .build());
        return remaining;
    }

    void retainDevices(String restrictionId, RoaringBitmap devices) {
        RestrictionRecord record = findRecord(restrictionId).orElse(null);
        if (record != null && !record.getIsRemoved() && !devices.isEmpty()) {
            RoaringBitmap retained = RoaringBitmap.or(devices, BitmapsV4.decodeBitmap(record.getRetainedDevices()));
            putRecord(record.toBuilder()
                    .setRetainedDevices(BitmapsV4.encodeBitmap(retained))
                    .build());
        }
    }
}
