package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventSpecOrBuilder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The identifiers of the events that an event replaces: {@code ID}, {@code ID-2}, {@code ID-3} and so on. A record lists
 * only the first and the newest, since complete lists would be quadratic in the number of replacements.
 */
public final class ReplacedEventIdsV4 {
    private static final int MAX_LISTED_COUNT = 16;

    private ReplacedEventIdsV4() {}

    /** @param number from 1 */
    public static String formatEventId(String firstId, int number) {
        return number == 1 ? firstId : firstId + "-" + number;
    }

    /** Returns those of {@code eventIds} that a record lists. The others are its {@code omitted_replaced_count}. */
    public static List<String> selectListedIds(List<String> eventIds) {
        int omittedCount = Math.max(0, eventIds.size() - MAX_LISTED_COUNT);
        return Stream.concat(eventIds.stream().limit(1), eventIds.stream().skip(1L + omittedCount))
                .toList();
    }

    /** Returns all replaced identifiers, oldest first. */
    public static List<String> listAllIds(List<String> listedIds, int omittedCount) {
        return omittedCount == 0
                ? listedIds
                : Stream.concat(
                                IntStream.rangeClosed(1, 1 + omittedCount)
                                        .mapToObj(number -> formatEventId(listedIds.getFirst(), number)),
                                listedIds.stream().skip(1))
                        .toList();
    }

    static List<String> listAllIds(EventSpecOrBuilder spec) {
        return listAllIds(spec.getReplacedEventIdsList(), spec.getOmittedReplacedCount());
    }
}
