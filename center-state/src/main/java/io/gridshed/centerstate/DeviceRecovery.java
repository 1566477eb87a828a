package io.gridshed.centerstate;

import com.google.common.collect.Lists;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.device.RecordColumns;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Adds the devices of lost imports to a restored center. A rebuild numbers a device's release only if the center names the device, and a
 * cell skips the enrollment of a device that it has released.
 */
record DeviceRecovery(
        DeviceDirectory directory,
        RestrictionCoverage coverage,
        DeviceTransfers transfers,
        FormerCells formerRegions,
        VendorGroupTable vendorGroups) {
    /** Each cell's list is a prefix of the lost center's, so the longest is the newest. */
    private static final Comparator<CellDevice> OLDEST_FIRST = Comparator.comparingInt(
                    (CellDevice device) -> device.getPeriods().list().getPeriodsCount())
            .thenComparing(CellDevice::isOwned);

    private record CellDevice(String region, DeviceRegistry registry, int deviceIndex) {
        DeviceRecord getRecord() {
            return registry.getDeviceRecord(deviceIndex);
        }

        OwnershipPeriods getPeriods() {
            return registry.getOwnershipPeriods(deviceIndex);
        }

        boolean isOwned() {
            return registry.isOwned(deviceIndex) && !getPeriods().isClosed();
        }
    }

    /**
     * Enrolls each unknown device in its last known region, or records it as removed if that region has released it.
     *
     * @param cells by region. Every one must be rebuilt afterwards, which sends it the devices.
     */
    void recoverDevices(Map<String, CellStateMachine> cells, long nowMillis) {
        int firstIndex = directory.getDeviceCount();
        findUnknownDevices(cells).forEach((region, devices) -> {
            for (List<CellDevice> chunk : Lists.partition(devices, Outbox.MAX_DEVICE_COUNT)) {
                List<DeviceRecord> records =
                        chunk.stream().map(CellDevice::getRecord).toList();
                directory.addNewDevices(RecordColumns.copyOf(records), region, /* minKeyGeneration= */ 0);
            }
            devices.forEach(device -> recoverOwnership(device, nowMillis));
        });
        RoaringBitmap recovered = RoaringBitmap.bitmapOfRange(firstIndex, directory.getDeviceCount());
        vendorGroups.updateSuspensions("", recovered, List.of(), recovered);
        formerRegions.shareVendorGroups("", recovered);
    }

    /** Returns the newest copy of each device that the directory lacks, by region. */
    private Map<String, List<CellDevice>> findUnknownDevices(Map<String, CellStateMachine> cells) {
        Map<String, CellDevice> devicesById = new LinkedHashMap<>();
        new TreeMap<>(cells).forEach((region, cell) -> {
            DeviceRegistry registry = cell.getRegistry();
            for (int deviceIndex = 0; deviceIndex < registry.getDeviceCount(); deviceIndex++) {
                String deviceId = registry.getDeviceId(deviceIndex);
                // The period of a device that the cell has never owned ends at 0.
                if (directory.findDeviceIndex(deviceId) == DeviceIdTable.NOT_FOUND
                        && registry.getOwnershipPeriods(deviceIndex).getEndMillis() > 0) {
                    devicesById.merge(
                            deviceId,
                            new CellDevice(region, registry, deviceIndex),
                            BinaryOperator.maxBy(OLDEST_FIRST));
                }
            }
        });
        return devicesById.values().stream()
                .collect(Collectors.groupingBy(CellDevice::region, TreeMap::new, Collectors.toList()));
    }

    private void recoverOwnership(CellDevice device, long nowMillis) {
        String deviceId = device.registry().getDeviceId(device.deviceIndex());
        int index = directory.findDeviceIndex(deviceId);
        coverage.coverNewDevice(index);
        if (device.isOwned() && device.getPeriods().equals(OwnershipPeriods.ALWAYS_LOCAL)) {
            return;
        }
        OwnershipPeriods periods = device.getPeriods().withLocalName(device.region());
        directory.getOwnershipTable().putCopy(index, periods);
        periods.listRegions()
                .forEach(region -> formerRegions.getDepartedDevices(region).add(index));
        if (!device.isOwned()) {
            transfers.closePeriodWithoutSource(index, nowMillis);
            directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_REMOVED, "");
            transfers.putRemovedDevice(TransferRecord.newBuilder()
                    .setDevice(DeviceRecord.newBuilder().setDeviceId(deviceId))
                    .setSourceRegion(device.region())
                    .build());
        }
    }
}
