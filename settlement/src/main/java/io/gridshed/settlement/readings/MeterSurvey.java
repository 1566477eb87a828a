package io.gridshed.settlement.readings;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/** The meters of a region whose recent readings show a fault, as {@link MeterSurveyor} found them. Immutable. */
public final class MeterSurvey {
    private final Map<MeterDiagnosis, BitSet> devicesByDiagnosis;
    private final BitSet disqualifiedDevices;
    private final BitSet devicesWithHistory;

    MeterSurvey(Map<MeterDiagnosis, BitSet> devicesByDiagnosis, BitSet disqualifiedDevices, BitSet devicesWithHistory) {
        this.devicesByDiagnosis = devicesByDiagnosis;
        this.disqualifiedDevices = disqualifiedDevices;
        this.devicesWithHistory = devicesWithHistory;
    }

    public Optional<MeterDiagnosis> findDiagnosis(int deviceIndex) {
        for (Map.Entry<MeterDiagnosis, BitSet> entry : devicesByDiagnosis.entrySet()) {
            if (entry.getValue().get(deviceIndex)) {
                return Optional.of(entry.getKey());
            }
        }
        return Optional.empty();
    }

    /** Returns a copy of the devices that have a diagnosis, and enough history to be kept out of events for it. */
    public BitSet copyDisqualifiedDevices() {
        return (BitSet) disqualifiedDevices.clone();
    }

    /** Returns a copy of the devices that have enough history for a diagnosis. */
    public BitSet copyDevicesWithHistory() {
        return (BitSet) devicesWithHistory.clone();
    }

    public int countDisqualifiedDevices() {
        return disqualifiedDevices.cardinality();
    }
}
