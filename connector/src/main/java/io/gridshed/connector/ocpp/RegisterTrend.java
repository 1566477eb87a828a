package io.gridshed.connector.ocpp;

import java.util.ArrayList;
import java.util.List;

/** Bounds a charger's power by consecutive samples of a register whose resolution and update interval are unknown. */
final class RegisterTrend {
    private static final long MIN_MEAN_DURATION_MILLIS = 20_000;

    /** Covers timestamps in whole seconds, and the age of the register's value. */
    private static final long TIMING_ERROR_MILLIS = 2000;

    private static final int MAX_SAMPLE_COUNT = 64;
    private static final double MILLIS_PER_HOUR = 3_600_000;

    private final List<MeterSample> samples = new ArrayList<>();

    void addSample(MeterSample sample) {
        if (!samples.isEmpty()
                && (sample.timeMillis() < samples.getLast().timeMillis()
                        || sample.energyWattHours() < samples.getLast().energyWattHours())) {
            samples.clear();
        } else if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.add(sample);
    }

    void clearSamples() {
        samples.clear();
    }

    /** Returns whether the mean power between any earlier sample and the last one is in the range. */
    boolean hasMeanPowerBetween(int minWatts, int maxWatts) {
        return samples.stream().anyMatch(start -> {
            long durationMillis = samples.getLast().timeMillis() - start.timeMillis();
            double watts =
                    (samples.getLast().energyWattHours() - start.energyWattHours()) * MILLIS_PER_HOUR / durationMillis;
            return durationMillis >= MIN_MEAN_DURATION_MILLIS && watts >= minWatts && watts <= maxWatts;
        });
    }

    /** Returns whether the power has certainly exceeded {@code watts}. The largest step is left out, since it may predate the samples. */
    boolean provesPowerAbove(int watts) {
        long maxStepWattHours = 0;
        for (int index = samples.size() - 2; index >= 0; index--) {
            MeterSample start = samples.get(index);
            maxStepWattHours =
                    Math.max(maxStepWattHours, samples.get(index + 1).energyWattHours() - start.energyWattHours());
            long wattHours = samples.getLast().energyWattHours() - start.energyWattHours() - maxStepWattHours;
            long durationMillis = samples.getLast().timeMillis() - start.timeMillis() + TIMING_ERROR_MILLIS;
            if (wattHours * MILLIS_PER_HOUR / durationMillis > watts) {
                return true;
            }
        }
        return false;
    }
}
