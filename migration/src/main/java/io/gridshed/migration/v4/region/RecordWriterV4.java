package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.CurtailedRecordsV4;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.CurtailedRecord;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces device records in one entry, without changing whom a recent event's result pays. */
final class RecordWriterV4 {
    /** An event's first result version, which later ones copy, is published long before this. */
    private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    private final RegionDataV4 data;
    private final EntryContextV4 context;
    private @Nullable List<RegionEventV4> recentEvents;
    private boolean hasSavedScopes;

    RecordWriterV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    void setRecord(int deviceIndex, DeviceRecord record) {
        if (context.formatVersion() >= 4 && deviceIndex < data.registry.getDeviceCount()) {
            DeviceRecord stored = data.registry.getDeviceRecord(deviceIndex);
            if (!stored.getFeeder().equals(record.getFeeder())
                    || !stored.getSubstation().equals(record.getSubstation())) {
                saveScopes();
            }
            DeviceRecord earlier = CurtailedRecordsV4.selectResultFields(stored);
            if (!earlier.equals(CurtailedRecordsV4.selectResultFields(record))) {
                saveRecord(deviceIndex, earlier);
            }
        }
        data.devices.setRecord(deviceIndex, record);
    }

    private void saveScopes() {
        if (!hasSavedScopes) {
            hasSavedScopes = true;
            data.events.getEvents().stream()
                    .filter(this::hasBegun)
                    .forEach(event -> data.devices.getScopeRecords().saveScope(event.getSpec(), data.devices));
        }
    }

    private void saveRecord(int deviceIndex, DeviceRecord earlier) {
        CurtailedRecordsV4 records = data.devices.getCurtailedRecords();
        if (recentEvents == null) {
            recentEvents =
                    data.events.getEvents().stream().filter(this::isRecent).toList();
            records.removeEvents(eventId -> data.events
                    .findEvent(eventId)
                    .map(tracked -> isExpired(tracked.event()))
                    .orElse(true));
        }
        for (RegionEventV4 event : recentEvents) {
            if (event.selectedDevices().contains(deviceIndex)) {
                records.addRecord(CurtailedRecord.newBuilder()
                        .setEventId(event.getEventId())
                        .setDeviceIndex(deviceIndex)
                        .setDevice(earlier)
                        .build());
            }
        }
    }

    private boolean isRecent(RegionEventV4 event) {
        return hasBegun(event) && !isExpired(event);
    }

    private boolean hasBegun(RegionEventV4 event) {
        return CommandTimesV4.getPlannedBeginMillis(event) <= context.timeMillis();
    }

    private boolean isExpired(RegionEventV4 event) {
        return event.getHardEndMillis() + RETENTION_MILLIS < context.timeMillis();
    }
}
