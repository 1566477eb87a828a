package io.gridshed.simulator.report;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Exact percentiles of durations in seconds, which may be infinite. */
final class Samples {
    private final DoubleArrayList values = new DoubleArrayList();

    void addValue(double seconds) {
        values.add(seconds);
    }

    int getCount() {
        return values.size();
    }

    /** Returns the smallest value that at least {@code percent} of the values do not exceed, or null. */
    @Nullable
    Double getPercentile(int percent) {
        if (values.isEmpty()) {
            return null;
        }
        Arrays.sort(values.elements(), 0, values.size());
        return values.getDouble((int) Math.ceilDiv((long) percent * values.size(), 100) - 1);
    }
}
