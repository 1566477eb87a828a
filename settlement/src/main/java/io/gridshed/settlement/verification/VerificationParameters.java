package io.gridshed.settlement.verification;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedSet;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.settlement.readings.LongRow;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a result depends on besides its participants and their readings.
 *
 * @param windowStart the start of the first credited interval; every interval lies on the grid through this instant
 * @param windowEnd the end of the last credited interval
 * @param eventDays local dates of other events, which do not serve as baseline days
 * @param lookBackDays the age of the oldest day whose readings are available; a method may have a shorter limit
 * @param minimumControlCount the number of controls that a ratio needs if the standard deviation of the profiles equals their
 *     mean; a stratum with fewer reporting controls is flagged
 * @param methodVersion the version of the methods' definitions; null for version 1
 * @param event null in method version 1
 * @param source null for the devices' own meters
 */
public record VerificationParameters(
        BaselineMethod method,
        Instant windowStart,
        Instant windowEnd,
        int intervalSeconds,
        ZoneId timeZone,
        List<LocalDate> holidays,
        List<LocalDate> eventDays,
        int lookBackDays,
        int minimumControlCount,
        @Nullable Integer methodVersion,
        @Nullable EventFacts event,
        @Nullable MeterSource source) {
    /** The method version of every new result. */
    public static final int METHOD_VERSION = 6;

    public static final int MAX_LOOK_BACK_DAYS = 45;
    public static final int DEFAULT_MINIMUM_CONTROL_COUNT = 150;
    private static final Duration REBOUND_PERIOD = Duration.ofHours(3);

    public VerificationParameters {
        checkArgument(intervalSeconds > 0, "interval_seconds=%s must be positive", intervalSeconds);
        Duration windowLength = Duration.between(windowStart, windowEnd);
        checkArgument(!windowLength.isNegative(), "end=%s is before start=%s", windowEnd, windowStart);
        checkArgument(
                windowLength.compareTo(EventWindow.MAX_LENGTH) <= 0,
                "The window from start=%s to end=%s exceeds %s days",
                windowStart,
                windowEnd,
                EventWindow.MAX_LENGTH.toDays());
        checkArgument(
                windowLength.toMillis() % (intervalSeconds * 1000L) == 0,
                "The window from start=%s to end=%s is not a multiple of interval_seconds=%s",
                windowStart,
                windowEnd,
                intervalSeconds);
        checkArgument(minimumControlCount >= 1, "minimum_control_count=%s must be positive", minimumControlCount);
        checkArgument(
                methodVersion == null || (methodVersion >= 2 && methodVersion <= METHOD_VERSION),
                "method_version=%s is unknown to this release",
                methodVersion);
        source = source == MeterSource.DEVICES ? null : source;
        holidays = ImmutableSortedSet.copyOf(holidays).asList();
        eventDays = ImmutableSortedSet.copyOf(eventDays).asList();
    }

    /** Creates the parameters of the present method version, for an event that has only a window. */
    public VerificationParameters(
            BaselineMethod method,
            Instant windowStart,
            Instant windowEnd,
            int intervalSeconds,
            ZoneId timeZone,
            List<LocalDate> holidays,
            List<LocalDate> eventDays,
            int lookBackDays,
            int minimumControlCount) {
        this(
                method,
                windowStart,
                windowEnd,
                intervalSeconds,
                timeZone,
                holidays,
                eventDays,
                lookBackDays,
                minimumControlCount,
                METHOD_VERSION,
                EventFacts.NONE,
                /* source= */ null);
    }

    public VerificationParameters withLookBackDays(int days) {
        return copyParameters(days, event);
    }

    public VerificationParameters withCalendar(List<LocalDate> newHolidays, List<LocalDate> newEventDays) {
        return new VerificationParameters(
                method,
                windowStart,
                windowEnd,
                intervalSeconds,
                timeZone,
                newHolidays,
                newEventDays,
                lookBackDays,
                minimumControlCount,
                methodVersion,
                event,
                source);
    }

    public VerificationParameters withEventFacts(EventFacts facts) {
        return copyParameters(lookBackDays, facts);
    }

    /** Returns the parameters without their dependence on the time of the cut. */
    public VerificationParameters withFinishedWindow() {
        return event == null ? this : withEventFacts(event.withFinishedWindow());
    }

    public boolean usesFirstMethodVersion() {
        return methodVersion == null;
    }

    public int resolveMethodVersion() {
        return methodVersion == null ? 1 : methodVersion;
    }

    public MeterSource resolveSource() {
        return source == null ? MeterSource.DEVICES : source;
    }

    public SettlementMethod resolveSettlementMethod() {
        return new SettlementMethod(resolveSource(), method);
    }

    public EventFacts resolveEventFacts() {
        return event == null ? EventFacts.NONE : event;
    }

    /** Returns the number of intervals in the event window. */
    public int countWindowIntervals() {
        return computeIntervalOffset(windowEnd);
    }

    /** Returns the number of intervals from the window's start that get a handover adjustment. */
    public int countAdjustedIntervals() {
        return countWindowIntervals()
                + (resolveMethodVersion() < 5 ? 0 : resolveEventFacts().rampOutIntervalCount());
    }

    /** Returns the number of local dates that the window touches, at least 1. */
    public int countWindowDates() {
        LocalDate lastDate = LocalDate.ofInstant(windowEnd.minusMillis(1), timeZone);
        return 1 + (int) Math.max(0, ChronoUnit.DAYS.between(LocalDate.ofInstant(windowStart, timeZone), lastDate));
    }

    /** Returns parameters for the occurrences that start on each local date, or none unless there are several such dates. */
    List<VerificationParameters> splitByDate() {
        EventFacts facts = resolveEventFacts();
        Map<LocalDate, IntervalRange> windowsByDate = new TreeMap<>();
        for (IntervalRange occurrence : requireNonNullElse(facts.occurrences(), List.<IntervalRange>of())) {
            windowsByDate.merge(
                    LocalDate.ofInstant(computeIntervalStart(occurrence.start()), timeZone),
                    occurrence,
                    (first, last) -> new IntervalRange(first.start(), last.end()));
        }
        return windowsByDate.size() < 2
                ? List.of()
                : windowsByDate.values().stream()
                        .map(window -> new VerificationParameters(
                                method,
                                computeIntervalStart(window.start()),
                                computeIntervalStart(window.end()),
                                intervalSeconds,
                                timeZone,
                                holidays,
                                eventDays,
                                lookBackDays,
                                minimumControlCount,
                                methodVersion,
                                new EventFacts(
                                        window.start() == 0 ? facts.rampInIntervalCount() : 0,
                                        facts.rampOutIntervalCount(),
                                        0,
                                        List.of(),
                                        List.of()),
                                source))
                        .toList();
    }

    /** Returns the offsets of the ramp-in, the window, the ramp-out and the rebound period. */
    public IntervalRange computeMeasuredRange() {
        EventFacts facts = resolveEventFacts();
        return new IntervalRange(
                -facts.rampInIntervalCount(),
                countWindowIntervals() + facts.rampOutIntervalCount() + countReboundIntervals());
    }

    /** Returns how many intervals before the ramp-in are read, because a long row that reaches into the event can start there. */
    public int countLeadIntervals() {
        return resolveMethodVersion() < 4 ? 0 : LongRow.countMarginIntervals(intervalSeconds);
    }

    /** Returns the offsets of the lead intervals and the measured range. */
    public IntervalRange computeComparedRange() {
        IntervalRange measured = computeMeasuredRange();
        return new IntervalRange(measured.start() - countLeadIntervals(), measured.end());
    }

    /** Returns the offsets of the method's adjustment periods. */
    public List<IntervalRange> listAdjustmentRanges() {
        return DayMatchingRule.getRule(method).adjustmentPeriods().stream()
                .map(this::computeAdjustmentRange)
                .toList();
    }

    IntervalRange computeAdjustmentRange(DayMatchingRule.Period period) {
        Instant origin = period.startHour() < 0 ? windowStart : windowEnd;
        return new IntervalRange(
                computeIntervalOffset(origin.plus(Duration.ofHours(period.startHour()))),
                computeIntervalOffset(origin.plus(Duration.ofHours(period.endHour()))));
    }

    public int countReboundIntervals() {
        return Math.toIntExact(Math.ceilDiv(REBOUND_PERIOD.toSeconds(), intervalSeconds));
    }

    public EventPeriod findPeriod(int intervalOffset) {
        EventFacts facts = resolveEventFacts();
        if (intervalOffset < 0) {
            return intervalOffset < -facts.rampInIntervalCount() ? EventPeriod.HISTORY : EventPeriod.RAMP_IN;
        }
        int offsetFromEnd = intervalOffset - countWindowIntervals();
        if (offsetFromEnd < 0) {
            return EventPeriod.EVENT;
        }
        return offsetFromEnd < facts.rampOutIntervalCount() ? EventPeriod.RAMP_OUT : EventPeriod.AFTER;
    }

    /** Returns the period in which a reading counts that covers the offsets from {@code start} to {@code end}, exclusive. */
    public EventPeriod findPeriod(int start, int end) {
        if (new IntervalRange(start, end).countIntervalsWithin(0, countWindowIntervals()) > 0) {
            return EventPeriod.EVENT;
        }
        return findPeriod(start < 0 ? Math.min(end, 0) - 1 : start);
    }

    /** Returns the start of the interval at {@code intervalOffset}, where 0 is the window's first interval. */
    public Instant computeIntervalStart(int intervalOffset) {
        return windowStart.plusSeconds((long) intervalOffset * intervalSeconds);
    }

    /** Returns the offset of the interval that contains {@code instant}. */
    public int computeIntervalOffset(Instant instant) {
        return Math.toIntExact(
                Math.floorDiv(instant.toEpochMilli() - windowStart.toEpochMilli(), intervalSeconds * 1000L));
    }

    private VerificationParameters copyParameters(int days, @Nullable EventFacts facts) {
        return new VerificationParameters(
                method,
                windowStart,
                windowEnd,
                intervalSeconds,
                timeZone,
                holidays,
                eventDays,
                days,
                minimumControlCount,
                methodVersion,
                facts,
                source);
    }
}
