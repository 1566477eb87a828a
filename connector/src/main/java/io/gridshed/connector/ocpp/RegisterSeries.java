package io.gridshed.connector.ocpp;

import static java.util.Comparator.comparingLong;

import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A charger's stored registers and unaligned samples, from which a boundary without an aligned sample is estimated. */
final class RegisterSeries {
    /** Beyond this the oldest sample is dropped. */
    private static final int MAX_SAMPLE_COUNT = 1024;

    private static final long MIN_INTERPOLATION_GAP_MILLIS = 60_000;
    private static final int MAX_INTERPOLATED_INTERVAL_COUNT = 3;

    private final long intervalMillis;
    private final long maxGapMillis;
    private final NavigableMap<Long, Long> wattHoursByTime = new TreeMap<>();
    private final NavigableMap<Long, Long> storedWattHoursByTime = new TreeMap<>();
    private RegisterSet stored = RegisterSet.EMPTY;

    /** No earlier boundary is estimated. */
    private long minBoundaryMillis;

    RegisterSeries(long intervalMillis) {
        this.intervalMillis = intervalMillis;
        maxGapMillis = Math.max(MIN_INTERPOLATION_GAP_MILLIS, MAX_INTERPOLATED_INTERVAL_COUNT * intervalMillis);
    }

    void addSample(long timeMillis, long energyWattHours) {
        wattHoursByTime.putIfAbsent(timeMillis, energyWattHours);
        if (wattHoursByTime.size() > MAX_SAMPLE_COUNT) {
            wattHoursByTime.pollFirstEntry();
        }
    }

    /** Returns the time and value of the sample or stored register that is nearest to {@code timeMillis}. */
    Map.@Nullable Entry<Long, Long> findNearestRegister(long timeMillis) {
        return Stream.of(wattHoursByTime, storedWattHoursByTime)
                .flatMap(values -> Stream.of(values.floorEntry(timeMillis), values.ceilingEntry(timeMillis)))
                .filter(Objects::nonNull)
                .min(comparingLong(entry -> Math.abs(entry.getKey() - timeMillis)))
                .orElse(null);
    }

    /** @param additions the registers whose merge gave {@code registers} */
    void setStoredRegisters(RegisterSet registers, List<MeterRegister> additions) {
        stored = registers;
        wattHoursByTime.keySet().removeIf(stored::isCompleteAt);
        storedWattHoursByTime.clear();
        stored.listRegisters().stream()
                .filter(register -> !stored.isInterior(register.boundaryMillis()))
                .forEach(register -> storedWattHoursByTime.put(register.boundaryMillis(), register.energyWattHours()));
        if (stored.listRegisters().size() == RegisterSet.MAX_REGISTER_COUNT) {
            // The cell would drop an older estimate.
            minBoundaryMillis = Math.max(
                    minBoundaryMillis, stored.listRegisters().getFirst().boundaryMillis());
        }
        for (MeterRegister addition : additions) {
            if (!stored.coversBoundary(addition.boundaryMillis())) {
                // The cell has dropped or refused it, and would do so again.
                minBoundaryMillis = Math.max(minBoundaryMillis, addition.boundaryMillis() + 1);
            }
        }
    }

    /** Returns estimates for the boundaries up to {@code untilMillis} that are not stored, without those in long gaps. */
    List<MeterRegister> interpolateRegisters(long untilMillis) {
        List<MeterRegister> estimates = new ArrayList<>();
        Map.Entry<Long, Long> start = null;
        var knownWattHours = new TreeMap<>(wattHoursByTime);
        knownWattHours.putAll(storedWattHoursByTime);
        for (Map.Entry<Long, Long> end : knownWattHours.entrySet()) {
            if (start != null && end.getKey() - start.getKey() <= maxGapMillis && end.getValue() >= start.getValue()) {
                for (long boundaryMillis = Math.ceilDiv(start.getKey(), intervalMillis) * intervalMillis;
                        boundaryMillis <= Math.min(end.getKey(), untilMillis);
                        boundaryMillis += intervalMillis) {
                    if (boundaryMillis >= minBoundaryMillis && !stored.coversBoundary(boundaryMillis)) {
                        estimates.add(interpolateRegister(boundaryMillis, start, end));
                    }
                }
            }
            start = end;
        }
        return estimates;
    }

    /** The result lies between the adjacent stored registers, which may be estimates from other samples. */
    private MeterRegister interpolateRegister(
            long boundaryMillis, Map.Entry<Long, Long> start, Map.Entry<Long, Long> end) {
        double fraction = (double) (boundaryMillis - start.getKey()) / (end.getKey() - start.getKey());
        long wattHours = start.getValue() + Math.round(fraction * (end.getValue() - start.getValue()));
        for (MeterRegister neighbor : stored.listRegisters()) {
            long offsetMillis = neighbor.boundaryMillis() - boundaryMillis;
            if (offsetMillis == -intervalMillis && neighbor.energyWattHours() <= end.getValue()) {
                wattHours = Math.max(wattHours, neighbor.energyWattHours());
            } else if (offsetMillis == intervalMillis && neighbor.energyWattHours() >= start.getValue()) {
                wattHours = Math.min(wattHours, neighbor.energyWattHours());
            }
        }
        return new MeterRegister(boundaryMillis, wattHours, /* isInterpolated= */ true);
    }
}
