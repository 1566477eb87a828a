package io.gridshed.cell.readings;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.centerstate.CellTable;
import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** The real state machines of a center and three cells. Every registry change is delivered at once. */
final class InMemoryCluster implements AutoCloseable {
    static final ReadingGrid GRID = new ReadingGrid(60);

    /** A Friday, 08:00 UTC. */
    static final long START_MILLIS = 1_800_000_000_000L;

    static final List<String> REGIONS = List.of("north", "south", "west");

    final CenterState center = new CenterState(new ResultVersionChains());
    final List<InMemoryCell> cells = new ArrayList<>();
    long nowMillis = START_MILLIS;

    /** Lets the online devices contact a cell, and returns those that then hold its newest command. */
    private final Function<InMemoryCell, RoaringBitmap> collectConfirmations;

    private int requestCount;

    InMemoryCluster(
            Path directory, long outboxCapacityBytes, Function<InMemoryCell, RoaringBitmap> collectConfirmations)
            throws IOException {
        this.collectConfirmations = collectConfirmations;
        for (String region : REGIONS) {
            cells.add(new InMemoryCell(region, directory, GRID, () -> nowMillis, outboxCapacityBytes));
            applyAtCenter(CenterEntry.newBuilder().setRegisterCell(initializeCell(region)));
            sendEpoch(region);
        }
    }

    InMemoryCell getCell(String region) {
        return cells.get(REGIONS.indexOf(region));
    }

    void importDevice(String deviceId, String region) {
        applyAtCenter(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRegion(region)
                        .addDevices(DeviceRecord.newBuilder()
                                .setDeviceId(deviceId)
                                .setDeviceType(DeviceType.WATER_HEATER.ordinal())
                                .setRatedWatts(3600))));
        deliverItems();
    }

    /** @param destination empty for a removal */
    void releaseDevice(String deviceId, String destination) {
        submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
        deliverItems();
    }

    /** Replaces the cell by one that is restored from a complete copy of its logs. */
    void restoreCell(String region) {
        CellStateMachine state = getCell(region).getState();
        state.restoreSnapshot(state.captureSnapshot().iterator());
        state.detachFromCell(state.getAppliedIndex() + 1, nowMillis);
        submitRequest(OperatorRequest.newBuilder().setRebuildCell(initializeCell(region)));
        sendEpoch(region);
        deliverItems();
    }

    @Override
    public void close() {
        cells.forEach(InMemoryCell::close);
    }

    private CellIdentity.Builder initializeCell(String region) {
        String cellId = "cell-" + ++requestCount;
        getCell(region).applyEntry(getCell(region).createEntry().setInitializeCellId(cellId));
        return CellIdentity.newBuilder().setRegion(region).setCellId(cellId);
    }

    private void sendEpoch(String region) {
        getCell(region)
                .applyEntry(getCell(region)
                        .createEntry()
                        .setRegistryChange(
                                CellTable.createEpochChange(center.getCells().getCell(region))));
    }

    private void submitRequest(OperatorRequest.Builder request) {
        applyAtCenter(CenterEntry.newBuilder().setRequest(request.setRequestId("request-" + ++requestCount)));
    }

    private void applyAtCenter(CenterEntry.Builder entry) {
        center.applyEntry(entry.setFormatVersion(CenterState.FORMAT.currentVersion())
                .setTimeMillis(nowMillis)
                .addAllRegions(REGIONS)
                .build());
    }

    private void deliverItems() {
        while (center.getOutbox().countChanges(REGIONS, Long.MAX_VALUE) > 0) {
            cells.forEach(
                    cell -> center.getOutbox().findNextItem(cell.name, 0).ifPresent(item -> deliverItem(cell, item)));
        }
    }

    private void deliverItem(InMemoryCell cell, OutboxItem item) {
        RegistryChange change = center.getMessages()
                .createMessage(List.of(item), center.getCells().getFence(cell.name));
        ControlResult result = cell.applyEntry(cell.createEntry().setRegistryChange(change));
        var ends = new OwnershipEnds(cell.getState(), change);
        ends.planEntry(
                        devices -> RoaringBitmap.and(devices, collectConfirmations.apply(cell)),
                        () -> nowMillis,
                        GRID.getIntervalSeconds())
                .ifPresent(close -> cell.applyEntry(cell.createEntry().setCloseOwnership(close)));
        applyAtCenter(CenterEntry.newBuilder()
                .setItemDelivered(OutboxItemDelivered.newBuilder()
                        .setRegion(cell.name)
                        .setCellId(cell.getState().getHeader().getCellId())
                        .setSequence(item.getSequence())
                        .addAllTransferRecords(center.getMessages()
                                .reduceTransferRecords(
                                        ends.addTransferRecords(result).getTransferRecordsList()))));
    }
}
