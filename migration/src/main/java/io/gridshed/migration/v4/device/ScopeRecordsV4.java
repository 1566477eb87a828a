package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.EventScope;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ScopeRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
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
public final class ScopeRecordsV4 {
    private final Map<String, ScopeRecord> recordsByEventId = new ConcurrentSkipListMap<>();

    public static boolean hasLabels(EventScope scope) {
        return scope.getFeedersCount() + scope.getSubstationsCount() > 0;
    }

    /** Keeps the first record of an event, unless an amend has changed its scope since. */
    public void saveScope(EventSpec spec, DeviceTableV4 devices) {
        if (hasLabels(spec.getScope()) && findRecord(spec).isEmpty()) {
            putRecord(ScopeRecord.newBuilder()
                    .setEventId(spec.getEventId())
                    .setScope(spec.getScope())
                    .setDevices(BitmapsV4.encodeBitmap(findPresentDevices(spec.getScope(), devices)))
                    .build());
        }
    }

    public void putRecord(ScopeRecord record) {
        recordsByEventId.put(record.getEventId(), record);
    }

    Stream<SnapshotPart> captureParts() {
        return List.copyOf(recordsByEventId.values()).stream()
                .map(record -> SnapshotPart.newBuilder().setScopeRecord(record).build());
    }

    private Optional<ScopeRecord> findRecord(EventSpec spec) {
        return Optional.ofNullable(recordsByEventId.get(spec.getEventId()))
                .filter(record -> record.getScope().equals(spec.getScope()));
    }

    private static RoaringBitmap findPresentDevices(EventScope scope, DeviceTableV4 devices) {
        return scope.getFeedersCount() > 0
                ? devices.findLabelledDevices(DeviceFieldV4.FEEDER, scope.getFeedersList())
                : devices.findLabelledDevices(DeviceFieldV4.SUBSTATION, scope.getSubstationsList());
    }
}
