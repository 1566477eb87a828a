package io.gridshed.cli.bench;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The cumulative CPU time of a set of processes, interpolated between samples. Thread-safe. */
public final class CpuSeries {
    /** Covers a step's pushes and retransmissions, and ends before the event's second round. */
    static final double STEP_WINDOW_SECONDS = 8;

    private final NavigableMap<Double, Double> cpuSecondsByTime = new TreeMap<>();

    public synchronized void addSample(double timeSeconds, double cpuSeconds) {
        cpuSecondsByTime.put(timeSeconds, cpuSeconds);
    }

    /** Returns the mean number of busy cores in the window that ends at {@code stepSeconds}. */
    double getCoreCountBefore(double stepSeconds) {
        return (getCpuSeconds(stepSeconds) - getCpuSeconds(stepSeconds - STEP_WINDOW_SECONDS)) / STEP_WINDOW_SECONDS;
    }

    /** Returns the CPU time in the window that starts at {@code stepSeconds}, less that in the window before it. */
    double getAddedCpuSeconds(double stepSeconds) {
        return (getCoreCountBefore(stepSeconds + STEP_WINDOW_SECONDS) - getCoreCountBefore(stepSeconds))
                * STEP_WINDOW_SECONDS;
    }

    /** Returns NaN outside the sampled range. */
    public synchronized double getCpuSeconds(double timeSeconds) {
        Map.Entry<Double, Double> before = cpuSecondsByTime.floorEntry(timeSeconds);
        Map.Entry<Double, Double> after = cpuSecondsByTime.higherEntry(timeSeconds);
        if (before == null || after == null) {
            return Double.NaN;
        }
        double fraction = (timeSeconds - before.getKey()) / (after.getKey() - before.getKey());
        return before.getValue() + fraction * (after.getValue() - before.getValue());
    }
}
