package io.gridshed.core.verification;

import static io.gridshed.core.verification.PageReadings.MISSING;

import java.util.BitSet;
import java.util.List;

/**
 * Which of a participant's readings a day-matching method can use. Meters with equal shapes can be verified as one summed meter,
 * because the sum then lacks nothing that the method would use of any of them.
 *
 * @param eligibleDays the days from which the method selects, as days before the event day
 * @param usableOffsets the intervals of the window that have a usable reading which belongs to the event
 * @param longRows those that overlap the window
 * @param hasAdjustmentReadings whether the adjustment periods are complete and free of other events
 */
public record InputShape(
        List<Integer> eligibleDays,
        BitSet usableOffsets,
        List<IntervalRange> longRows,
        boolean hasAdjustmentReadings,
        List<IntervalRange> excludedIntervals,
        List<IntervalShare> intervalShares) {
    static InputShape readShape(DeviceInputs device, Participant participant) {
        RuleCalendar calendar = device.methodProfiles.calendar;
        device.selectDevice(participant);
        device.readEventDay(calendar, participant);
        int windowStart = device.positions.windowStart();
        int windowCount = device.positions.countWindowIntervals();
        var usableOffsets = new BitSet();
        for (int offset = 0; offset < windowCount; offset++) {
            usableOffsets.set(offset, device.eventDayValues[windowStart + offset] != MISSING);
        }
        return new InputShape(
                device.methodProfiles.listEligibleDays(),
                usableOffsets,
                device.credit.getLongRows().stream()
                        .map(row -> new IntervalRange(row.start() - windowStart, row.end() - windowStart))
                        .filter(row -> row.countIntervalsWithin(0, windowCount) > 0)
                        .toList(),
                ProfileBuilder.sumValues(
                                device.eventDayValues, device.positions.measuredCount(), calendar.positionCount)
                        != MISSING,
                participant.excludedIntervals(),
                // A market settles no overrun.
                participant.resolveIntervalShares().stream()
                        .filter(share -> share.start() < windowCount || !share.settlesOverrun(windowCount))
                        .toList());
    }
}
