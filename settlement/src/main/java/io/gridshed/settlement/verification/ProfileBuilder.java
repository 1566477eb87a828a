package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import io.gridshed.settlement.verification.DayMatchingRule.Screening;
import io.gridshed.settlement.verification.DayMatchingRule.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects a device's baseline days under one rule and averages them. It reuses its buffers from device to device. */
final class ProfileBuilder {
    /** Profile values are watt-hours times this, the least common multiple of 1 to 10, so that every mean is exact. */
    static final long PROFILE_SCALE = 2520;

    private static final Comparator<EligibleDay> MOST_RECENT_FIRST = Comparator.comparingInt(EligibleDay::daysAgo);
    private static final Comparator<EligibleDay> HIGHEST_FIRST =
            Comparator.comparingLong(EligibleDay::rankingEnergy).reversed().thenComparing(MOST_RECENT_FIRST);
    private static final Comparator<EligibleDay> LOWEST_FIRST =
            Comparator.comparingLong(EligibleDay::rankingEnergy).thenComparing(MOST_RECENT_FIRST);

    /** @param values the scaled mean at each position, or MISSING; valid until the builder's next call */
    record Profile(long[] values, List<Integer> selectedDays) {}

    private record EligibleDay(int daysAgo, long rankingEnergy, long[] values) {}

    final RuleCalendar calendar;

    /** Those of {@link RuleCalendar#dayCalendars}. */
    final List<ProfileBuilder> dayBuilders;

    private final PageReadings readings;
    private final long[] @Nullable [] valuesByDaysAgo = new long[VerificationParameters.MAX_LOOK_BACK_DAYS + 1][];
    private final long[] profileValues;

    ProfileBuilder(RuleCalendar calendar, PageReadings readings) {
        this.calendar = calendar;
        this.readings = readings;
        dayBuilders = calendar.dayCalendars.stream()
                .map(day -> new ProfileBuilder(day, readings))
                .toList();
        profileValues = new long[calendar.positionCount];
    }

    /** Returns the current device's profile, or null if it has too few eligible days. */
    @Nullable
    Profile buildProfile() {
        Selection selection = calendar.selection;
        List<EligibleDay> days = collectLatestDays();
        if (calendar.rule.screening() == Screening.ERCOT) {
            if (days.size() < selection.latestCount()) {
                return null;
            }
            keepFirst(days, LOWEST_FIRST, days.size() - 1);
        }
        if (days.size() > selection.keptCount()) {
            keepFirst(days, HIGHEST_FIRST, selection.keptCount());
        }
        if (days.size() < selection.minimumCount() && !calendar.substituteDays.isEmpty()) {
            calendar.substituteDays.stream()
                    .flatMap(day -> Stream.ofNullable(readEligibleDay(day)))
                    .sorted(HIGHEST_FIRST)
                    .limit(selection.minimumCount() - days.size())
                    .forEach(days::add);
        }
        if (days.size() < selection.minimumCount()) {
            return null;
        }
        days.sort(MOST_RECENT_FIRST);
        return averageDays(days, selection.weightsInTenths());
    }

    /** Returns the current device's latest eligible days, and its substitutes if those are too few. It ignores their energy. */
    List<Integer> listEligibleDays() {
        List<Integer> daysAgo = new ArrayList<>();
        for (ReferenceDay day : calendar.candidateDays) {
            if (daysAgo.size() < calendar.selection.latestCount() && readEligibleDay(day) != null) {
                daysAgo.add(day.daysAgo());
            }
        }
        if (daysAgo.size() < calendar.selection.minimumCount()) {
            calendar.substituteDays.stream()
                    .filter(day -> readEligibleDay(day) != null)
                    .forEach(day -> daysAgo.add(day.daysAgo()));
        }
        return daysAgo;
    }

    private List<EligibleDay> collectLatestDays() {
        long peakEnergy = findPeakEnergy();
        List<EligibleDay> days = new ArrayList<>(calendar.selection.latestCount());
        for (ReferenceDay candidate : calendar.candidateDays) {
            EligibleDay day = readings.mayHaveReadings(candidate) ? readEligibleDay(candidate) : null;
            if (day == null
                    || (peakEnergy != MISSING
                            && 4 * day.rankingEnergy < peakEnergy * calendar.positions.countWindowIntervals())) {
                continue;
            }
            days.add(day);
            if (days.size() == calendar.selection.latestCount() && !discardLowDays(days)) {
                return days;
            }
        }
        while (discardLowDays(days)) {
            // No older day is left as a replacement, and each discard raises the mean.
        }
        return days;
    }

    /** Applies PJM's rule that a day below a quarter of the candidates' mean is no candidate. */
    private boolean discardLowDays(List<EligibleDay> days) {
        if (calendar.rule.screening() != Screening.PJM) {
            return false;
        }
        long totalEnergy = days.stream().mapToLong(EligibleDay::rankingEnergy).sum();
        int dayCount = days.size();
        return totalEnergy > 0 && days.removeIf(day -> 4L * dayCount * day.rankingEnergy < totalEnergy);
    }

    /** Returns the highest window interval of the calendar's peak days, or MISSING. */
    private long findPeakEnergy() {
        long peakEnergy = MISSING;
        for (ReferenceDay day : calendar.peakDays) {
            long[] values = getBuffer(day);
            if (readBaselineDay(day, values)) {
                for (int position = calendar.positions.windowStart();
                        position < calendar.positions.windowEnd();
                        position++) {
                    peakEnergy = Math.max(peakEnergy, values[position]);
                }
            }
        }
        return peakEnergy;
    }

    private @Nullable EligibleDay readEligibleDay(ReferenceDay day) {
        long[] values = getBuffer(day);
        Positions positions = calendar.positions;
        // A day without any reading would be eligible for an event without any interval.
        if ((positions.windowEnd() == positions.rampInStart() && !calendar.parameters.usesFirstMethodVersion())
                || !readBaselineDay(day, values)
                || sumValues(values, positions.rampInStart(), positions.windowStart()) == MISSING
                || sumValues(values, positions.measuredCount(), calendar.positionCount) == MISSING) {
            return null;
        }
        long energy = sumValues(values, positions.windowStart(), positions.windowEnd());
        if (energy != MISSING && calendar.rule.screening() == Screening.ERCOT) {
            energy = readings.sumWholeDay(day);
        }
        return energy == MISSING ? null : new EligibleDay(day.daysAgo(), energy, values);
    }

    /** The store may hold readings of an excluded day that only waited there for their owner. */
    private boolean readBaselineDay(ReferenceDay day, long[] values) {
        return (calendar.parameters.resolveMethodVersion() < 4 || !readings.hasExcludedInterval(day))
                && readings.readPositions(day, values);
    }

    private Profile averageDays(List<EligibleDay> days, List<Integer> weightsInTenths) {
        Arrays.fill(profileValues, 0);
        List<Integer> selectedDays = new ArrayList<>(days.size());
        for (int index = 0; index < days.size(); index++) {
            long weight = weightsInTenths.isEmpty()
                    ? PROFILE_SCALE / days.size()
                    : PROFILE_SCALE / 10 * weightsInTenths.get(index);
            long[] values = days.get(index).values;
            for (int position = 0; position < values.length; position++) {
                // Only lead, ramp-out and rebound positions can be missing on an eligible day.
                boolean isMissing = values[position] == MISSING || profileValues[position] == MISSING;
                profileValues[position] = isMissing ? MISSING : profileValues[position] + weight * values[position];
            }
            selectedDays.add(days.get(index).daysAgo);
        }
        return new Profile(profileValues, selectedDays);
    }

    private long[] getBuffer(ReferenceDay day) {
        long[] buffer = valuesByDaysAgo[day.daysAgo()];
        if (buffer == null) {
            buffer = new long[calendar.positionCount];
            valuesByDaysAgo[day.daysAgo()] = buffer;
        }
        return buffer;
    }

    private static void keepFirst(List<EligibleDay> days, Comparator<EligibleDay> order, int count) {
        days.sort(order);
        days.subList(count, days.size()).clear();
    }

    /** Returns the sum from {@code start} to {@code end}, or MISSING if any value is. */
    static long sumValues(long[] values, int start, int end) {
        long sum = 0;
        for (int position = start; position < end; position++) {
            if (values[position] == MISSING) {
                return MISSING;
            }
            sum += values[position];
        }
        return sum;
    }
}
