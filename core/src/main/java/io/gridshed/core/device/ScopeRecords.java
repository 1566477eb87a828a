package io.gridshed.core.device;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.ScopeRecord;
import io.gridshed.core.store.RecordKey;
import io.gridshed.core.store.RecordStore;
import io.gridshed.core.store.RecordTable;
import io.gridshed.core.store.TableId;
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
