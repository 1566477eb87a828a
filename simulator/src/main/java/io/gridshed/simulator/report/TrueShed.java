package io.gridshed.simulator.report;

import io.gridshed.simulator.history.TruthRecord;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The truth records of one event. Times are Unix seconds.
 *
 * @param finishedEventIds the events that had finished when this one chose its devices
 */
record TrueShed(List<TruthRecord> records, Set<String> finishedEventIds) {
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
