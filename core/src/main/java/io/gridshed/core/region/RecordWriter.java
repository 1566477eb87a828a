package io.gridshed.core.region;

import io.gridshed.core.device.CurtailedRecords;
import io.gridshed.core.region.proto.CurtailedRecord;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.SealedEventKey;
import io.gridshed.core.selection.EventDesigns;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Replaces device records in one entry, without changing whom a recent event's result pays. */
final class RecordWriter {
    /** An event's first result version, which later ones copy, is published long before this. */
    private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    private final RegionData data;
    private final EntryContext context;
    private @Nullable Map<String, RoaringBitmap> participantsByEventId;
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
            DeviceRecord earlier = CurtailedRecords.selectResultFields(stored);
            if (!earlier.equals(CurtailedRecords.selectResultFields(record))) {
                saveRecord(deviceIndex, earlier);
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

    private void saveRecord(int deviceIndex, DeviceRecord earlier) {
        CurtailedRecords records = data.devices.getCurtailedRecords();
        if (participantsByEventId == null) {
            participantsByEventId = findRecentParticipants();
            records.removeEvents(eventId -> data.events
                    .getHistory()
                    .findSummary(eventId)
                    .map(this::isExpired)
                    .orElse(true));
        }
        participantsByEventId.forEach((eventId, participants) -> {
            if (participants.contains(deviceIndex)) {
                records.addRecord(CurtailedRecord.newBuilder()
                        .setEventId(eventId)
                        .setDeviceIndex(deviceIndex)
                        .setDevice(earlier)
                        .build());
            }
        });
    }

    /** Returns both arms of each recent event, because controls are paid too. */
    private Map<String, RoaringBitmap> findRecentParticipants() {
        SealedEvents sealed = data.events.getHistory().getSealedEvents();
        Map<String, RoaringBitmap> participants = new HashMap<>();
        Stream.concat(
                        data.events.getEvents().stream(),
                        sealed.streamKeys(context.timeMillis() - RETENTION_MILLIS, Long.MAX_VALUE)
                                .filter(SealedEventKey::getHasSelection)
                                .map(sealed::loadEvent))
                .filter(event -> isRecent(event) && !event.selectedDevices().isEmpty())
                .forEach(event -> participants.put(
                        event.getEventId(),
                        RoaringBitmap.or(event.selectedDevices(), EventDesigns.findCandidates(event.design()))));
        return participants;
    }

    private boolean isRecent(RegionEvent event) {
        return hasBegun(event) && !isExpired(event);
    }

    private boolean hasBegun(RegionEvent event) {
        return CommandTimes.getPlannedBeginMillis(event) <= context.timeMillis();
    }

    private boolean isExpired(RegionEvent event) {
        return event.getHardEndMillis() + RETENTION_MILLIS < context.timeMillis();
    }
}
