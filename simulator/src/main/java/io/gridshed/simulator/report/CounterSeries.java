package io.gridshed.simulator.report;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The samples of one process's cumulative counter. */
final class CounterSeries {
    private static final long MAX_SAMPLE_AGE_MICROS = 5_000_000;

    private final NavigableMap<Long, Double> valuesByMicros = new TreeMap<>();

    /** The increase of a counter between two samples; NaN if it is unknown. */
    record Increase(double amount, double seconds) {
        double getRate() {
            return amount / seconds;
        }
    }

    void addSample(long timeMicros, double value) {
        valuesByMicros.put(timeMicros, value);
    }

    /** Returns whether the process answered at any time that {@link #getIncrease} would use. */
    boolean hasSamples(long startMicros, long endMicros) {
        return !valuesByMicros
                .subMap(startMicros - MAX_SAMPLE_AGE_MICROS, endMicros)
                .isEmpty();
    }

    /**
     * Compares the last samples before the two times. Interpolation would move part of a burst into the time before it.
     * The result is unknown if the process stopped answering or restarted.
     */
    Increase getIncrease(long startMicros, long endMicros) {
        Map.Entry<Long, Double> first = valuesByMicros.floorEntry(startMicros);
        Map.Entry<Long, Double> last = valuesByMicros.floorEntry(endMicros);
        if (first == null
                || last == null
                || startMicros - first.getKey() > MAX_SAMPLE_AGE_MICROS
                || endMicros - last.getKey() > MAX_SAMPLE_AGE_MICROS
                || last.getValue() < first.getValue()) {
            return new Increase(Double.NaN, Double.NaN);
        }
        return new Increase(last.getValue() - first.getValue(), (last.getKey() - first.getKey()) / 1e6);
    }
}
