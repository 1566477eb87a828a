package io.gridshed.settlement.verification;

import io.gridshed.settlement.verification.DayMatchingRule.Period;
import io.gridshed.settlement.verification.DayMatchingRule.Screening;
import io.gridshed.settlement.verification.DayMatchingRule.Selection;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a day-matching rule that is the same for every device: which days may serve as baseline days, and which
 * of their intervals correspond to the event's. Each list of days starts with the most recent.
 */
final class RuleCalendar {
    private enum DayType {
        WEEKDAY,
        SATURDAY,
        WEEKEND_OR_HOLIDAY
    }

    final DayMatchingRule rule;
    final Selection selection;
    final Positions positions;

    /** The measured intervals, followed by the adjustment intervals. */
    final int positionCount;

    final ReferenceDay eventDay;
    final List<ReferenceDay> candidateDays = new ArrayList<>();
    /** Days of other events, which fill a selection that is below its minimum. */
    final List<ReferenceDay> substituteDays = new ArrayList<>();
    /** Days whose highest interval sets NYISO's threshold for low days. */
    final List<ReferenceDay> peakDays = new ArrayList<>();

    final VerificationParameters parameters;
    private final LocalDate eventDate;

    /** The interval offset of each position. */
    final int[] eventDayOffsets;

    /** Where {@link #parameters} has its window, in the offsets of the whole event. */
    final IntervalRange window;

    /** The number of local dates from the start of the whole event to that of {@link #window}. */
    final int elapsedDayCount;

    /** If occurrences start on several dates, the calendar of each date, because each has its own type and weather. Otherwise empty. */
    final List<RuleCalendar> dayCalendars;

    /** Appends every day that the rule can read to {@code allDays}, at the day's slot. */
    RuleCalendar(DayMatchingRule rule, VerificationParameters parameters, List<ReferenceDay> allDays) {
        this(rule, parameters, parameters, allDays);
    }

    private RuleCalendar(
            DayMatchingRule rule,
            VerificationParameters wholeEvent,
            VerificationParameters parameters,
            List<ReferenceDay> allDays) {
        this.rule = rule;
        this.parameters = parameters;
        eventDate = LocalDate.ofInstant(parameters.windowStart(), parameters.timeZone());
        window = new IntervalRange(
                wholeEvent.computeIntervalOffset(parameters.windowStart()),
                wholeEvent.computeIntervalOffset(parameters.windowEnd()));
        elapsedDayCount = (int) ChronoUnit.DAYS.between(
                LocalDate.ofInstant(wholeEvent.windowStart(), wholeEvent.timeZone()), eventDate);
        positions = Positions.computePositions(parameters);
        IntervalRange measured = parameters.computeComparedRange();
        eventDayOffsets = IntStream.concat(
                        IntStream.range(measured.start(), measured.end()),
                        rule.adjustmentPeriods().stream().flatMapToInt(this::listOffsets))
                .toArray();
        positionCount = eventDayOffsets.length;
        eventDay = addDay(0, eventDayOffsets, allDays);

        DayType eventDayType = getDayType(eventDate);
        selection = eventDayType == DayType.WEEKDAY ? rule.weekdaySelection() : rule.weekendSelection();
        boolean isNyisoWeekday = rule.screening() == Screening.NYISO && eventDayType == DayType.WEEKDAY;
        boolean acceptsSubstitutes = rule.screening() == Screening.CAISO || rule.screening() == Screening.PJM;
        int maxDaysAgo = Math.min(rule.lookBackDays(), elapsedDayCount + parameters.lookBackDays());
        for (int daysAgo = elapsedDayCount + 1; daysAgo <= maxDaysAgo; daysAgo++) {
            LocalDate date = eventDate.minusDays(daysAgo);
            boolean isComparable = getDayType(date) == eventDayType && has24Hours(date);
            if (overlapsOwnEvent(wholeEvent, daysAgo)) {
                continue;
            }
            boolean isEventDay = touchesEventDay(date);
            if (isNyisoWeekday) {
                ReferenceDay day = addDay(daysAgo, shiftOffsets(daysAgo), allDays);
                peakDays.add(day);
                boolean precedesEvent =
                        daysAgo == elapsedDayCount + 1 || parameters.eventDays().contains(date.plusDays(1));
                if (isComparable && !isEventDay && !precedesEvent) {
                    candidateDays.add(day);
                }
            } else if (isComparable && (!isEventDay || acceptsSubstitutes)) {
                (isEventDay ? substituteDays : candidateDays).add(addDay(daysAgo, shiftOffsets(daysAgo), allDays));
            }
        }
        dayCalendars = parameters.splitByDate().stream()
                .map(day -> new RuleCalendar(rule, parameters, day, allDays))
                .toList();
    }

    /** Returns whether the window and its ramps, {@code daysAgo} days earlier, reach the event's own ramp-in. */
    private boolean overlapsOwnEvent(VerificationParameters wholeEvent, int daysAgo) {
        Instant rampInStart = wholeEvent.computeIntervalStart(
                wholeEvent.computeMeasuredRange().start());
        Instant rampOutEnd = parameters.computeIntervalStart(positions.reboundStart() - positions.windowStart());
        return parameters.resolveMethodVersion() >= 3
                && rampOutEnd
                        .atZone(parameters.timeZone())
                        .minusDays(daysAgo)
                        .toInstant()
                        .isAfter(rampInStart);
    }

    /** Before method version 3, only the first date of a window that crosses midnight counts. */
    private boolean touchesEventDay(LocalDate firstDate) {
        int dateCount = parameters.resolveMethodVersion() >= 3 ? parameters.countWindowDates() : 1;
        return firstDate.datesUntil(firstDate.plusDays(dateCount)).anyMatch(parameters.eventDays()::contains);
    }

    private IntStream listOffsets(Period period) {
        IntervalRange range = parameters.computeAdjustmentRange(period);
        return IntStream.range(range.start(), range.end());
    }

    /** Returns the offsets with the same local clock time {@code daysAgo} days earlier; MIN_VALUE if there is none. */
    private int[] shiftOffsets(int daysAgo) {
        ZoneId zone = parameters.timeZone();
        long shiftSeconds = Duration.ofDays(daysAgo).toSeconds();
        if (zone.getRules().isFixedOffset() && shiftSeconds % parameters.intervalSeconds() == 0) {
            int shiftCount = (int) (shiftSeconds / parameters.intervalSeconds());
            int[] shiftedOffsets = new int[positionCount];
            Arrays.setAll(shiftedOffsets, position -> eventDayOffsets[position] - shiftCount);
            return shiftedOffsets;
        }
        return Arrays.stream(eventDayOffsets)
                .map(offset -> {
                    LocalDateTime localTime = LocalDateTime.ofInstant(parameters.computeIntervalStart(offset), zone)
                            .minusDays(daysAgo);
                    Instant instant = localTime.atZone(zone).toInstant();
                    int shiftedOffset = parameters.computeIntervalOffset(instant);
                    boolean exists = !zone.getRules().getValidOffsets(localTime).isEmpty()
                            && parameters.computeIntervalStart(shiftedOffset).equals(instant);
                    return exists ? shiftedOffset : Integer.MIN_VALUE;
                })
                .toArray();
    }

    private ReferenceDay addDay(int daysAgo, int[] offsets, List<ReferenceDay> allDays) {
        var extent = new IntSummaryStatistics();
        for (int offset : offsets) {
            if (offset != Integer.MIN_VALUE) {
                extent.accept(offset);
            }
        }
        LocalDate date = eventDate.minusDays(daysAgo);
        int dayStart = parameters.computeIntervalOffset(getMidnight(date));
        int dayEnd = parameters.computeIntervalOffset(getMidnight(date.plusDays(1)));
        if (extent.getCount() == 0 || (daysAgo > 0 && rule.screening() == Screening.ERCOT)) {
            extent.accept(dayStart);
            extent.accept(dayEnd - 1);
        }
        int start = extent.getMin();
        int[] relativeOffsets = new int[offsets.length];
        Arrays.setAll(
                relativeOffsets, position -> offsets[position] == Integer.MIN_VALUE ? -1 : offsets[position] - start);
        ReferenceDay day = new ReferenceDay(
                allDays.size(),
                daysAgo,
                new IntervalRange(window.start() + start, window.start() + extent.getMax() + 1),
                relativeOffsets,
                new IntervalRange(dayStart - start, dayEnd - start));
        allDays.add(day);
        return day;
    }

    private DayType getDayType(LocalDate date) {
        if (date.getDayOfWeek() == DayOfWeek.SUNDAY || parameters.holidays().contains(date)) {
            return DayType.WEEKEND_OR_HOLIDAY;
        }
        if (date.getDayOfWeek() != DayOfWeek.SATURDAY) {
            return DayType.WEEKDAY;
        }
        boolean separatesSaturday = rule.screening() == Screening.PJM || rule.screening() == Screening.NYISO;
        return separatesSaturday ? DayType.SATURDAY : DayType.WEEKEND_OR_HOLIDAY;
    }

    private boolean has24Hours(LocalDate date) {
        return Duration.between(getMidnight(date), getMidnight(date.plusDays(1)))
                .equals(Duration.ofDays(1));
    }

    private Instant getMidnight(LocalDate date) {
        return date.atStartOfDay(parameters.timeZone()).toInstant();
    }
}
