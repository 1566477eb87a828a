package io.gridshed.connector.ocpp;

import io.gridshed.settlement.readings.RegisterSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Decides whether a register of the whole charger continues its outlet's. Otherwise it is another meter, such as the home's. */
final class StationSamples {
    /** Beyond this the oldest sample is dropped. */
    private static final int MAX_UNDECIDED_COUNT = RegisterSet.MAX_UNVERIFIED_COUNT;

    /** Over a longer time, the outlet could have drawn the difference between two meters. */
    private static final long MAX_COMPARISON_MILLIS = 3_600_000;

    private static final int MAX_RESOLUTION_WATT_HOURS = 100;
    private static final double MILLIS_PER_HOUR = 3_600_000;

    private final int ratedWatts;
    private final List<MeterSample> undecidedSamples = new ArrayList<>();

    /** The undecided clock samples that the cell has yet to store, by time. */
    private final Map<Long, Long> unstoredWattHoursByTime = new HashMap<>();

    private boolean areStoredSamplesAdded;

    StationSamples(int ratedWatts) {
        this.ratedWatts = ratedWatts;
    }

    /** @param needsStorage whether the sample must be stored before it is acknowledged */
    void addSample(MeterSample sample, boolean needsStorage) {
        if (undecidedSamples.size() == MAX_UNDECIDED_COUNT) {
            unstoredWattHoursByTime.remove(undecidedSamples.removeFirst().timeMillis());
        }
        undecidedSamples.add(sample);
        if (needsStorage) {
            unstoredWattHoursByTime.put(sample.timeMillis(), sample.energyWattHours());
        }
    }

    /** Takes over the samples that earlier connections have left undecided. Later calls have no effect. */
    void addStoredSamples(RegisterSet stored) {
        if (!areStoredSamplesAdded) {
            areStoredSamplesAdded = true;
            stored.getUnverifiedSamples()
                    .forEach((timeMillis, wattHours) -> addSample(
                            new MeterSample(timeMillis, wattHours, MeterSample.UNKNOWN, List.of("Sample.Clock")),
                            /* needsStorage= */ false));
        }
    }

    /** Returns a copy, by time. */
    Map<Long, Long> getUnstoredSamples() {
        return Map.copyOf(unstoredWattHoursByTime);
    }

    void markSamplesStored(Map<Long, Long> wattHoursByTime) {
        unstoredWattHoursByTime.keySet().removeAll(wattHoursByTime.keySet());
    }

    /**
     * Passes the samples that continue the outlet's register to {@code consumer}, and drops those that cannot.
     *
     * @param findReference returns the time and value of the outlet's known register that is nearest to a time
     */
    void resolveSamples(LongFunction<Map.@Nullable Entry<Long, Long>> findReference, Consumer<MeterSample> consumer) {
        // An accepted sample is a reference for its neighbors, in either direction.
        for (int pass = 0; pass < 2; pass++) {
            List<MeterSample> samples = List.copyOf(undecidedSamples);
            undecidedSamples.clear();
            for (MeterSample sample : samples) {
                Map.Entry<Long, Long> reference = findReference.apply(sample.timeMillis());
                if (reference != null && isReachable(sample, reference, MAX_COMPARISON_MILLIS)) {
                    consumer.accept(sample);
                } else if (reference == null || isReachable(sample, reference, Long.MAX_VALUE)) {
                    undecidedSamples.add(sample);
                    continue;
                }
                unstoredWattHoursByTime.remove(sample.timeMillis());
            }
            Collections.reverse(undecidedSamples);
        }
    }

    private boolean isReachable(MeterSample sample, Map.Entry<Long, Long> reference, long maxElapsedMillis) {
        long elapsedMillis = Math.min(Math.abs(sample.timeMillis() - reference.getKey()) + 1000, maxElapsedMillis);
        return Math.abs(sample.energyWattHours() - reference.getValue())
                <= MAX_RESOLUTION_WATT_HOURS + 2.0 * ratedWatts * elapsedMillis / MILLIS_PER_HOUR;
    }
}
