package io.gridshed.core.region;

import io.gridshed.core.device.CurtailedRecords;
import io.gridshed.core.region.proto.CurtailedRecord;
import io.gridshed.core.region.proto.DeviceRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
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
    private @Nullable List<RegionEvent> recentEvents;
    private boolean hasSavedScopes;
    private final Map<Integer, Map<String, RoaringBitmap>> sealedMembershipsByPage = new HashMap<>();
    private final Map<String, Boolean> isRecentByEventId = new HashMap<>();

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
        if (recentEvents == null) {
            recentEvents =
                    data.events.getEvents().stream().filter(this::isRecent).toList();
            records.removeEvents(eventId -> data.events
                    .getHistory()
                    .findSummary(eventId)
                    .map(this::isExpired)
                    .orElse(true));
        }
        Stream.concat(
                        recentEvents.stream()
                                .filter(event -> event.selectedDevices().contains(deviceIndex))
                                .map(RegionEvent::getEventId),
                        streamRecentSealedEventIds(deviceIndex))
                .forEach(eventId -> records.addRecord(CurtailedRecord.newBuilder()
                        .setEventId(eventId)
                        .setDeviceIndex(deviceIndex)
                        .setDevice(earlier)
                        .build()));
    }

    private Stream<String> streamRecentSealedEventIds(int deviceIndex) {
        EventHistory history = data.events.getHistory();
        return sealedMembershipsByPage
                .computeIfAbsent(
                        deviceIndex / EventProjection.PAGE_SIZE,
                        pageIndex ->
                                history.getSealedEvents().readPage(pageIndex, context.timeMillis() - RETENTION_MILLIS))
                .entrySet()
                .stream()
                .filter(entry -> EventProjection.isSelected(entry.getValue(), deviceIndex))
                .map(Map.Entry::getKey)
                .filter(eventId -> isRecentByEventId.computeIfAbsent(
                        eventId, _ -> isRecent(history.findSummary(eventId).orElseThrow())));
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
