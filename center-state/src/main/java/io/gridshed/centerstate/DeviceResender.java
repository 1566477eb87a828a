package io.gridshed.centerstate;

import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RestoreDepartures;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Gives a rebuilt cell the devices that its region owns or has owned. */
record DeviceResender(
        DeviceDirectory directory,
        CellTable cells,
        Outbox outbox,
        DeviceTransfers transfers,
        FormerCells formerRegions) {
    /** Call it before the cell serves devices, or it would redirect one that still holds a command of the lost cell. */
    void sendAllDevices(String region, long nowMillis) {
        RoaringBitmap owned = directory.findOwnedDevices(region);
        RoaringBitmap departed = RoaringBitmap.andNot(formerRegions.getDepartedDevices(region), owned);
        // The cell answers a pending release before it has the device.
        departed.stream()
                .filter(index -> directory.getRegion(index).equals(region))
                .forEach(index -> transfers.closePeriodWithoutSource(index, nowMillis));
        RoaringBitmap listed = directory.getOwnershipTable().findListedDevices(region);
        outbox.addEnrollment(region, "", owned);
        sendDepartures(region, RoaringBitmap.and(departed, listed));
        sendOwnershipLists(region, listed);
    }

    /** Replaces the cell's copies of the lists of {@code devices}, none of which may have an open period and a pending release there. */
    void sendOwnershipLists(String region, RoaringBitmap devices) {
        for (List<Integer> chunk : Iterables.partition(devices, Outbox.MAX_DEVICE_COUNT)) {
            OwnershipLists.Builder lists = OwnershipLists.newBuilder();
            for (int index : chunk) {
                lists.addDeviceIds(directory.getDeviceId(index))
                        .addLists(directory
                                .getOwnershipPeriods(index)
                                .toCellCopy(region)
                                .list());
            }
            outbox.addChange(region, "", RegistryChange.newBuilder().setPutOwnershipLists(lists));
        }
    }

    private void sendDepartures(String region, RoaringBitmap devices) {
        // A device that no region owns gets a higher epoch with its next adoption.
        long unownedEpoch = devices.isEmpty() ? 0 : cells.drawEpoch();
        for (List<Integer> chunk : Iterables.partition(devices, Outbox.MAX_DEVICE_COUNT)) {
            RestoreDepartures.Builder departures = RestoreDepartures.newBuilder();
            for (int index : chunk) {
                departures
                        .addDeparturesBuilder()
                        .setDevice(directory.getRecord(index))
                        .setDestinationRegion(directory.getRedirectRegion(index, region))
                        .setReleaseEpoch(directory
                                .getOwnershipPeriods(index)
                                .findSuccessor(region)
                                .map(successor -> Math.max(0, successor.getEpoch() - 1))
                                .orElse(unownedEpoch));
            }
            outbox.addChange(region, "", RegistryChange.newBuilder().setRestoreDepartures(departures));
        }
    }
}
