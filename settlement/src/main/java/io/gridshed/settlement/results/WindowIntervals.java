package io.gridshed.settlement.results;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Maps the occurrences and pauses of an event to the intervals of its result. */
public final class WindowIntervals {
    private WindowIntervals() {}

    /** Returns the times in which {@code event} was in force, without rounding. */
    public static List<SummedLoad.DispatchedPeriod> listDispatchedPeriods(CellEvent event) {
        RangeSet<Long> dispatched = EventWindow.findOccurrences(event);
        dispatched.removeAll(EventWindow.findPauses(event));
        return dispatched.asRanges().stream()
                .map(range -> new SummedLoad.DispatchedPeriod(
                        Instant.ofEpochMilli(range.lowerEndpoint()), Instant.ofEpochMilli(range.upperEndpoint())))
                .toList();
    }

    /** Returns the intervals in which {@code event} was in force, rounded outward, with offset 0 at the start of {@code window}. */
    static List<IntervalRange> listOccurrences(EventWindow window, CellEvent event, long intervalMillis) {
        long windowCount = (window.endMillis() - window.startMillis()) / intervalMillis;
        return EventParticipants.mergeRanges(listDispatchedPeriods(event).stream()
                .map(period -> new IntervalRange(
                        (int) Math.clamp(
                                Math.floorDiv(period.start().toEpochMilli() - window.startMillis(), intervalMillis),
                                0,
                                windowCount),
                        (int) Math.clamp(
                                Math.ceilDiv(period.end().toEpochMilli() - window.startMillis(), intervalMillis),
                                0,
                                windowCount)))
                .toList());
    }

    /** Returns the intervals of the window that lie wholly in a pause. */
    static List<IntervalRange> listPauses(CellEvent event, VerificationParameters parameters) {
        long windowStartMillis = parameters.windowStart().toEpochMilli();
        long intervalMillis = parameters.intervalSeconds() * 1000L;
        List<IntervalRange> intervals = new ArrayList<>();
        for (Range<Long> pause : EventWindow.findPauses(event).asRanges()) {
            long start = Math.max(0, Math.ceilDiv(pause.lowerEndpoint() - windowStartMillis, intervalMillis));
            long end = Math.min(
                    parameters.countWindowIntervals(),
                    Math.floorDiv(pause.upperEndpoint() - windowStartMillis, intervalMillis));
            if (start < end) {
                intervals.add(new IntervalRange((int) start, (int) end));
            }
        }
        return intervals;
    }

    /** Returns whether {@code window} and another result's share an interval. Ramps do not count. */
    public static boolean overlapsWindow(EventWindow window, VerificationParameters other) {
        return Math.max(window.startMillis(), other.windowStart().toEpochMilli())
                < Math.min(window.endMillis(), other.windowEnd().toEpochMilli());
    }
}
