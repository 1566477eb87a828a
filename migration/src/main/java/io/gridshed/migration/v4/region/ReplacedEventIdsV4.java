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

    private ReplacedEventIdsV4() {}

    /** @param number from 1 */
    public static String formatEventId(String firstId, int number) {
        return number == 1 ? firstId : firstId + "-" + number;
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
