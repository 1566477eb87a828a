package io.gridshed.migration;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.EarlierRecord;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.core.region.proto.StoredEvent;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Version 4 kept a curtailed device's earlier record under its event, without the time of the change. The record was in force at the
 * device's selection, so it becomes one that ends there, after the begin of every earlier event.
 */
final class EarlierRecordStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        Map<String, Map<Integer, DeviceRecord>> recordsByEventId = new HashMap<>();
        released.captureSnapshot()
                .filter(part -> part.hasCurtailedRecord())
                .map(part -> part.getCurtailedRecord())
                .forEach(record -> recordsByEventId
                        .computeIfAbsent(record.getEventId(), _ -> new HashMap<>())
                        .put(
                                record.getDeviceIndex(),
                                SnapshotConverter.convertMessage(record.getDevice(), DeviceRecord.parser())));
        for (StoredEvent event : parts.stream()
                .filter(SnapshotPart::hasEvent)
                .map(SnapshotPart::getEvent)
                .toList()) {
            Map<Integer, DeviceRecord> records =
                    recordsByEventId.get(event.getRevisions(0).getSpec().getEventId());
            if (records != null) {
                addRecords(event, records, parts);
            }
        }
    }

    private static void addRecords(StoredEvent event, Map<Integer, DeviceRecord> records, List<SnapshotPart> parts) {
        event.getChangesList().forEach(change -> {
            RoaringBitmap added = Bitmaps.decodeBitmap(change.getAddedDevices());
            for (int deviceIndex : added) {
                DeviceRecord record = records.remove(deviceIndex);
                if (record != null) {
                    parts.add(SnapshotPart.newBuilder()
                            .setEarlierRecord(EarlierRecord.newBuilder()
                                    .setDeviceIndex(deviceIndex)
                                    .setEndLogIndex(change.getLogIndex())
                                    .setEndMillis(Long.MAX_VALUE)
                                    .setDevice(record))
                            .build());
                }
            }
        });
    }
}
