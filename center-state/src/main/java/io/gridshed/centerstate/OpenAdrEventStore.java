package io.gridshed.centerstate;

import com.google.protobuf.Int64Value;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.Optional;
import java.util.stream.Stream;

/** Every OpenADR event with its document, in the record store. */
final class OpenAdrEventStore {
    private final RecordTable<OpenAdrObject> objects;
    private final RecordTable<Int64Value> numbers;

    OpenAdrEventStore(RecordStore store) {
        objects = new RecordTable<>(store, TableId.OPENADR_EVENTS, OpenAdrObject.parser());
        numbers = new RecordTable<>(store, TableId.OPENADR_EVENT_NUMBERS, Int64Value.parser());
    }

    Optional<OpenAdrObject> findById(String id) {
        return findObject(createIdKey(id));
    }

    Optional<OpenAdrObject> findByEventId(String eventId) {
        return findObject(createEventKey(eventId));
    }

    Optional<OpenAdrObject> findNewestByOrigin(String serverName, String remoteId) {
        return findObject(createOriginKey(serverName, remoteId));
    }

    Stream<OpenAdrObject> streamObjects() {
        return objects.streamAscending(RecordKey.MIN, RecordKey.MAX);
    }

    void putObject(OpenAdrObject object) {
        Int64Value number = numbers.findRecord(createIdKey(object.getId())).orElseGet(() -> assignNumber(object));
        objects.putRecord(RecordKey.fromNumbers(number.getValue()), object);
        object.getLink().getEventIdsList().forEach(eventId -> numbers.putRecord(createEventKey(eventId), number));
    }

    private Int64Value assignNumber(OpenAdrObject object) {
        Int64Value number = Int64Value.of(
                numbers.findRecord(RecordKey.MIN).map(Int64Value::getValue).orElse(0L) + 1);
        numbers.putRecord(RecordKey.MIN, number);
        numbers.putRecord(createIdKey(object.getId()), number);
        if (object.hasOrigin()) {
            numbers.putRecord(
                    createOriginKey(
                            object.getOrigin().getServerName(),
                            object.getOrigin().getRemoteId()),
                    number);
        }
        return number;
    }

    private Optional<OpenAdrObject> findObject(RecordKey key) {
        return numbers.findRecord(key).map(number -> objects.getRecord(RecordKey.fromNumbers(number.getValue())));
    }

    private static RecordKey createIdKey(String id) {
        return RecordKey.fromText("id " + id);
    }

    private static RecordKey createEventKey(String eventId) {
        return RecordKey.fromText("event " + eventId);
    }

    private static RecordKey createOriginKey(String serverName, String remoteId) {
        return RecordKey.fromText("origin " + serverName + "\0" + remoteId);
    }
}
