package io.gridshed.center.devices;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.device.PackedRecords;
import io.gridshed.registry.device.RecordColumns;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Places the new devices that one file has for the regions of several cells. Not thread-safe. */
final class PlacedRows {
    private final CellMap cellMap;
    private final DeviceDirectory directory;
    private final Map<String, CellPlacement> placementsByRegion = new TreeMap<>();
    private final Multiset<String> dividedCountsByRegion = HashMultiset.create();

    PlacedRows(CellMap cellMap, DeviceDirectory directory) {
        this.cellMap = cellMap;
        this.directory = directory;
    }

    void addRows(DeviceRows rows) {
        rows.regroupedDevicesByCell.forEach(
                (cell, device) -> getPlacement(cellMap.getRegion(cell)).addUpdatedDevice(device, cell));
        rows.unplacedRowsByRegion.forEach((region, group) -> group.changedRecords.forEach(
                records -> getPlacement(region).addDevices(PackedRecords.decodeRecords(records.toByteString()))));
    }

    long getHeapBytes() {
        return placementsByRegion.values().stream()
                .mapToLong(CellPlacement::getHeapBytes)
                .sum();
    }

    /** Call it once, after the last row is added. */
    void assignCells(Function<List<String>, Set<String>> findClosedCells) {
        placementsByRegion.forEach(
                (region, placement) -> placement.assignCells(findClosedCells.apply(cellMap.listCells(region))));
    }

    /** Returns the rows of each cell. The batches of a region must come in the order of their rows. */
    Map<String, DeviceRows.RowGroup> divideBatch(DeviceBatch unplaced) {
        String region = unplaced.getRegion();
        CellPlacement placement = getPlacement(region);
        List<String> cells = cellMap.listCells(region);
        List<DeviceRows.RowGroup> groups =
                cells.stream().map(_ -> new DeviceRows.RowGroup()).toList();
        for (ByteString packed : unplaced.getPackedDevicesList()) {
            RecordColumns devices = PackedRecords.decodeRecords(packed);
            int firstNumber = dividedCountsByRegion.add(region, devices.size());
            for (int position = 0; position < devices.size(); position++) {
                groups.get(placement.findCellIndex(firstNumber + position))
                        .getEncoder()
                        .copyRecord(devices, position);
            }
        }
        return Maps.filterValues(
                Maps.toMap(cells, cell -> groups.get(cells.indexOf(cell))), group -> !group.changedRecords.isEmpty());
    }

    private CellPlacement getPlacement(String region) {
        return placementsByRegion.computeIfAbsent(region, _ -> new CellPlacement(directory, cellMap.listCells(region)));
    }
}
