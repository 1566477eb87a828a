package io.gridshed.core.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.gridshed.core.center.proto.RestrictionRecord;
import io.gridshed.core.device.IdLists;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.Restriction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores the restrictions, and answers which devices each covers: those that it names, those in its homes, and its retained
 * devices, which it once covered through a home.
 */
final class RestrictionCoverage {
    private final DeviceDirectory directory;
    private final Map<String, RestrictionRecord> records = new LinkedHashMap<>();

    /** The named and retained devices of each restriction that is not removed, if it has any. */
    private final Map<String, RoaringBitmap> devicesById = new TreeMap<>();

    private final SetMultimap<String, String> idsByHome = LinkedHashMultimap.create();
    private final SetMultimap<String, String> idsByUnenrolledDevice = LinkedHashMultimap.create();

    RestrictionCoverage(DeviceDirectory directory) {
        this.directory = directory;
    }

    Optional<RestrictionRecord> findRecord(String restrictionId) {
        return Optional.ofNullable(records.get(restrictionId));
    }

    List<RestrictionRecord> listRecords() {
        return List.copyOf(records.values());
    }

    /** Stores {@code record} under the next restriction number. */
    void addRecord(RestrictionRecord.Builder record) {
        putRecord(record.setRestrictionNumber(records.size() + 1L).build());
    }

    void putRecord(RestrictionRecord record) {
        Restriction restriction = record.getRestriction();
        String restrictionId = restriction.getRestrictionId();
        RestrictionRecord previous = records.put(restrictionId, record);
        if (previous != null) {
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
        devices.or(Bitmaps.decodeBitmap(record.getRetainedDevices()));
        if (!devices.isEmpty()) {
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
        RoaringBitmap devices = directory.findHomeDevices(findRecord(restrictionId)
                .filter(record -> !record.getIsRemoved())
                .orElse(RestrictionRecord.getDefaultInstance())
                .getRestriction()
                .getHomeIdsList());
        devices.or(devicesById.getOrDefault(restrictionId, new RoaringBitmap()));
        return devices;
    }

    /** Returns, by directory index, the identifiers of the restrictions that cover each of {@code devices}. */
    SetMultimap<Integer, String> findRestrictionIds(RoaringBitmap devices) {
        SetMultimap<Integer, String> idsByDevice = LinkedHashMultimap.create();
        devicesById.forEach((restrictionId, covered) -> {
            if (RoaringBitmap.intersects(covered, devices)) {
                RoaringBitmap.and(covered, devices).forEach((int index) -> idsByDevice.put(index, restrictionId));
            }
        });
        devices.forEach(
                (int index) -> idsByDevice.putAll(index, new TreeSet<>(idsByHome.get(directory.getHomeId(index)))));
        return idsByDevice;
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
        RestrictionRecord record = requireNonNull(records.get(uncovered.getRestrictionId()));
        Restriction whole = record.getRestriction();
        Restriction remaining = whole.toBuilder()
                .clearDeviceIds()
                .addAllDeviceIds(IdLists.subtractIds(whole.getDeviceIdsList(), uncovered.getDeviceIdsList()))
                .clearHomeIds()
                .addAllHomeIds(IdLists.subtractIds(whole.getHomeIdsList(), uncovered.getHomeIdsList()))
                .build();
        RoaringBitmap retained = RoaringBitmap.andNot(
                Bitmaps.decodeBitmap(record.getRetainedDevices()), directory.findDevices(uncovered.getDeviceIdsList()));
        putRecord(record.toBuilder()
                .setRestriction(remaining)
                .setRetainedDevices(Bitmaps.encodeBitmap(retained))
                .mergeNarrowing(uncovered)
                .build());
        return remaining;
    }

    void retainDevices(String restrictionId, RoaringBitmap devices) {
        RestrictionRecord record = records.get(restrictionId);
        if (record != null && !record.getIsRemoved() && !devices.isEmpty()) {
            RoaringBitmap retained = RoaringBitmap.or(devices, Bitmaps.decodeBitmap(record.getRetainedDevices()));
            putRecord(record.toBuilder()
                    .setRetainedDevices(Bitmaps.encodeBitmap(retained))
                    .build());
        }
    }
}
