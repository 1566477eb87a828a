package io.gridshed.migration.v4.region;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.migration.v4.proto.RegionModelV4.EventDates;
import java.util.HashMap;
import java.util.Map;

/** Converts between {@link EventDates} and a map from the hash of an event's identifier to its begin in milliseconds. */
public final class EventDateListsV4 {
    /** It bounds a transfer record. A device with more events in its season moves without dates. */
    private static final int MAX_EVENT_COUNT = 64;

    private EventDateListsV4() {}

    public static EventDates removeEvent(EventDates dates, String eventId) {
        Map<Integer, Long> begins = decodeDates(dates);
        begins.remove(hashEventId(eventId));
        return encodeDates(begins);
    }

    static int hashEventId(String eventId) {
        return Hashing.murmur3_32_fixed().hashString(eventId, UTF_8).asInt();
    }

    static int countEventsSince(EventDates dates, long startMillis) {
        return (int) decodeDates(dates).values().stream()
                .filter(beginMillis -> beginMillis >= startMillis)
                .count();
    }

    static Map<Integer, Long> decodeDates(EventDates dates) {
        Map<Integer, Long> begins = new HashMap<>();
        for (int i = 0; i < dates.getEventIdHashesCount(); i++) {
            begins.put(dates.getEventIdHashes(i), 1000 * Integer.toUnsignedLong(dates.getBeginSeconds(i)));
        }
        return begins;
    }

    /** Keeps the newest {@link #MAX_EVENT_COUNT} events. */
    static EventDates encodeDates(Map<Integer, Long> begins) {
        var dates = EventDates.newBuilder();
        begins.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_EVENT_COUNT)
                .forEach(begin -> dates.addEventIdHashes(begin.getKey())
                        .addBeginSeconds((int) Math.ceilDiv(begin.getValue(), 1000)));
        return dates.build();
    }
}
