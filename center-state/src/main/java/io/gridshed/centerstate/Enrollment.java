package io.gridshed.centerstate;

import static io.gridshed.protocol.credential.DeviceKeyDeriver.MAX_REGION_COUNT;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.registry.device.RecordColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Enrolls and updates devices. */
final class Enrollment {
    /** The fields whose unit or meaning depends on the device's type. */
    private static final ImmutableSet<Integer> LIMIT_FIELD_NUMBERS = ImmutableSet.of(
            DeviceRecord.COMFORT_MINIMUM_TENTHS_FIELD_NUMBER,
            DeviceRecord.COMFORT_MAXIMUM_TENTHS_FIELD_NUMBER,
            DeviceRecord.METER_EXPORT_LIMIT_WATTS_FIELD_NUMBER,
            DeviceRecord.METER_IMPORT_LIMIT_WATTS_FIELD_NUMBER);

    private final DeviceDirectory directory;

    private final HomeHistory homeHistory;
    private final Outbox outbox;
    private final RestrictionCoverage coverage;
    private final DeviceTransfers transfers;
    private final FormerCells formerRegions;
    private final VendorGroupTable vendorGroups;

    Enrollment(
            DeviceDirectory directory,
            HomeHistory homeHistory,
            Outbox outbox,
            RestrictionCoverage coverage,
            DeviceTransfers transfers,
            FormerCells formerRegions,
            VendorGroupTable vendorGroups) {
        this.vendorGroups = vendorGroups;
        this.directory = directory;
        this.homeHistory = homeHistory;
        this.outbox = outbox;
        this.coverage = coverage;
        this.transfers = transfers;
        this.formerRegions = formerRegions;
    }

    /** Skips the rows that a change since the check of the file has made invalid, and then returns a refusal that names them. */
    Decision importDevices(DeviceBatch batch, long nowMillis) {
        String region = batch.getRegion();
        var enrolled = new RoaringBitmap();
        Map<String, RoaringBitmap> enrolledByCell = new TreeMap<>(Map.of(region, enrolled));
        List<String> returning = new ArrayList<>();
        var outdatedInFormerRegions = new RoaringBitmap();
        List<String> skippedIds = new ArrayList<>();
        Map<Integer, DeviceRecord> earlierRecords = new HashMap<>();
        Map<String, List<VendorGroup>> groupsByName = new HashMap<>();
        for (DeviceRecord device : addNewDevices(batch, enrolled)) {
            int index = directory.findDeviceIndex(device.getDeviceId());
            String finalRegion = directory.getFinalRegion(index);
            // A concurrent import may have placed the device elsewhere in the region.
            String cell = batch.getSiblingCellsList().contains(finalRegion) ? finalRegion : region;
            DeviceRecord earlier = directory.getRecord(index);
            DeviceRecord merged = formerRegions.deriveFormerGroups(
                    earlier, retainFields(device, earlier, batch.getRetainedFieldsList()), groupsByName);
            if ((!finalRegion.isEmpty() && !finalRegion.equals(cell))
                    || hasEmptyComfortRange(merged)
                    || retainsLimitOfOtherType(earlier, merged, batch)) {
                skippedIds.add(device.getDeviceId());
                continue;
            }
            boolean isRemovalReplaced = finalRegion.isEmpty() && !directory.isRemoved(index);
            if (isRemovalReplaced
                    || formerRegions.changesVendorGroup(earlier, merged)
                    || !MeterRange.fromRecord(earlier).equals(MeterRange.fromRecord(merged))) {
                outdatedInFormerRegions.add(index);
            }
            earlierRecords.put(index, earlier);
            homeHistory.recordHome(index, merged.getHomeId(), nowMillis);
            directory.updateAttributes(index, merged);
            if (finalRegion.isEmpty()
                    && directory.getKeyGeneration(index) / MAX_REGION_COUNT
                            < batch.getMinKeyGeneration() / MAX_REGION_COUNT) {
                // A rotation of the secret does not ask for a new key for a removed device.
                directory.incrementKeyGeneration(index, batch.getMinKeyGeneration());
            }
            switch (directory.getOwnership(index)) {
                case DEVICE_OWNERSHIP_RELEASING ->
                    directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_RELEASING, cell);
                case DEVICE_OWNERSHIP_REMOVED -> returning.add(device.getDeviceId());
                default ->
                    enrolledByCell
                            .computeIfAbsent(cell, _ -> new RoaringBitmap())
                            .add(index);
            }
        }
        preserveEarlierRecords(earlierRecords);
        RoaringBitmap unsent = RoaringBitmap.or(enrolledByCell.values().iterator());
        RoaringBitmap imported = unsent.clone();
        earlierRecords.keySet().forEach(imported::add);
        vendorGroups.updateSuspensions(batch.getRequestId(), imported, earlierRecords.values(), unsent);
        enrolledByCell.forEach((cell, devices) -> {
            formerRegions.shareVendorGroups(batch.getRequestId(), devices);
            outbox.addEnrollment(cell, batch.getRequestId(), devices);
        });
        transfers.enrollRemovedDevices(region, batch.getRequestId(), returning);
        formerRegions.updateReleasingAndFormerRegions(batch.getRequestId(), outdatedInFormerRegions);
        return skippedIds.isEmpty()
                ? Decision.getDefaultInstance()
                : Decisions.refuseAsConflict(
                        "During the import, another request gave these devices another region or a conflicting limit: "
                                + Decisions.listIds(skippedIds));
    }

    /**
     * Version 5 has no former groups, so a device may have left any connector's group of its group's name. Each such device gets
     * {@code has_ambiguous_group}. An exempt one also gets those groups as former groups, which protect it in every region.
     *
     * @param filterExempt returns those of its argument's devices that an exemption covers
     */
    void convertVersion5(UnaryOperator<RoaringBitmap> filterExempt) {
        RoaringBitmap ambiguous = directory.markAmbiguousGroups();
        var groups = directory.getVendorGroups().groupRecipients(ambiguous);
        ListMultimap<String, VendorGroup> groupsByName = Multimaps.index(groups.keySet(), VendorGroup::getName);
        groups.forEach((group, members) -> {
            List<VendorGroup> others = groupsByName.get(group.getName()).stream()
                    .filter(other -> !other.equals(group))
                    .toList();
            for (int index : filterExempt.apply(members)) {
                directory.updateAttributes(
                        index,
                        directory.getRecord(index).toBuilder()
                                .addAllFormerGroups(others)
                                .build());
            }
        });
        Map<String, RoaringBitmap> changedByRegion = new TreeMap<>();
        for (int index : ambiguous) {
            if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED) {
                changedByRegion
                        .computeIfAbsent(directory.getRegion(index), _ -> new RoaringBitmap())
                        .add(index);
            }
        }
        changedByRegion.forEach((region, devices) -> outbox.addEnrollment(region, "", devices));
    }

    private static DeviceRecord retainFields(DeviceRecord imported, DeviceRecord enrolled, List<Integer> fieldNumbers) {
        DeviceRecord.Builder merged = imported.toBuilder();
        for (int fieldNumber : fieldNumbers) {
            var field = DeviceRecord.getDescriptor().findFieldByNumber(fieldNumber);
            merged.setField(field, enrolled.getField(field));
        }
        return merged.build();
    }

    private static boolean retainsLimitOfOtherType(DeviceRecord earlier, DeviceRecord merged, DeviceBatch batch) {
        return earlier.getDeviceType() != merged.getDeviceType()
                && batch.getRetainedFieldsList().stream()
                        .filter(LIMIT_FIELD_NUMBERS::contains)
                        .map(DeviceRecord.getDescriptor()::findFieldByNumber)
                        .anyMatch(merged::hasField);
    }

    private static boolean hasEmptyComfortRange(DeviceRecord device) {
        return device.getComfortMaximumTenths() != 0
                && device.getComfortMaximumTenths() <= device.getComfortMinimumTenths();
    }

    /** Adds the new devices of {@code batch} to the directory and to {@code enrolled}, and returns the other records. */
    private List<DeviceRecord> addNewDevices(DeviceBatch batch, RoaringBitmap enrolled) {
        int firstIndex = directory.getDeviceCount();
        List<DeviceRecord> knownDevices = new ArrayList<>();
        for (RecordColumns devices : Iterables.concat(
                List.of(RecordColumns.copyOf(batch.getDevicesList())), directory.decodeDevices(batch))) {
            knownDevices.addAll(directory.addNewDevices(devices, batch.getRegion(), batch.getMinKeyGeneration()));
        }
        for (int index = firstIndex; index < directory.getDeviceCount(); index++) {
            coverage.coverNewDevice(index);
        }
        enrolled.add((long) firstIndex, (long) directory.getDeviceCount());
        return knownDevices;
    }

    /** A change of a record alters neither the restrictions that cover the device, nor an item committed before it. */
    void preserveEarlierRecords(Map<Integer, DeviceRecord> earlierRecords) {
        if (!earlierRecords.isEmpty()) {
            coverage.retainHomeCoverage(earlierRecords);
            outbox.preserveRecords(earlierRecords);
        }
    }
}
