package io.gridshed.core.device;

import io.gridshed.core.region.proto.CurtailedRecord;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.SnapshotPart;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * By event, the attributes that its devices had before an import changed them. The apply thread writes; any thread
 * reads.
 */
public final class CurtailedRecords {
    private final Map<String, Map<Integer, CurtailedRecord>> recordsByEventId = new ConcurrentSkipListMap<>();

    /** Returns the fields of {@code device} that a result row has, and that decide who is paid. */
    public static DeviceRecord selectResultFields(DeviceRecord device) {
        return DeviceRecord.newBuilder()
                .setHomeId(device.getHomeId())
                .setFeeder(device.getFeeder())
                .setProgram(device.getProgram())
                .setMeteringKind(device.getMeteringKind())
                .build();
    }

    /** Keeps the first record of an event and device. */
    public void addRecord(CurtailedRecord record) {
        recordsByEventId
                .computeIfAbsent(record.getEventId(), _ -> new ConcurrentSkipListMap<>())
                .putIfAbsent(record.getDeviceIndex(), record);
    }

    public void removeEvents(Predicate<String> eventIdFilter) {
        recordsByEventId.keySet().removeIf(eventIdFilter);
    }

    Optional<DeviceRecord> findRecord(String eventId, int deviceIndex) {
        return Optional.ofNullable(
                        recordsByEventId.getOrDefault(eventId, Map.of()).get(deviceIndex))
                .map(CurtailedRecord::getDevice);
    }

    Stream<SnapshotPart> captureParts() {
        List<CurtailedRecord> captured = recordsByEventId.values().stream()
                .flatMap(records -> records.values().stream())
                .toList();
        return captured.stream()
                .map(record ->
                        SnapshotPart.newBuilder().setCurtailedRecord(record).build());
    }
}
