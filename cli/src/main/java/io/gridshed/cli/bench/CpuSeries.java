package io.gridshed.cli.bench;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The cumulative CPU time of a set of processes, interpolated between samples. Thread-safe. */
public final class CpuSeries {
    private final NavigableMap<Double, Double> cpuSecondsByTime = new TreeMap<>();

    public synchronized void addSample(double timeSeconds, double cpuSeconds) {
        cpuSecondsByTime.put(timeSeconds, cpuSeconds);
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
