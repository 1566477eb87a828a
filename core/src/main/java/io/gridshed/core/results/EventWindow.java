package io.gridshed.core.results;

import io.gridshed.core.region.RegionEvent;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/** The credited period of an event: from its start to its end or cancel, rounded outward to the interval grid. */
public record EventWindow(long startMillis, long endMillis) {
    /** Returns an empty window for an event that was cancelled before its start. */
    public static EventWindow computeWindow(RegionEvent event, int intervalSeconds) {
        long intervalMillis = intervalSeconds * 1000L;
        long startMillis = event.getSpec().getStartMillis();
        long endMillis = event.getSpec().getEndMillis();
        if (event.getCancelMillis() != 0) {
            endMillis = Math.min(endMillis, event.getCancelMillis());
        }
        if (endMillis <= startMillis) {
            long lastChangeMillis = Math.max(
                    event.getCancelMillis(), event.revisions().getFirst().timeMillis());
            long gridMillis = Math.floorDiv(lastChangeMillis, intervalMillis) * intervalMillis;
            return new EventWindow(gridMillis, gridMillis);
        }
        return new EventWindow(
                Math.floorDiv(startMillis, intervalMillis) * intervalMillis,
                Math.ceilDiv(endMillis, intervalMillis) * intervalMillis);
    }

    /** Returns the local dates that the window touches. */
    public List<LocalDate> listDates(ZoneId timeZone) {
        if (startMillis == endMillis) {
            return List.of();
        }
        LocalDate lastDate = LocalDate.ofInstant(Instant.ofEpochMilli(endMillis - 1), timeZone);
        return LocalDate.ofInstant(Instant.ofEpochMilli(startMillis), timeZone)
                .datesUntil(lastDate.plusDays(1))
                .toList();
    }
}
