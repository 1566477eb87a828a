package io.gridshed.cellstate;

import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.SealedEventKey;
import io.gridshed.registry.device.SavedRecords;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Saves the records that one entry of format version 5 replaces, for exactly the events for which its release did. */
final class Version5RecordSaver {
    private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    private final SavedRecords records;
    private final long timeMillis;
    private final Map<String, RoaringBitmap> participantsByEventId = new HashMap<>();

    /** Removes the records of expired events. Create it at the entry's first change. */
    Version5RecordSaver(CellData data, long timeMillis) {
        this.timeMillis = timeMillis;
        records = data.devices.getSavedRecords();
        SealedEvents sealed = data.events.getHistory().getSealedEvents();
        Stream.concat(
                        data.events.getEvents().stream(),
                        sealed.streamKeys(timeMillis - RETENTION_MILLIS, Long.MAX_VALUE)
                                .filter(SealedEventKey::getHasSelection)
                                .map(sealed::loadEvent))
                .filter(event -> CommandTimes.getPlannedBeginMillis(event) <= timeMillis
                        && !isExpired(event)
                        && !event.selectedDevices().isEmpty())
                .forEach(event -> participantsByEventId.put(
                        event.getEventId(),
                        RoaringBitmap.or(event.selectedDevices(), EventDesigns.findCandidates(event.design()))));
        records.removeEvents(eventId -> data.events
                .getHistory()
                .findSummary(eventId)
                .map(this::isExpired)
                .orElse(true));
    }

    void saveRecord(int deviceIndex, DeviceRecord earlier) {
        participantsByEventId.forEach((eventId, participants) -> {
            if (participants.contains(deviceIndex)) {
                records.addRecord(eventId, deviceIndex, earlier);
            }
        });
    }

    private boolean isExpired(CellEvent event) {
        return event.getHardEndMillis() + RETENTION_MILLIS < timeMillis;
    }
}
