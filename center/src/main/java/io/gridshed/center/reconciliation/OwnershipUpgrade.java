package io.gridshed.center.reconciliation;

import com.google.common.collect.Iterables;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.OwnershipUnion;
import io.gridshed.proto.cell.FinalOwnershipLists;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** After an upgrade, gives the center and every cell the same ownership periods for the devices that an earlier release has moved. */
record OwnershipUpgrade(CenterReplica replica, CellLinks links) {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipUpgrade.class);
    private static final int DEVICES_PER_ENTRY = 1000;

    /** Needs every region. A failure or a concurrent move leaves the work to the next call. */
    void finalizeLists() {
        long lastEpoch = readLastEpoch();
        if (!replica.isLeader()
                || !replica.readState(state ->
                        state.isOwnershipProvisional() && !state.getOutbox().hasOwnershipChanges())
                || links.listLinks().stream().anyMatch(CellLink::isCutOff)) {
            return;
        }
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        Map<Integer, SortedMap<String, OwnershipPeriods>> copiesByDevice = fetchCopies(directory);
        for (var chunk : Iterables.partition(copiesByDevice.entrySet(), DEVICES_PER_ENTRY)) {
            FinalOwnershipLists.Builder entry = FinalOwnershipLists.newBuilder();
            for (var copies : chunk) {
                OwnershipPeriods periods = directory.getOwnershipPeriods(copies.getKey());
                entry.addExpectedLists(periods.list())
                        .getListsBuilder()
                        .addDeviceIds(directory.getDeviceId(copies.getKey()))
                        .addLists(OwnershipUnion.mergeLists(periods, copies.getValue()));
            }
            // Each adoption draws an epoch, and the copies lack one that followed their reading.
            if (readLastEpoch() != lastEpoch || !commitLists(entry)) {
                return;
            }
        }
        if (commitLists(FinalOwnershipLists.newBuilder().setIsLast(true))) {
            LOG.info("The ownership periods of device_count={} moved devices are final", copiesByDevice.size());
        }
    }

    /** Returns the cells' copies by directory index and region, for each device of which any site has a list. */
    private Map<Integer, SortedMap<String, OwnershipPeriods>> fetchCopies(DeviceDirectory directory) {
        Map<Integer, SortedMap<String, OwnershipPeriods>> copiesByDevice = new TreeMap<>();
        for (CellLink link : links.listLinks()) {
            replica.readState(_ -> directory.findListedDevices(link.getRegion()))
                    .forEach((int index) -> copiesByDevice.putIfAbsent(index, new TreeMap<>()));
            for (OwnershipLists lists : link.fetchOwnershipLists()) {
                for (int position = 0; position < lists.getListsCount(); position++) {
                    copiesByDevice
                            .computeIfAbsent(
                                    directory.findDeviceIndex(lists.getDeviceIds(position)), _ -> new TreeMap<>())
                            .put(link.getRegion(), new OwnershipPeriods(lists.getLists(position)));
                }
            }
        }
        copiesByDevice.remove(DeviceIdTable.NOT_FOUND);
        return copiesByDevice;
    }

    private long readLastEpoch() {
        return replica.readState(state -> state.getCells().getLastEpoch());
    }

    private boolean commitLists(FinalOwnershipLists.Builder entry) {
        return !CenterReplica.parseDecision(
                        replica.appendEntry(CenterEntry.newBuilder().setFinalOwnershipLists(entry)))
                .hasRefusal();
    }
}
