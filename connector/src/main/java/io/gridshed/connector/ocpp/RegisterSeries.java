package io.gridshed.connector.ocpp;

import io.gridshed.core.readings.MeterRegister;
import io.gridshed.core.readings.RegisterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A charger's stored registers and unaligned samples, from which a boundary without an aligned sample is estimated. */
final class RegisterSeries {
    /** Beyond this the oldest sample is dropped. */
    private static final int MAX_SAMPLE_COUNT = 1024;

    private static final long MIN_INTERPOLATION_GAP_MILLIS = 60_000;
    private static final int MAX_INTERPOLATED_INTERVAL_COUNT = 3;

    private final long intervalMillis;
    private final long maxGapMillis;
    private final NavigableMap<Long, Long> wattHoursByTime = new TreeMap<>();
    private RegisterSet stored = RegisterSet.EMPTY;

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

    RegisterSet getStoredRegisters() {
        return stored;
    }

    void setStoredRegisters(RegisterSet registers) {
        stored = registers;
        wattHoursByTime.keySet().removeIf(stored::isCompleteAt);
        if (stored.listRegisters().size() == RegisterSet.MAX_REGISTER_COUNT) {
            // The cell would drop an older estimate.
            wattHoursByTime
                    .headMap(stored.listRegisters().getFirst().boundaryMillis())
                    .clear();
        }
        stored.listRegisters().stream()
                .filter(register -> !stored.isInterior(register.boundaryMillis()))
                .forEach(register -> wattHoursByTime.put(register.boundaryMillis(), register.energyWattHours()));
    }

    /** Returns estimates for the boundaries up to {@code untilMillis} that are not stored, without those in long gaps. */
    List<MeterRegister> interpolateRegisters(long untilMillis) {
        List<MeterRegister> estimates = new ArrayList<>();
        Map.Entry<Long, Long> start = null;
        for (Map.Entry<Long, Long> end : wattHoursByTime.entrySet()) {
            if (start != null && end.getKey() - start.getKey() <= maxGapMillis && end.getValue() >= start.getValue()) {
                for (long boundaryMillis = Math.ceilDiv(start.getKey(), intervalMillis) * intervalMillis;
                        boundaryMillis <= Math.min(end.getKey(), untilMillis);
                        boundaryMillis += intervalMillis) {
                    if (!stored.coversBoundary(boundaryMillis)) {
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
