package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The part of an event that has its own baseline days and adjustment: the occurrences that start on one local date.
 *
 * @param readings the current device's, by the positions of the builder's calendar. Only the adjustment periods are screened.
 */
record EventDay(ProfileBuilder builder, long[] readings) {
    /** Fills {@link DeviceInputs#eventDayValues}, and returns the event's days in time order. */
    static List<EventDay> readDays(DeviceInputs device, ProfileBuilder profiles, Participant participant) {
        device.readEventDay(profiles.calendar, participant);
        return profiles.dayBuilders.isEmpty()
                ? List.of(new EventDay(profiles, device.eventDayValues))
                : profiles.dayBuilders.stream()
                        .map(builder -> new EventDay(
                                builder, readValues(device, profiles.calendar, builder.calendar, participant)))
                        .toList();
    }

    boolean hasAdjustmentReadings() {
        RuleCalendar calendar = builder.calendar;
        return ProfileBuilder.sumValues(readings, calendar.positions.measuredCount(), calendar.positionCount)
                != MISSING;
    }

    private static long[] readValues(
            DeviceInputs device, RuleCalendar wholeEvent, RuleCalendar calendar, Participant participant) {
        long[] values = new long[calendar.positionCount];
        if (!device.readings.readPositions(calendar.eventDay, values)) {
            Arrays.fill(values, MISSING);
        }
        for (int position = calendar.positions.measuredCount(); position < values.length; position++) {
            if (isAffected(
                    wholeEvent, calendar, participant, calendar.window.start() + calendar.eventDayOffsets[position])) {
                values[position] = MISSING;
            }
        }
        return values;
    }

    /** Returns whether another day of the event, its pre-cooling, another event or another region has {@code offset}. */
    private static boolean isAffected(
            RuleCalendar wholeEvent, RuleCalendar calendar, Participant participant, int offset) {
        for (RuleCalendar other : wholeEvent.dayCalendars) {
            IntervalRange measured = other.parameters.computeMeasuredRange();
            int otherOffset = offset - other.window.start();
            if (!other.equals(calendar) && otherOffset >= measured.start() && otherOffset < measured.end()) {
                return true;
            }
        }
        if (offset >= 0 && offset < wholeEvent.window.end()) {
            // Every pause is excluded, so only the shares tell whether the device was free in it.
            return IntervalShare.combineShares(participant.resolveIntervalShares(), offset, offset + 1)
                            .computeFraction()
                    < 1;
        }
        return (offset < 0
                        && offset >= -wholeEvent.positions.windowStart()
                        && Boolean.TRUE.equals(
                                wholeEvent.parameters.resolveEventFacts().hasPrecooling()))
                || participant.excludedIntervals().stream()
                        .anyMatch(excluded -> excluded.countIntervalsWithin(offset, offset + 1) > 0);
    }

    /** Joins one estimate for each of the day calendars of {@code wholeEvent}. A day without a baseline leaves its positions undefined. */
    static Estimate joinEstimates(RuleCalendar wholeEvent, List<Estimate> estimates) {
        int count = wholeEvent.positions.measuredCount();
        // A divisor of 0 is undefined.
        var joined = new Baseline(new long[count], new long[count], new long[count], new long[count], false);
        SortedSet<Integer> selectedDays = new TreeSet<>();
        List<String> adjustments = new ArrayList<>();
        int previousEnd = 0;
        for (int index = 0; index < estimates.size(); index++) {
            RuleCalendar calendar = wholeEvent.dayCalendars.get(index);
            Estimate estimate = estimates.get(index);
            int shift = wholeEvent.positions.windowStart() + calendar.window.start() - calendar.positions.windowStart();
            int start = Math.max(shift, previousEnd);
            int length = Math.min(count, shift + calendar.positions.measuredCount()) - start;
            Baseline baseline = estimate.baseline();
            if (baseline == null) {
                Arrays.fill(joined.divisors(), start, start + length, 0);
            } else {
                System.arraycopy(baseline.profile(), start - shift, joined.profile(), start, length);
                System.arraycopy(baseline.multipliers(), start - shift, joined.multipliers(), start, length);
                System.arraycopy(baseline.addends(), start - shift, joined.addends(), start, length);
                System.arraycopy(baseline.divisors(), start - shift, joined.divisors(), start, length);
            }
            previousEnd = shift + calendar.positions.windowEnd();
            estimate.selectedDays().forEach(daysAgo -> selectedDays.add(daysAgo - calendar.elapsedDayCount));
            adjustments.add(estimate.adjustment());
        }
        return new Estimate(
                estimates.getFirst().method(),
                selectedDays.isEmpty() ? null : joined,
                List.copyOf(selectedDays),
                adjustments.stream().allMatch(String::isEmpty) ? "" : String.join("; ", adjustments),
                null);
    }
}
