package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import java.util.BitSet;
import java.util.List;

/**
 * Which of a participant's readings a day-matching method can use. Meters with equal shapes can be verified as one summed meter,
 * because the sum then lacks nothing that the method would use of any of them.
 *
 * @param eligibleDays for each {@link EventDay}, the days from which the method selects, as days before it
 * @param usableOffsets the intervals of the window that have a usable reading which belongs to the event
 * @param longRows those that overlap the window
 * @param hasAdjustmentReadings for each {@link EventDay}, whether the adjustment periods are complete and free of other events
 */
public record InputShape(
        boolean isBattery,
        List<List<Integer>> eligibleDays,
        BitSet usableOffsets,
        List<IntervalRange> longRows,
        List<Boolean> hasAdjustmentReadings,
        List<IntervalRange> excludedIntervals,
        List<IntervalShare> intervalShares) {
    /** Describes the sum of the members that have this shape. */
    public Participant createMeter(int index) {
        return Participant.createMarketMeter(index, isBattery, excludedIntervals, intervalShares);
    }

    static InputShape readShape(DeviceInputs device, Participant participant) {
        device.selectDevice(participant);
        List<EventDay> days = EventDay.readDays(
                device, participant.hasBatteryType() ? device.averageProfiles : device.methodProfiles, participant);
        int windowStart = device.positions.windowStart();
        int windowCount = device.positions.countWindowIntervals();
        var usableOffsets = new BitSet();
        for (int offset = 0; offset < windowCount; offset++) {
            usableOffsets.set(offset, device.eventDayValues[windowStart + offset] != MISSING);
        }
        return new InputShape(
                participant.hasBatteryType(),
                days.stream().map(day -> day.builder().listEligibleDays()).toList(),
                usableOffsets,
                device.credit.getLongRows().stream()
                        .map(row -> new IntervalRange(row.start() - windowStart, row.end() - windowStart))
                        .filter(row -> row.countIntervalsWithin(0, windowCount) > 0)
                        .toList(),
                days.stream().map(EventDay::hasAdjustmentReadings).toList(),
                participant.excludedIntervals(),
                // A market settles no overrun.
                participant.resolveIntervalShares().stream()
                        .filter(share -> share.start() < windowCount || !share.settlesOverrun(windowCount))
                        .toList());
    }
}
