package io.gridshed.center.devices;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.device.RecordColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Divides the devices of a move among the cells of its destination. A device that is in one of them stays there. */
final class MovePlanner {
    private final DeviceDirectory directory;
    private final List<String> cells;
    private final Map<Integer, String> cellByDeviceIndex = new HashMap<>();

    /** @param devices the directory indexes of the whole move */
    MovePlanner(CenterReplica replica, String region, RoaringBitmap devices) {
        directory = replica.readState(CenterState::getDirectory);
        cells = replica.getCellMap().listCells(region);
        if (cells.size() > 1) {
            replica.requireVersion7("A region of several cells");
            placeDevices(devices, UnannouncedCells.findCells(replica, cells));
        }
    }

    private void placeDevices(RoaringBitmap devices, Set<String> closedCells) {
        var placement = new CellPlacement(directory, cells);
        List<Integer> arrivals = new ArrayList<>();
        for (int index : devices) {
            String cell = directory.getFinalRegion(index);
            if (cells.contains(cell)) {
                cellByDeviceIndex.put(index, cell);
            } else {
                arrivals.add(index);
            }
        }
        placement.addDevices(RecordColumns.copyOf(Lists.transform(arrivals, directory::getRecord)));
        placement.assignCells(closedCells);
        for (int number = 0; number < arrivals.size(); number++) {
            cellByDeviceIndex.put(arrivals.get(number), cells.get(placement.findCellIndex(number)));
        }
    }

    /** Sets the move of {@code deviceIds}, which may be a part of the whole. The state machine refuses an unknown one. */
    void setMove(OperatorRequest.Builder operation, List<String> deviceIds) {
        Map<String, ReleaseDevices.Builder> parts = new TreeMap<>();
        for (String deviceId : deviceIds) {
            String cell = cellByDeviceIndex.getOrDefault(directory.findDeviceIndex(deviceId), cells.getFirst());
            parts.computeIfAbsent(cell, _ -> ReleaseDevices.newBuilder().setDestinationRegion(cell))
                    .addDeviceIds(deviceId);
        }
        if (parts.size() == 1) {
            operation.setReleaseDevices(Iterables.getOnlyElement(parts.values()));
        } else {
            parts.values().forEach(operation.getMoveDevicesBuilder()::addParts);
        }
    }
}
