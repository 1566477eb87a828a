package io.gridshed.simulator.report;

import io.gridshed.simulator.history.TruthRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The truth records of one event. Times are Unix seconds.
 *
 * @param finishedEventIds the events that had finished when this one chose its devices
 */
record TrueShed(List<TruthRecord> records, Set<String> finishedEventIds) {
    private static final int MINUTE_SECONDS = 60;
    private static final int STEP_SECONDS = 5;

    /** Sums each region's energy from {@code fromSeconds} until that region's end. */
    double sumWattHours(long fromSeconds, ToLongFunction<String> endSecondsByRegion) {
        return records.stream()
                .mapToDouble(record -> record.sumWattHours(
                        fromSeconds, endSecondsByRegion.applyAsLong(record.region()), finishedEventIds))
                .sum();
    }

    double computeMeanMegawatts(long fromSeconds, int durationSeconds) {
        return sumWattHours(fromSeconds, _ -> fromSeconds + durationSeconds) * 3600 / durationSeconds / 1e6;
    }

    /** Returns the highest mean rebound of any minute that lies between the two times, or 0. */
    double findPeakReboundMegawatts(long fromSeconds, long toSeconds) {
        return Arrays.stream(computeMinuteMegawatts(fromSeconds, toSeconds))
                .reduce(0, (peak, shed) -> Math.max(peak, -shed));
    }

    /** Returns the largest fall of the mean shed from any minute between the two times to the next minute, or 0. */
    double findPeakRampMegawatts(long fromSeconds, long toSeconds) {
        double[] means = computeMinuteMegawatts(fromSeconds, toSeconds);
        int lag = MINUTE_SECONDS / STEP_SECONDS;
        return IntStream.range(lag, means.length)
                .mapToDouble(i -> means[i - lag] - means[i])
                .reduce(0, Math::max);
    }

    private double[] computeMinuteMegawatts(long fromSeconds, long toSeconds) {
        return LongStream.iterate(
                        fromSeconds, start -> start + MINUTE_SECONDS <= toSeconds, start -> start + STEP_SECONDS)
                .mapToDouble(start -> computeMeanMegawatts(start, MINUTE_SECONDS))
                .toArray();
    }

    /** Returns the largest fall of the mean shed from one period to the next, or null if no whole period fits. */
    @Nullable
    Double findLargestFallMegawatts(long fromSeconds, long toSeconds, int periodSeconds) {
        Double largest = null;
        for (long start = fromSeconds; start + periodSeconds <= toSeconds; start += periodSeconds) {
            double fall = computeMeanMegawatts(start - periodSeconds, periodSeconds)
                    - computeMeanMegawatts(start, periodSeconds);
            largest = largest == null ? fall : Math.max(largest, fall);
        }
        return largest;
    }
}
