package io.gridshed.dispatch.forecast;

import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.proto.forecast.TimeSeries;
import java.util.Collections;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/** A region's imported outdoor temperatures, observed and forecast. */
public record Temperatures(TimeSeries series) {
    /** Interpolates linearly, unless the neighboring points are too far apart. */
    public OptionalDouble findCelsius(long timeMillis) {
        int index = Collections.binarySearch(series.getTimeMillisList(), timeMillis);
        if (index >= 0) {
            return OptionalDouble.of(series.getValues(index));
        }
        int next = -index - 1;
        if (next == 0 || next == series.getValuesCount()) {
            return OptionalDouble.empty();
        }
        long gapMillis = series.getTimeMillis(next) - series.getTimeMillis(next - 1);
        double fraction = (double) (timeMillis - series.getTimeMillis(next - 1)) / gapMillis;
        return gapMillis > TimeSeriesStore.MAX_GAP.toMillis()
                ? OptionalDouble.empty()
                : OptionalDouble.of((1 - fraction) * series.getValues(next - 1) + fraction * series.getValues(next));
    }

    /** Returns the mean of the known temperatures among {@code stepCount} steps that end at {@code timeMillis}, which must have one. */
    double computeMeanCelsius(long timeMillis, int stepCount, long stepMillis) {
        return IntStream.range(0, stepCount)
                .mapToObj(step -> findCelsius(timeMillis - step * stepMillis))
                .flatMapToDouble(OptionalDouble::stream)
                .average()
                .orElseThrow();
    }
}
