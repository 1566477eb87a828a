package io.gridshed.cellstate;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/**
 * The credited period of an event, from its start to its end or cancel as the region applied them, and the ramps around
 * it. All are rounded outward to the interval grid.
 */
public record EventWindow(long rampInStartMillis, long startMillis, long endMillis, long rampOutEndMillis) {
    public static final Duration MAX_LENGTH = Duration.ofDays(31);

    /** A longer postponement of devices that had begun is no part of the ramp-in, which then starts at their new begin. */
    private static final long MAX_RAMP_IN_POSTPONEMENT_MILLIS =
            Duration.ofHours(1).toMillis();

    /** Returns the window that spans all occurrences. It is empty for an event that ended before its start, and may still have ramps. */
    public static EventWindow computeWindow(CellEvent event, int intervalSeconds) {
        List<EventWindow> windows = CommandTimes.splitByOccurrence(event).entrySet().stream()
                .map(occurrence ->
                        computeWindow(event, occurrence.getKey(), occurrence.getValue(), intervalSeconds * 1000L))
                .toList();
        return windows.stream()
                .filter(window -> window.startMillis < window.endMillis)
                .reduce((first, last) -> new EventWindow(
                        first.rampInStartMillis,
                        first.startMillis,
                        last.endMillis,
                        Math.max(first.rampOutEndMillis, last.rampOutEndMillis)))
                .orElse(windows.getFirst());
    }

    private static EventWindow computeWindow(
            CellEvent event, long occurrenceLogIndex, CommandTimes times, long intervalMillis) {
        long hardEndMillis = times.getHardEndMillis();
        long beginMillis = event.changes().stream()
                .filter(change -> change.logIndex() > occurrenceLogIndex
                        && !change.addedDevices().isEmpty())
                .mapToLong(times::getBeginMillis)
                .findFirst()
                .orElse(hardEndMillis);
        long plannedBeginMillis = CommandTimes.getPlannedBeginMillis(event);
        if (plannedBeginMillis - beginMillis > MAX_RAMP_IN_POSTPONEMENT_MILLIS
                && times.getStartMillis() >= plannedBeginMillis) {
            beginMillis = plannedBeginMillis;
        }
        // The ramp-in includes pre-cooling, so that its added load cannot raise the adjustment of a baseline.
        beginMillis = occurrenceLogIndex == 0
                ? Math.clamp(
                        Precooling.getFirstStartMillis(event),
                        LongMath.saturatedSubtract(
                                beginMillis, Precooling.MAX_DURATION.toMillis() + MAX_RAMP_IN_POSTPONEMENT_MILLIS),
                        beginMillis)
                : beginMillis;
        boolean hasCurtailed = beginMillis < hardEndMillis && !event.wasFinishedBy(beginMillis - 1);
        long startMillis = roundDown(times.getStartMillis(), intervalMillis);
        long endMillis = roundUp(times.getEndMillis(), intervalMillis);
        if (times.getEndMillis() <= times.getStartMillis()) {
            long lastChangeMillis = Math.max(
                    event.getCancelMillis(), event.revisions().getFirst().timeMillis());
            startMillis = hasCurtailed ? endMillis : roundDown(lastChangeMillis, intervalMillis);
            endMillis = startMillis;
        }
        if (endMillis - startMillis > MAX_LENGTH.toMillis()) {
            // Only a pause makes a window this long.
            startMillis =
                    Math.clamp(roundDown(event.getSpec().getStartMillis(), intervalMillis), startMillis, endMillis);
            beginMillis = Math.max(beginMillis, plannedBeginMillis);
        }
        return new EventWindow(
                hasCurtailed ? Math.min(startMillis, roundDown(beginMillis, intervalMillis)) : startMillis,
                startMillis,
                endMillis,
                hasCurtailed ? Math.max(endMillis, roundUp(hardEndMillis, intervalMillis)) : endMillis);
    }

    /** Returns the gaps between occurrences, and the times in which the event waited for a start that was postponed after it had passed. */
    public static RangeSet<Long> findPauses(CellEvent event) {
        long startMillis = new CommandTimes(event).getStartMillis();
        RangeSet<Long> pauses = TreeRangeSet.create();
        for (EventRevision revision : event.revisions()) {
            pauses.remove(Range.atLeast(revision.timeMillis()));
            if (revision.timeMillis() >= startMillis
                    && revision.timeMillis() < revision.spec().getStartMillis()) {
                pauses.add(
                        Range.closedOpen(revision.timeMillis(), revision.spec().getStartMillis()));
            }
        }
        RangeSet<Long> occurrences = findOccurrences(event);
        if (!occurrences.isEmpty()) {
            pauses.addAll(occurrences.complement().subRangeSet(occurrences.span()));
        }
        return pauses;
    }

    public static RangeSet<Long> findOccurrences(CellEvent event) {
        RangeSet<Long> occurrences = TreeRangeSet.create();
        CommandTimes.splitByOccurrence(event).values().stream()
                .filter(times -> times.getStartMillis() < times.getEndMillis())
                .forEach(times -> occurrences.add(Range.closedOpen(times.getStartMillis(), times.getEndMillis())));
        return occurrences;
    }

    /** Returns the local dates that the window and its ramps touch. */
    public List<LocalDate> listDates(ZoneId timeZone) {
        if (rampInStartMillis == rampOutEndMillis) {
            return List.of();
        }
        LocalDate lastDate = LocalDate.ofInstant(Instant.ofEpochMilli(rampOutEndMillis - 1), timeZone);
        return LocalDate.ofInstant(Instant.ofEpochMilli(rampInStartMillis), timeZone)
                .datesUntil(lastDate.plusDays(1))
                .toList();
    }

    private static long roundDown(long millis, long intervalMillis) {
        return Math.floorDiv(millis, intervalMillis) * intervalMillis;
    }

    private static long roundUp(long millis, long intervalMillis) {
        return Math.ceilDiv(millis, intervalMillis) * intervalMillis;
    }
}
