package io.gridshed.registry.device;

import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.ScopeRecord;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * By event, the devices that its feeders or substations had at its seal, or before an import changed a label. Results divide their
 * strata by them. The apply thread writes; any thread reads.
 */
public final class ScopeRecords {
    private final RecordTable<ScopeRecord> records;

    ScopeRecords(RecordStore store) {
        records = new RecordTable<>(store, TableId.SCOPE_RECORDS, ScopeRecord.parser());
    }

    public static boolean hasLabels(EventScope scope) {
        return scope.getFeedersCount() + scope.getSubstationsCount() > 0;
    }

    /** Keeps the first record of an event, unless an amend has changed its scope since. */
    public void saveScope(EventSpec spec, DeviceTable devices) {
        if (hasLabels(spec.getScope()) && findRecord(spec).isEmpty()) {
            putRecord(ScopeRecord.newBuilder()
                    .setEventId(spec.getEventId())
                    .setScope(spec.getScope())
                    .setDevices(Bitmaps.encodeBitmap(findPresentDevices(spec.getScope(), devices)))
                    .build());
        }
    }

    public void putRecord(ScopeRecord record) {
        records.putRecord(RecordKey.fromText(record.getEventId()), record);
    }

    RoaringBitmap findDevices(EventSpec spec, DeviceTable devices) {
        // The writer saves the record before it changes the labels, so they are read first.
        RoaringBitmap present = findPresentDevices(spec.getScope(), devices);
        return findRecord(spec)
                .map(record -> Bitmaps.decodeBitmap(record.getDevices()))
                .orElse(present);
    }

    private Optional<ScopeRecord> findRecord(EventSpec spec) {
        return records.findRecord(RecordKey.fromText(spec.getEventId()))
                .filter(record -> record.getScope().equals(spec.getScope()));
    }

    private static RoaringBitmap findPresentDevices(EventScope scope, DeviceTable devices) {
        return scope.getFeedersCount() > 0
                ? devices.findLabelledDevices(DeviceField.FEEDER, scope.getFeedersList())
                : devices.findLabelledDevices(DeviceField.SUBSTATION, scope.getSubstationsList());
    }
}
