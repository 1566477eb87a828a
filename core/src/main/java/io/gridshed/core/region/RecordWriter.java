package io.gridshed.core.region;

import io.gridshed.core.device.EarlierRecords;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.EarlierRecord;

/** Replaces device records in one entry, without changing whom an event's result pays. */
final class RecordWriter {
    private final RegionData data;
    private final EntryContext context;

    private boolean hasSavedScopes;

    RecordWriter(RegionData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    void setRecord(int deviceIndex, DeviceRecord record) {
        if (deviceIndex < data.registry.getDeviceCount()) {
            DeviceRecord stored = data.registry.getDeviceRecord(deviceIndex);
            if (!stored.getFeeder().equals(record.getFeeder())
                    || !stored.getSubstation().equals(record.getSubstation())) {
                saveScopes();
            }
            DeviceRecord earlier = EarlierRecords.selectResultFields(stored);
            if (!earlier.equals(EarlierRecords.selectResultFields(record))) {
                data.devices
                        .getEarlierRecords()
                        .addRecord(EarlierRecord.newBuilder()
                                .setDeviceIndex(deviceIndex)
                                .setEndLogIndex(context.logIndex())
                                .setEndMillis(context.timeMillis())
                                .setDevice(earlier)
                                .build());
            }
        }
        data.devices.setRecord(deviceIndex, record);
    }

    /** A sealed event has had its scope saved with the seal. */
    private void saveScopes() {
        if (!hasSavedScopes) {
            hasSavedScopes = true;
            data.events.getEvents().stream()
                    .filter(this::hasBegun)
                    .forEach(event -> data.devices.getScopeRecords().saveScope(event.getSpec(), data.devices));
        }
    }

    private boolean hasBegun(RegionEvent event) {
        return CommandTimes.getPlannedBeginMillis(event) <= context.timeMillis();
    }
}
