package io.gridshed.centerstate;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds the events that a region may still run in the heap, and seals the others into the record store. */
final class EventRecords {
    private final Map<String, EventRecord> unsealed = new LinkedHashMap<>();
    private final RecordTable<EventRecord> sealedByNumber;
    private final RecordTable<Int64Value> sealedNumbersById;
    private final RecordTable<StringValue> sealedIdsByEnd;
    private long lastNumber;

    EventRecords(RecordStore store) {
        sealedByNumber = new RecordTable<>(store, TableId.FINAL_EVENTS, EventRecord.parser());
        sealedNumbersById = new RecordTable<>(store, TableId.FINAL_EVENT_NUMBERS, Int64Value.parser());
        sealedIdsByEnd = new RecordTable<>(store, TableId.FINAL_EVENTS_BY_END, StringValue.parser());
    }

    long getLastNumber() {
        return lastNumber;
    }

    Optional<EventRecord> findEvent(String eventId) {
        return Optional.ofNullable(unsealed.get(eventId)).or(() -> findSealedEvent(eventId));
    }

    List<EventRecord> listUnsealedEvents() {
        return List.copyOf(unsealed.values());
    }

    List<String> listEventIdsSince(long timeMillis) {
        return Stream.concat(
                        sealedIdsByEnd
                                .streamAscending(RecordKey.fromNumbers(timeMillis), RecordKey.MAX)
                                .map(StringValue::getValue),
                        unsealed.keySet().stream())
                .toList();
    }

    List<EventRecord> listNewestEvents(long beforeNumber, int maxCount) {
        return Stream.concat(
                        sealedByNumber
                                .streamDescending(RecordKey.MIN, RecordKey.fromNumbers(beforeNumber))
                                .limit(maxCount),
                        unsealed.values().stream().filter(event -> event.getEventNumber() < beforeNumber))
                .sorted(Comparator.comparingLong(EventRecord::getEventNumber).reversed())
                .limit(maxCount)
                .toList();
    }

    void putEvent(EventRecord event, boolean isSealed) {
        String eventId = event.getEventId();
        if (!unsealed.containsKey(eventId)) {
            findSealedEvent(eventId).ifPresent(previous -> {
                sealedByNumber.deleteRecord(RecordKey.fromNumbers(previous.getEventNumber()));
                sealedNumbersById.deleteRecord(RecordKey.fromText(eventId));
                sealedIdsByEnd.deleteRecord(createEndKey(previous));
            });
        }
        lastNumber = Math.max(lastNumber, event.getEventNumber());
        if (isSealed) {
            unsealed.remove(eventId);
            sealedByNumber.putRecord(RecordKey.fromNumbers(event.getEventNumber()), event);
            sealedNumbersById.putRecord(RecordKey.fromText(eventId), Int64Value.of(event.getEventNumber()));
            sealedIdsByEnd.putRecord(createEndKey(event), StringValue.of(eventId));
        } else {
            unsealed.put(eventId, event);
        }
    }

    void finishRestore() {
        sealedByNumber.findLastRecord().ifPresent(event -> lastNumber = Math.max(lastNumber, event.getEventNumber()));
    }

    private Optional<EventRecord> findSealedEvent(String eventId) {
        return sealedNumbersById
                .findRecord(RecordKey.fromText(eventId))
                .map(number -> sealedByNumber.getRecord(RecordKey.fromNumbers(number.getValue())));
    }

    private static RecordKey createEndKey(EventRecord event) {
        return RecordKey.fromNumbers(
                Math.max(event.getEndMillis(), EventTable.getHardEndMillis(event)), event.getEventNumber());
    }
}
