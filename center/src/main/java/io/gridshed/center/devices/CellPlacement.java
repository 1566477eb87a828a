package io.gridshed.center.devices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.VendorGroups;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the cells for the devices that one request brings to a region of several. The request's log entries name each device's cell,
 * so no replica repeats this choice. Not thread-safe.
 *
 * <p>A device that has no present cell goes to that of its vendor's group, or else of its home, or else of its substation. What has no
 * cell yet goes to the emptiest, the largest first. All devices are added before any is placed, so that a home follows its group's device
 * wherever that is in the file, and so that the sizes of the substations are known.
 */
final class CellPlacement {
    /** Homes without a substation are placed in this many sets, by a hash. */
    private static final int BUCKET_COUNT = 1024;

    /** The cell of a home, group or substation is that of most of its first devices. */
    private static final int MAX_SAMPLE_COUNT = 1000;

    /** A slot of {@link #unitIndexByHomeHash} at its lowest load. */
    private static final int BYTES_PER_HOME = 32;

    /** Why a unit's devices share a cell, in order of precedence for a home. */
    private enum Kind {
        ENROLLED,
        VENDOR_GROUP,
        SUBSTATION,
        BUCKET
    }

    /** Devices that share a cell. */
    private static final class Unit {
        final int index;
        final Kind kind;

        /** The unit whose cell this one takes. Null until {@link #assignCells} for a unit that is free, and for an enrolled one. */
        @Nullable
        Unit parent;

        long deviceCount;

        Unit(int index, Kind kind, @Nullable Unit parent) {
            this.index = index;
            this.kind = kind;
            this.parent = parent;
        }

        /** Returns the unit without a parent that this one follows. {@link #assignCells} has shortened each chain to two links. */
        Unit findRoot() {
            return parent == null ? this : parent.findRoot();
        }
    }

    private final DeviceDirectory directory;
    private final List<String> cells;
    private final boolean hasEnrolledDevices;

    /** The unit at the index of each cell stands for its enrolled devices. */
    private final List<Unit> units = new ArrayList<>();

    private final Map<VendorGroup, Unit> unitsByGroup = new HashMap<>();
    private final Map<String, Unit> unitsBySubstation = new HashMap<>();
    private final Map<Integer, Unit> unitsByBucket = new HashMap<>();

    /** Two homes with one hash only share a cell. */
    private final Long2IntOpenHashMap unitIndexByHomeHash = new Long2IntOpenHashMap();

    CellPlacement(DeviceDirectory directory, List<String> cells) {
        this.directory = directory;
        this.cells = cells;
        unitIndexByHomeHash.defaultReturnValue(-1);
        for (String cell : cells) {
            createUnit(Kind.ENROLLED, null).deviceCount = directory.countDevices(cell);
        }
        hasEnrolledDevices = units.stream().anyMatch(unit -> unit.deviceCount > 0);
    }

    /** Notes the new home and group of a device that stays in {@code cell}. */
    void addUpdatedDevice(DeviceRecord device, String cell) {
        Unit unit = units.get(cells.indexOf(cell));
        if (!device.getVendorGroup().isEmpty()) {
            findGroupUnit(device, unit);
        }
        offerHomeUnit(device, findHomeUnit(device), unit);
    }

    /** Adds a device that needs a cell. */
    void addDevice(DeviceRecord device) {
        Unit homeUnit = findHomeUnit(device);
        Unit unit = homeUnit == null ? findSubstationUnit(device) : homeUnit;
        if (!device.getVendorGroup().isEmpty()) {
            unit = findGroupUnit(device, unit);
        }
        unit.deviceCount++;
        offerHomeUnit(device, homeUnit, unit);
    }

    long getHeapBytes() {
        return (long) BYTES_PER_HOME * unitIndexByHomeHash.size();
    }

    /** Call it once, after the last device is added. */
    void assignCells() {
        // A parent precedes its child.
        for (Unit unit : units) {
            if (unit.parent != null) {
                unit.parent = unit.parent.findRoot();
                unit.parent.deviceCount += unit.deviceCount;
            }
        }
        List<Unit> cellUnits = units.subList(0, cells.size());
        Comparator<Unit> bySize = Comparator.comparingLong(unit -> unit.deviceCount);
        for (Unit unit : units.stream()
                .filter(unit -> unit.parent == null && unit.kind != Kind.ENROLLED)
                .sorted(bySize.reversed())
                .toList()) {
            Unit emptiest = Collections.min(cellUnits, bySize);
            emptiest.deviceCount += unit.deviceCount;
            unit.parent = emptiest;
        }
    }

    /** Returns the cell of an added device, after {@link #assignCells}. Several threads may call it at once. */
    String findCell(DeviceRecord device) {
        Unit unit;
        if (!device.getVendorGroup().isEmpty()) {
            unit = unitsByGroup.get(getGroup(device));
        } else if (!device.getHomeId().isEmpty()) {
            unit = units.get(unitIndexByHomeHash.get(computeHash(device.getHomeId())));
        } else {
            unit = findSubstationUnit(device);
        }
        return cells.get(requireNonNull(unit).findRoot().index);
    }

    private @Nullable Unit findHomeUnit(DeviceRecord device) {
        if (device.getHomeId().isEmpty()) {
            return null;
        }
        long hash = computeHash(device.getHomeId());
        int unitIndex = unitIndexByHomeHash.get(hash);
        if (unitIndex >= 0) {
            return units.get(unitIndex);
        }
        Unit enrolled = findEnrolledUnit(() -> directory.findHomeDevices(List.of(device.getHomeId())));
        if (enrolled != null) {
            unitIndexByHomeHash.put(hash, enrolled.index);
        }
        return enrolled;
    }

    /** Makes {@code unit} that of the device's home, unless {@code homeUnit} has precedence. */
    private void offerHomeUnit(DeviceRecord device, @Nullable Unit homeUnit, Unit unit) {
        if (!device.getHomeId().isEmpty() && (homeUnit == null || unit.kind.compareTo(homeUnit.kind) < 0)) {
            unitIndexByHomeHash.put(computeHash(device.getHomeId()), unit.index);
        }
    }

    /** A new group follows its first member with an enrolled home, or else its first member. */
    private Unit findGroupUnit(DeviceRecord device, Unit memberUnit) {
        Unit unit = unitsByGroup.computeIfAbsent(
                getGroup(device),
                group -> createUnit(
                        Kind.VENDOR_GROUP,
                        requireNonNullElse(
                                findEnrolledUnit(
                                        () -> directory.getVendorGroups().findMembers(group)),
                                memberUnit)));
        if (memberUnit.kind == Kind.ENROLLED && requireNonNull(unit.parent).kind != Kind.ENROLLED) {
            unit.parent = memberUnit;
        }
        return unit;
    }

    private Unit findSubstationUnit(DeviceRecord device) {
        if (device.getSubstation().isEmpty()) {
            long hash = computeHash(device.getHomeId().isEmpty() ? device.getDeviceId() : device.getHomeId());
            return unitsByBucket.computeIfAbsent(Math.floorMod(hash, BUCKET_COUNT), _ -> createUnit(Kind.BUCKET, null));
        }
        return unitsBySubstation.computeIfAbsent(
                device.getSubstation(),
                substation -> createUnit(
                        Kind.SUBSTATION,
                        findEnrolledUnit(
                                () -> directory.findLabelledDevices(DeviceField.SUBSTATION, List.of(substation)))));
    }

    /** Returns the unit of the cell that has most of the devices, or null if the region has none of them. */
    private @Nullable Unit findEnrolledUnit(Supplier<RoaringBitmap> findDevices) {
        if (!hasEnrolledDevices) {
            return null;
        }
        var deviceCounts = new int[cells.size()];
        findDevices.get().stream()
                .filter(index -> index < directory.getDeviceCount())
                .map(index -> cells.indexOf(directory.getFinalRegion(index)))
                .filter(cellIndex -> cellIndex >= 0)
                .limit(MAX_SAMPLE_COUNT)
                .forEach(cellIndex -> deviceCounts[cellIndex]++);
        int maxCount = Ints.max(deviceCounts);
        return maxCount == 0 ? null : units.get(Ints.indexOf(deviceCounts, maxCount));
    }

    private Unit createUnit(Kind kind, @Nullable Unit parent) {
        units.add(new Unit(units.size(), kind, parent));
        return units.getLast();
    }

    private static VendorGroup getGroup(DeviceRecord device) {
        return VendorGroups.createGroup(device.getConnector(), device.getVendorGroup());
    }

    private static long computeHash(String id) {
        return Hashing.farmHashFingerprint64().hashBytes(id.getBytes(UTF_8)).asLong();
    }
}
