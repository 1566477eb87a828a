package io.gridshed.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.migration.v4.center.DeviceDirectoryV4;
import io.gridshed.migration.v4.proto.CenterLogV4;
import io.gridshed.migration.v4.proto.RegionModelV4;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.proto.cell.RestoreDepartures;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Turns the center's moves and removals into ownership periods, and converts the undelivered items that concern them. */
final class CenterOwnershipStep implements MigrationStep<CenterStateV4, SnapshotRecord> {
    private final CellOwnershipStep boundaries;

    /** By device_id, oldest first. A move's destination is the source of the next, or else the device's present region. */
    private final ListMultimap<String, RegionModelV4.TransferRecord> moves = ArrayListMultimap.create();

    private final Map<String, RegionModelV4.TransferRecord> removals = new HashMap<>();
    private final Map<String, RegionModelV4.TransferRecord> pendingAdoptions = new HashMap<>();
    private final Map<Long, RegionModelV4.RegistryChange> changesBySequence = new HashMap<>();

    CenterOwnershipStep(ReadingGrid grid) {
        boundaries = new CellOwnershipStep(grid);
    }

    @Override
    public void convertState(CenterStateV4 released, List<SnapshotRecord> records) {
        released.captureSnapshot().forEach(this::collectRecord);
        DeviceDirectoryV4 directory = released.getDirectory();
        Map<OwnershipList, RoaringBitmap> devicesByList = new LinkedHashMap<>();
        Stream.concat(moves.keySet().stream(), removals.keySet().stream())
                .mapToInt(directory::findDeviceIndex)
                .filter(index -> index >= 0)
                .sorted()
                .forEach(index -> devicesByList
                        .computeIfAbsent(createList(directory, index), _ -> new RoaringBitmap())
                        .add(index));
        SnapshotRecord.Builder header = records.getFirst().toBuilder();
        header.getHeaderBuilder().setIsOwnershipProvisional(true);
        records.set(0, header.build());
        records.removeIf(record ->
                record.hasOutboxItem() && getChange(record.getOutboxItem()).hasRestoreAdoptions());
        records.replaceAll(record -> record.hasOutboxItem()
                ? record.toBuilder()
                        .setOutboxItem(convertItem(directory, record.getOutboxItem()))
                        .build()
                : record);
        CellOwnershipStep.encodeGroups(devicesByList)
                .forEach(part -> records.add(
                        SnapshotRecord.newBuilder().setDevicePage(part).build()));
    }

    private void collectRecord(CenterLogV4.SnapshotRecord record) {
        if (record.hasLastMove()) {
            moves.put(record.getLastMove().getDevice().getDeviceId(), record.getLastMove());
        } else if (record.hasRemovedDevice()) {
            removals.put(record.getRemovedDevice().getDevice().getDeviceId(), record.getRemovedDevice());
        } else if (record.hasOutboxItem()) {
            changesBySequence.put(
                    record.getOutboxItem().getSequence(), record.getOutboxItem().getChange());
            for (RegionModelV4.TransferRecord adoption :
                    record.getOutboxItem().getAdoption().getRecordsList()) {
                String deviceId = adoption.getDevice().getDeviceId();
                pendingAdoptions.put(deviceId, adoption);
                // Format version 1 stored no move.
                if (!moves.containsKey(deviceId) && !adoption.getSourceRegion().isEmpty()) {
                    moves.put(deviceId, adoption.toBuilder().clearEpoch().build());
                }
            }
        }
    }

    private OwnershipList createList(DeviceDirectoryV4 directory, int index) {
        String deviceId = directory.getDeviceId(index);
        OwnershipList.Builder list = OwnershipList.newBuilder();
        OwnershipPeriod.Builder period = OwnershipPeriod.newBuilder();
        for (RegionModelV4.TransferRecord move : moves.get(deviceId)) {
            list.addPeriods(period.setRegion(move.getSourceRegion()).build());
            RegionModelV4.TransferRecord pending = pendingAdoptions.getOrDefault(deviceId, move);
            long startMillis = boundaries.computeEndMillis(
                    pending.getTransferMillis() == move.getTransferMillis() ? pending : move);
            period.setStartMillis(Math.max(period.getStartMillis(), startMillis))
                    .setEpoch(move.getEpoch() == 0 ? 0 : move.getEpoch() + 1);
        }
        RegionModelV4.TransferRecord removal = removals.get(deviceId);
        if (removal != null) {
            list.setEndMillis(Math.max(period.getStartMillis(), boundaries.computeEndMillis(removal)));
        }
        return list.addPeriods(period.setRegion(directory.getRegion(index))).build();
    }

    private OutboxItem.Builder convertItem(DeviceDirectoryV4 directory, OutboxItem item) {
        OutboxItem.Builder converted = item.toBuilder();
        if (item.hasAdoption()) {
            for (TransferRecord.Builder record : converted.getAdoptionBuilder().getRecordsBuilderList()) {
                int index = directory.findDeviceIndex(record.getDevice().getDeviceId());
                record.setOwnership(new OwnershipPeriods(createList(directory, index))
                        .toCellCopy(directory.getRegion(index))
                        .list());
                // Format version 1 stored only the identifier.
                if (record.getDevice().getAllFields().size() == 1) {
                    record.setDevice(
                            SnapshotConverter.convertMessage(directory.getRecord(index), DeviceRecord.parser()));
                }
            }
        } else if (item.getChange().hasRestoreDepartures()) {
            converted
                    .getChangeBuilder()
                    .getRestoreDeparturesBuilder()
                    .clearDepartures()
                    .addAllDepartures(getChange(item).getRestoreOwnership().getHistoriesList().stream()
                            .filter(history -> history.getBoundaryMillisCount() % 2 == 0)
                            .map(history ->
                                    SnapshotConverter.convertMessage(history, RestoreDepartures.Departure.parser()))
                            .toList());
        }
        return converted;
    }

    private RegionModelV4.RegistryChange getChange(OutboxItem item) {
        return requireNonNull(changesBySequence.get(item.getSequence()));
    }
}
