package io.gridshed.centerstate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.VendorGroupLists;
import io.gridshed.proto.center.VendorGroupRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.registry.format.Bitmaps;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The members of fixed groups as their vendors list them, by connector and group, from version 7 on. A group with a row is suspended
 * unless its list equals its enrolled members. The cells learn that from {@code has_ambiguous_group} in the members' records, which
 * follow moves and rebuilds. A group without a row has the members that device imports give it.
 */
public final class VendorGroupTable {
    private static final Comparator<VendorGroup> GROUP_ORDER =
            Comparator.comparing(VendorGroup::getConnector).thenComparing(VendorGroup::getName);

    private final DeviceDirectory directory;
    private final Outbox outbox;
    private final FormerCells formerCells;

    private final NavigableMap<VendorGroup, VendorGroupRecord> recordsByGroup = new TreeMap<>(GROUP_ORDER);

    /**
     * How a list differs from the registry.
     *
     * @param foreignIds listed, but not enrolled in the group
     * @param unlistedIds enrolled in the group, but not listed
     */
    public record Comparison(VendorGroup group, boolean hasList, List<String> foreignIds, List<String> unlistedIds) {
        public boolean isSuspended() {
            return !hasList || !foreignIds.isEmpty() || !unlistedIds.isEmpty();
        }
    }

    VendorGroupTable(DeviceDirectory directory, Outbox outbox, FormerCells formerCells) {
        this.directory = directory;
        this.outbox = outbox;
        this.formerCells = formerCells;
    }

    /** Returns a lazy stream of the rows after {@code previous}, in order. */
    public Stream<Comparison> streamComparisons(VendorGroup previous) {
        return recordsByGroup.tailMap(previous, false).values().stream().map(this::compareRecord);
    }

    public Comparison compareList(VendorGroupLists.Members list) {
        return compareRecord(createRecord(list));
    }

    /** Stores the lists. A device that is not on a list no longer counts as a former member of that group. */
    Decision importLists(String requestId, VendorGroupLists lists) {
        VendorGroups groups = directory.getVendorGroups();
        Map<Integer, DeviceRecord> changes = new LinkedHashMap<>();
        var departed = new RoaringBitmap();
        for (VendorGroupLists.Members list : lists.getGroupsList()) {
            VendorGroup group = list.getGroup();
            recordsByGroup.put(group, createRecord(list));
            RoaringBitmap members = groups.findMembers(group);
            // Every member is sent, so that a repeated import waits for the same cells.
            members.forEach((int index) -> changes.putIfAbsent(index, directory.getRecord(index)));
            for (int index : RoaringBitmap.andNot(
                    groups.findRecipients(group),
                    RoaringBitmap.or(members, directory.findDevices(list.getDeviceIdsList())))) {
                DeviceRecord device = changes.computeIfAbsent(index, directory::getRecord);
                changes.put(
                        index,
                        device.toBuilder()
                                .clearFormerGroups()
                                .addAllFormerGroups(
                                        Iterables.filter(device.getFormerGroupsList(), other -> !other.equals(group)))
                                .build());
                departed.add(index);
            }
            addSuspensionChanges(group, changes);
        }
        Set<String> cells = applyChanges(requestId, changes, new RoaringBitmap());
        formerCells.updateReleasingAndFormerRegions(requestId, departed);
        return Decisions.acceptForRegions(Sets.union(cells, outbox.findPendingRegions(requestId)));
    }

    /**
     * Suspends or resumes the groups that {@code devices} are in, or were in before their change.
     *
     * @param unsentDevices the devices whose records the caller sends afterwards
     */
    void updateSuspensions(
            String requestId,
            RoaringBitmap devices,
            Collection<DeviceRecord> earlierRecords,
            RoaringBitmap unsentDevices) {
        if (recordsByGroup.isEmpty()) {
            return;
        }
        Map<Integer, DeviceRecord> changes = new LinkedHashMap<>();
        Stream.concat(
                        directory.getVendorGroups().groupRecipients(devices).keySet().stream(),
                        earlierRecords.stream()
                                .map(device ->
                                        VendorGroups.createGroup(device.getConnector(), device.getVendorGroup())))
                .filter(recordsByGroup::containsKey)
                .distinct()
                .forEach(group -> addSuspensionChanges(group, changes));
        applyChanges(requestId, changes, unsentDevices);
    }

    /** Version 6 knows only that a device may be in any connector's group of its group's name. So each of those is suspended. */
    void convertVersion6() {
        VendorGroups groups = directory.getVendorGroups();
        RoaringBitmap devices = groups.findDevicesWithSameGroupName(
                groups.filterSuspendedDevices(RoaringBitmap.bitmapOfRange(0, directory.getDeviceCount())));
        devices.forEach((int index) -> recordsByGroup.computeIfAbsent(
                groups.getGroup(index),
                group -> VendorGroupRecord.newBuilder().setGroup(group).build()));
        updateSuspensions("", devices, List.of(), new RoaringBitmap());
    }

    List<VendorGroupRecord> listRecords() {
        return List.copyOf(recordsByGroup.values());
    }

    void putRecord(VendorGroupRecord record) {
        recordsByGroup.put(record.getGroup(), record);
    }

    private VendorGroupRecord createRecord(VendorGroupLists.Members list) {
        return VendorGroupRecord.newBuilder()
                .setGroup(list.getGroup())
                .setHasList(true)
                .setDevices(Bitmaps.encodeBitmap(directory.findDevices(list.getDeviceIdsList())))
                .addAllUnknownDeviceIds(Iterables.filter(
                        list.getDeviceIdsList(), id -> directory.findDeviceIndex(id) == DeviceIdTable.NOT_FOUND))
                .build();
    }

    private Comparison compareRecord(VendorGroupRecord record) {
        if (!record.getHasList()) {
            return new Comparison(record.getGroup(), false, List.of(), List.of());
        }
        RoaringBitmap members = directory.getVendorGroups().findMembers(record.getGroup());
        RoaringBitmap listed = RoaringBitmap.or(
                Bitmaps.decodeBitmap(record.getDevices()), directory.findDevices(record.getUnknownDeviceIdsList()));
        return new Comparison(
                record.getGroup(),
                true,
                Stream.concat(
                                RoaringBitmap.andNot(listed, members).stream().mapToObj(directory::getDeviceId),
                                record.getUnknownDeviceIdsList().stream()
                                        .filter(id -> directory.findDeviceIndex(id) == DeviceIdTable.NOT_FOUND))
                        .toList(),
                RoaringBitmap.andNot(members, listed).stream()
                        .mapToObj(directory::getDeviceId)
                        .toList());
    }

    private void addSuspensionChanges(VendorGroup group, Map<Integer, DeviceRecord> changes) {
        VendorGroups groups = directory.getVendorGroups();
        boolean isSuspended =
                compareRecord(requireNonNull(recordsByGroup.get(group))).isSuspended();
        RoaringBitmap members = groups.findMembers(group);
        RoaringBitmap suspended = groups.filterSuspendedDevices(members);
        for (int index : isSuspended ? RoaringBitmap.andNot(members, suspended) : suspended) {
            changes.put(
                    index,
                    changes.computeIfAbsent(index, directory::getRecord).toBuilder()
                            .setHasAmbiguousGroup(isSuspended)
                            .build());
        }
    }

    /** Returns the cells that get a record. A device that is being moved gets its record with its adoption. */
    private Set<String> applyChanges(
            String requestId, Map<Integer, DeviceRecord> changes, RoaringBitmap unsentDevices) {
        Map<Integer, DeviceRecord> earlierRecords = new LinkedHashMap<>();
        Map<String, RoaringBitmap> devicesByCell = new TreeMap<>();
        changes.forEach((index, device) -> {
            earlierRecords.put(index, directory.getRecord(index));
            directory.updateAttributes(index, device);
            if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED
                    && !unsentDevices.contains(index)) {
                devicesByCell
                        .computeIfAbsent(directory.getRegion(index), _ -> new RoaringBitmap())
                        .add(index);
            }
        });
        if (!earlierRecords.isEmpty()) {
            outbox.preserveRecords(earlierRecords);
        }
        devicesByCell.forEach((cell, devices) -> outbox.addEnrollment(cell, requestId, devices));
        return devicesByCell.keySet();
    }
}
