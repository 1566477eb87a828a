package io.gridshed.simulator.deterministic.model;

import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.Map;

/**
 * The intervals of one result's window that lie between two occurrences. A device can be curtailed there, as in a restore
 * window, but the event settles none of them.
 */
final class ResultGaps {
    private final EventModel events;
    private final String region;
    private final String eventId;
    private final Map<Long, Boolean> isGapByStartMillis = new HashMap<>();

    ResultGaps(EventModel events, String region, String eventId) {
        this.events = events;
        this.region = region;
        this.eventId = eventId;
    }

    /** Adds an interval of one treated device. */
    void addInterval(Range<Long> millis, boolean isExcluded) {
        isGapByStartMillis.merge(
                millis.lowerEndpoint(),
                isExcluded && events.mayBeInGap(eventId, millis) && events.isInDeliveredGap(region, eventId, millis),
                Boolean::logicalAnd);
    }

    /** Returns whether a requested gap was in force in the region during the interval, and the result excludes it for every treated device. */
    boolean isGap(long startMillis) {
        return isGapByStartMillis.getOrDefault(startMillis, false);
    }
}
