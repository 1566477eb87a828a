package io.gridshed.core.center;

import com.google.common.collect.Lists;
import io.gridshed.core.center.proto.DeviceOwnership;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.OwnershipPeriods;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.TransferRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Writes what {@link CenterRecovery} has found out about devices. */
record DeviceRecovery(
        DeviceDirectory directory,
        Outbox outbox,
        Enrollment enrollment,
        DeviceTransfers transfers,
        FormerRegions formerRegions,
        DeviceResender resender,
        long nowMillis) {
    /** Records that {@code region} knows the devices without owning them, and tells it their present regions and keys. */
    void recoverDepartures(String region, List<String> deviceIds) {
        formerRegions.getDepartedDevices(region).or(directory.findDevices(deviceIds));
        formerRegions.sendAllRedirects(region, "");
    }

    /** Completes the rotations that only a former region has received, because a cell never accepts an older key again. */
    void recoverKeyGenerations(Map<String, Integer> generationsByDeviceId) {
        Map<String, RoaringBitmap> rotatedByOwner = new TreeMap<>();
        generationsByDeviceId.forEach((deviceId, generation) -> {
            int index = directory.findDeviceIndex(deviceId);
            if (Integer.compareUnsigned(generation, directory.getKeyGeneration(index)) > 0) {
                directory.incrementKeyGeneration(index, generation);
                if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED) {
                    rotatedByOwner
                            .computeIfAbsent(directory.getRegion(index), _ -> new RoaringBitmap())
                            .add(index);
                }
            }
        });
        rotatedByOwner.forEach((region, devices) -> outbox.addEnrollment(region, "", devices));
    }

    /** Records that {@code region} holds {@code device}, which a cell has reported. Returns its directory index. */
    int recoverDevice(DeviceRecord device, String region) {
        int index = directory.findDeviceIndex(device.getDeviceId());
        if (index == DeviceIdTable.NOT_FOUND) {
            return enrollment.addDevice(device, region);
        }
        DeviceRecord earlier = directory.getRecord(index);
        if (!earlier.equals(device)) {
            directory.updateAttributes(index, device);
            enrollment.preserveEarlierRecords(Map.of(index, earlier));
        }
        directory.setOwner(index, region);
        transfers.deleteRemovedDevice(device.getDeviceId());
        return index;
    }

    /** Takes the second step for devices that {@code source} has released. An empty destination is a removal. */
    void recoverRelease(String source, String destination, List<TransferRecord> records) {
        List<TransferRecord> reduced = new ArrayList<>();
        for (TransferRecord record : records) {
            int index = recoverDevice(record.getDevice(), source);
            formerRegions.getDepartedDevices(source).add(index);
            transfers.closePeriodWithoutSource(index, nowMillis);
            reduced.add(record.toBuilder()
                    .setSourceRegion(source.equals(destination) ? "" : source)
                    .clearRestrictions()
                    .setDevice(DeviceRecord.newBuilder()
                            .setDeviceId(record.getDevice().getDeviceId()))
                    .build());
            if (destination.isEmpty()) {
                directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_REMOVED, "");
                transfers.putRemovedDevice(reduced.getLast());
            }
        }
        if (!destination.isEmpty()) {
            Lists.partition(reduced, Outbox.MAX_DEVICE_COUNT)
                    .forEach(chunk -> transfers.sendAdoption(destination, "", chunk));
        }
    }

    /** Takes a cell's copy of a device's periods if it is longer than the center's. */
    void recoverPeriods(int index, OwnershipPeriods periods) {
        OwnershipPeriods known = directory.getOwnershipPeriods(index);
        int addedCount = periods.list().getPeriodsCount() - known.list().getPeriodsCount();
        if (addedCount > 0 || (addedCount == 0 && periods.isClosed() && !known.isClosed())) {
            directory.getOwnershipTable().putCopy(index, periods);
        }
    }

    void sendOwnershipLists(String region) {
        resender.sendOwnershipLists(
                region,
                Bitmaps.filterBitmap(
                        directory.getOwnershipTable().findListedDevices(region),
                        index -> directory.getOwnership(index) != DeviceOwnership.DEVICE_OWNERSHIP_RELEASING
                                || !directory.getRegion(index).equals(region)));
    }
}
