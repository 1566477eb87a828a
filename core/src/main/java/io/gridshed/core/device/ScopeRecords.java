package io.gridshed.core.device;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.ScopeRecord;
import io.gridshed.core.region.proto.SnapshotPart;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * By event, the devices that its feeders or substations had before an import changed a label. Results divide their strata by them, so a
 * record lasts as long as its event. The apply thread writes; any thread reads.
 */
public final class ScopeRecords {
    private final Map<String, ScopeRecord> recordsByEventId = new ConcurrentSkipListMap<>();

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
        recordsByEventId.put(record.getEventId(), record);
    }

    RoaringBitmap findDevices(EventSpec spec, DeviceTable devices) {
        // The writer saves the record before it changes the labels, so they are read first.
        RoaringBitmap present = findPresentDevices(spec.getScope(), devices);
        return findRecord(spec)
                .map(record -> Bitmaps.decodeBitmap(record.getDevices()))
                .orElse(present);
    }

    Stream<SnapshotPart> captureParts() {
        return List.copyOf(recordsByEventId.values()).stream()
                .map(record -> SnapshotPart.newBuilder().setScopeRecord(record).build());
    }

    private Optional<ScopeRecord> findRecord(EventSpec spec) {
        return Optional.ofNullable(recordsByEventId.get(spec.getEventId()))
                .filter(record -> record.getScope().equals(spec.getScope()));
    }

    private static RoaringBitmap findPresentDevices(EventScope scope, DeviceTable devices) {
        return scope.getFeedersCount() > 0
                ? devices.findLabelledDevices(DeviceField.FEEDER, scope.getFeedersList())
                : devices.findLabelledDevices(DeviceField.SUBSTATION, scope.getSubstationsList());
    }
}
