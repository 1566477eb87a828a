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
import io.gridshed.registry.device.RecordColumns;
import io.gridshed.registry.device.VendorGroups;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** A slot of {@link #homeIndexByHash} at its lowest load, and an element of {@link #homeUnits}. */
    private static final int BYTES_PER_HOME = 36;

    private static final int NO_HOME = -1;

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
    private final Long2IntOpenHashMap homeIndexByHash = new Long2IntOpenHashMap();

    private final List<@Nullable Unit> homeUnits = new ArrayList<>();

    /** For each added device, the index of its unit or, if it follows its home, the complement of that home's index. */
    private final IntArrayList deviceLinks = new IntArrayList();

    CellPlacement(DeviceDirectory directory, List<String> cells) {
        this.directory = directory;
        this.cells = cells;
        homeIndexByHash.defaultReturnValue(NO_HOME);
        for (String cell : cells) {
            createUnit(Kind.ENROLLED, null).deviceCount = directory.countDevices(cell);
        }
        hasEnrolledDevices = units.stream().anyMatch(unit -> unit.deviceCount > 0);
    }

    /** Notes the new home and group of a device that stays in {@code cell}. */
    void addUpdatedDevice(DeviceRecord device, String cell) {
        Unit unit = units.get(cells.indexOf(cell));
        if (!device.getVendorGroup().isEmpty()) {
            findGroupUnit(VendorGroups.createGroup(device.getConnector(), device.getVendorGroup()), unit);
        }
        offerHomeUnit(addHome(device.getHomeId()), unit);
    }

    /** Adds devices that need a cell. They are numbered from 0, in the order of their addition. */
    void addDevices(RecordColumns devices) {
        for (int position = 0; position < devices.size(); position++) {
            int homeIndex = addHome(devices.getHomeId(position));
            Unit homeUnit = homeIndex == NO_HOME ? null : homeUnits.get(homeIndex);
            Unit unit = homeUnit == null ? findSubstationUnit(devices, position) : homeUnit;
            VendorGroup group = devices.findVendorGroup(position);
            if (group != null) {
                unit = findGroupUnit(group, unit);
            }
            unit.deviceCount++;
            offerHomeUnit(homeIndex, unit);
            deviceLinks.add(group == null && homeIndex != NO_HOME ? ~homeIndex : unit.index);
        }
    }

    long getHeapBytes() {
        return (long) BYTES_PER_HOME * homeUnits.size() + (long) Integer.BYTES * deviceLinks.size();
    }

    /**
     * Call it once, after the last device is added.
     *
     * @param closedCells empty cells that stay empty, but not all cells
     */
    void assignCells(Set<String> closedCells) {
        homeIndexByHash.clear();
        homeIndexByHash.trim();
        // A parent precedes its child.
        for (Unit unit : units) {
            if (unit.parent != null) {
                unit.parent = unit.parent.findRoot();
                unit.parent.deviceCount += unit.deviceCount;
            }
        }
        List<Unit> cellUnits = units.subList(0, cells.size()).stream()
                .filter(unit -> !closedCells.contains(cells.get(unit.index)))
                .toList();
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

    /** Returns the position in {@code cells} of an added device's cell, after {@link #assignCells}. */
    int findCellIndex(int deviceNumber) {
        int link = deviceLinks.getInt(deviceNumber);
        return requireNonNull(link < 0 ? homeUnits.get(~link) : units.get(link)).findRoot().index;
    }

    /** Returns the index of the home, or {@link #NO_HOME} for the empty identifier. */
    private int addHome(String homeId) {
        if (homeId.isEmpty()) {
            return NO_HOME;
        }
        int earlierIndex = homeIndexByHash.putIfAbsent(computeHash(homeId), homeUnits.size());
        if (earlierIndex != NO_HOME) {
            return earlierIndex;
        }
        homeUnits.add(findEnrolledUnit(() -> directory.findHomeDevices(List.of(homeId))));
        return homeUnits.size() - 1;
    }

    /** Makes {@code unit} that of the home, unless its present one has precedence. */
    private void offerHomeUnit(int homeIndex, Unit unit) {
        if (homeIndex != NO_HOME) {
            Unit present = homeUnits.get(homeIndex);
            if (present == null || unit.kind.compareTo(present.kind) < 0) {
                homeUnits.set(homeIndex, unit);
            }
        }
    }

    /** A new group follows its first member with an enrolled home, or else its first member. */
    private Unit findGroupUnit(VendorGroup group, Unit memberUnit) {
        Unit unit = unitsByGroup.computeIfAbsent(
                group,
                _ -> createUnit(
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

    private Unit findSubstationUnit(RecordColumns devices, int position) {
        if (devices.getSubstation(position).isEmpty()) {
            String homeId = devices.getHomeId(position);
            long hash = computeHash(homeId.isEmpty() ? devices.getDeviceId(position) : homeId);
            return unitsByBucket.computeIfAbsent(Math.floorMod(hash, BUCKET_COUNT), _ -> createUnit(Kind.BUCKET, null));
        }
        return unitsBySubstation.computeIfAbsent(
                devices.getSubstation(position),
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

    private static long computeHash(String id) {
        return Hashing.farmHashFingerprint64().hashBytes(id.getBytes(UTF_8)).asLong();
    }
}
