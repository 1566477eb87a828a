package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.TreatedSums;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The treated devices' sums for each interval, from the start of the ramp-in. The rebound period is listed as far as it has
 * readings. Each sum is rounded once, so the shed of the window's intervals differs from the total of the rounded rows.
 *
 * @param shedWh {@code baselineWh} less {@code loadWh}; rebound is negative
 * @param deviceCounts the devices in the sums: those that have a baseline and a usable reading that belongs to the event
 */
public record IntervalSeries(
        Instant start, List<Long> baselineWh, List<Long> loadWh, List<Long> shedWh, List<Long> deviceCounts) {
    static IntervalSeries createSeries(VerificationParameters parameters, TreatedSums sums) {
        IntervalRange measured = parameters.computeMeasuredRange();
        int count = measured.countIntervals();
        int reboundStart = count - parameters.countReboundIntervals();
        while (count > reboundStart && sums.getDeviceCount(count - 1) == 0) {
            count--;
        }
        return new IntervalSeries(
                parameters.computeIntervalStart(measured.start()),
                listValues(count, position -> Math.round(sums.getBaselineWh(position))),
                listValues(count, sums::getLoadWh),
                listValues(count, position -> Math.round(sums.getBaselineWh(position)) - sums.getLoadWh(position)),
                listValues(count, sums::getDeviceCount));
    }

    private static List<Long> listValues(int count, IntToLongFunction getValue) {
        return IntStream.range(0, count).mapToLong(getValue).boxed().toList();
    }
}
