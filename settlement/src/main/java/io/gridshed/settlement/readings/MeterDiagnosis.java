package io.gridshed.settlement.readings;

import java.util.List;

/** How a meter appears to be faulty. Nodes exchange ordinals, so new constants go last. */
public enum MeterDiagnosis {
    /** Readings are above the enrolled range. */
    ABOVE_RANGE,
    /** Readings are below the enrolled range: the sign is reversed, or the home exports and is not enrolled for it. */
    BELOW_RANGE,
    /** Every reading has the same value, which is not 0. */
    CONSTANT,
    /** Every reading of a thermostat or water heater is 0. */
    ZERO,
    /** The newest reported power is outside the enrolled range, although the readings show no fault. */
    POWER_OUT_OF_RANGE;

    /** All constants, indexed by ordinal. */
    public static final List<MeterDiagnosis> ALL = List.of(values());
}
