package io.gridshed.core.readings;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/** The meters of a region whose recent readings show a fault, as {@link MeterSurveyor} found them. Immutable. */
public final class MeterSurvey {
    private final Map<MeterDiagnosis, BitSet> devicesByDiagnosis;
    private final BitSet disqualifiedDevices;

    MeterSurvey(Map<MeterDiagnosis, BitSet> devicesByDiagnosis, BitSet disqualifiedDevices) {
        this.devicesByDiagnosis = devicesByDiagnosis;
        this.disqualifiedDevices = disqualifiedDevices;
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

    public int countDisqualifiedDevices() {
        return disqualifiedDevices.cardinality();
    }
}
