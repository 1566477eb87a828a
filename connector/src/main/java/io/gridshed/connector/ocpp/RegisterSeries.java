package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.MeterRegister;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The registers that a charger has reported and that no stored boundary covers yet. */
final class RegisterSeries {
    /** Beyond this the oldest sample is dropped, but that of a boundary only if there is no other. */
    private static final int MAX_SAMPLE_COUNT = 1024;

    private static final long MAX_ALIGNMENT_ERROR_MILLIS = 3000;
    private static final long MIN_INTERPOLATION_GAP_MILLIS = 60_000;
    private static final int MAX_INTERPOLATED_INTERVAL_COUNT = 3;

    private final long intervalMillis;
    private final NavigableMap<Long, Long> wattHoursByTime = new TreeMap<>();

    RegisterSeries(long intervalMillis) {
        this.intervalMillis = intervalMillis;
    }

    /** Returns whether the sample counts as a boundary's register. The first one of a boundary is kept. */
    boolean addSample(long timeMillis, long energyWattHours) {
        long offsetMillis = timeMillis % intervalMillis;
        boolean isAligned = offsetMillis <= Math.min(MAX_ALIGNMENT_ERROR_MILLIS, intervalMillis / 100);
        wattHoursByTime.putIfAbsent(isAligned ? timeMillis - offsetMillis : timeMillis, energyWattHours);
        if (wattHoursByTime.size() > MAX_SAMPLE_COUNT) {
            wattHoursByTime.remove(wattHoursByTime.keySet().stream()
                    .filter(time -> time % intervalMillis != 0)
                    .findFirst()
                    .orElse(wattHoursByTime.firstKey()));
        }
        return isAligned;
    }

    /** Replaces all samples up to a boundary by the register that the cell has stored for it. */
    void continueFrom(MeterRegister stored) {
        wattHoursByTime.headMap(stored.boundaryMillis()).clear();
        wattHoursByTime.put(stored.boundaryMillis(), stored.energyWattHours());
    }

    /**
     * Returns the registers of the boundaries after {@code afterMillis}, without those in long gaps. The list ends with
     * the first interpolated one, for which another process may have stored a different value.
     *
     * @param completeUntilMillis the latest boundary up to which no further sample is expected
     */
    List<MeterRegister> listRegisters(long afterMillis, long completeUntilMillis) {
        List<MeterRegister> registers = new ArrayList<>();
        long maxGapMillis = Math.max(MIN_INTERPOLATION_GAP_MILLIS, MAX_INTERPOLATED_INTERVAL_COUNT * intervalMillis);
        Map.Entry<Long, Long> previous = null;
        for (Map.Entry<Long, Long> sample : wattHoursByTime.tailMap(afterMillis).entrySet()) {
            long timeMillis = sample.getKey();
            if (previous != null) {
                long boundaryMillis = (previous.getKey() / intervalMillis + 1) * intervalMillis;
                long gapMillis = timeMillis - previous.getKey();
                long gapWattHours = sample.getValue() - previous.getValue();
                if (boundaryMillis < timeMillis && gapMillis <= maxGapMillis && gapWattHours >= 0) {
                    if (boundaryMillis <= completeUntilMillis) {
                        long wattHours = previous.getValue()
                                + Math.round((double) gapWattHours * (boundaryMillis - previous.getKey()) / gapMillis);
                        registers.add(new MeterRegister(boundaryMillis, wattHours, /* isInterpolated= */ true));
                    }
                    break;
                }
            }
            if (timeMillis > afterMillis && timeMillis <= completeUntilMillis && timeMillis % intervalMillis == 0) {
                registers.add(new MeterRegister(timeMillis, sample.getValue(), /* isInterpolated= */ false));
            }
            previous = sample;
        }
        return registers;
    }
}
