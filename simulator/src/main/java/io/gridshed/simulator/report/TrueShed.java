package io.gridshed.simulator.report;

import io.gridshed.simulator.history.TruthRecord;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The truth records of one event. Times are Unix seconds. */
record TrueShed(List<TruthRecord> records) {
    /** Sums each region's energy from {@code fromSeconds} until that region's end. */
    double sumWattHours(long fromSeconds, ToLongFunction<String> endSecondsByRegion) {
        double sum = 0;
        for (TruthRecord record : records) {
            long endIndex = Math.min(
                    record.shedWattHours().length,
                    endSecondsByRegion.applyAsLong(record.region()) - record.startSeconds());
            for (long index = Math.max(0, fromSeconds - record.startSeconds()); index < endIndex; index++) {
                sum += record.shedWattHours()[(int) index];
            }
        }
        return sum;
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
