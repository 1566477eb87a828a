package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.stream.Stream;

/** The result fields that devices had before each change. The apply thread writes; any thread reads. */
public final class EarlierRecords {
    private final RecordTable<EarlierRecord> records;

    EarlierRecords(RecordStore store) {
        records = new RecordTable<>(store, TableId.EARLIER_RECORDS, EarlierRecord.parser());
    }

    /** Returns the fields of {@code device} that a result row has, and that decide who is paid. */
    public static DeviceRecord selectResultFields(DeviceRecord device) {
        return DeviceRecord.newBuilder()
                .setHomeId(device.getHomeId())
                .setFeeder(device.getFeeder())
                .setProgram(device.getProgram())
                .setMeteringKind(device.getMeteringKind())
                .build();
    }

    /** Keeps the first record of a device and log index. */
    public void addRecord(EarlierRecord record) {
        RecordKey key = RecordKey.fromNumbers(record.getDeviceIndex(), record.getEndLogIndex());
        if (records.findRecord(key).isEmpty()) {
            records.putRecord(key, record);
        }
    }

    Stream<EarlierRecord> streamRecords(int firstDeviceIndex, int endDeviceIndex) {
        return records.streamAscending(RecordKey.fromNumbers(firstDeviceIndex), RecordKey.fromNumbers(endDeviceIndex));
    }
}
