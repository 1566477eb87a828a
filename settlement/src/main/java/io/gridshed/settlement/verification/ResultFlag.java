package io.gridshed.settlement.verification;

import io.gridshed.registry.format.EnumNames;

/** A qualification of one device's result. */
public enum ResultFlag {
    /** An interval of the event window has no usable reading, and contributes no shed. */
    MISSING_READINGS,
    /** A different value arrived later for a reading of this row. The first value counts. */
    CONFLICTING_READINGS,
    /** A reading of this row is physically impossible, and is treated as missing. */
    IMPOSSIBLE_READINGS,
    /** An operator has corrected a reading of this row. */
    CORRECTED_READINGS,
    /** An interval of the event window is credited to another event, wholly or in part. */
    SHARED_INTERVALS,
    /** The same-day adjustment could not be computed. */
    UNADJUSTED,
    /** No baseline exists, so the shed is zero. */
    INSUFFICIENT_HISTORY,
    /** No control of the device's type has reported, and a day-matching method replaced them. */
    FALLBACK,
    /** The baseline is the mean of the stratum's controls, because the device has too little history. */
    NO_PROFILE,
    /** The stratum has fewer than {@code minimum_control_count} reporting controls, which widens the interval. */
    SMALL_CONTROL_GROUP,
    /** The stratum has no control in an interval, and the controls of the other strata of the device's type serve. */
    POOLED_CONTROLS,
    /** Several readings before the window's end are impossible, so all of the event's readings are treated as missing. */
    FAULTY_METER,
    /** The device has no meter: its readings are its running time multiplied by its enrolled rating. */
    ESTIMATED_FROM_RUNTIME,
    /** The window starts or ends with an even part of a longer row, as releases up to f5ea7f3c stored it. */
    SPLIT_READINGS,
    /** A reading of this row is an imported estimate. Its actual value restates the result. */
    ESTIMATED_READINGS,
    /** A long row extends beyond the window, and the device is verified over all of it. */
    EXTENDED_WINDOW,
    /** The device has neither controls nor history, and its baseline is its mean in the hour before the event. */
    METER_BEFORE,
    /** The home's devices report more energy in the window than its revenue meter does. */
    CONTRADICTED_DEVICE_METERS,
    /** Several regions had devices of the home, so its revenue meter is treated as missing. Payments use its device meters. */
    SEVERAL_REGIONS,
    /** The device had not confirmed its release at the window's end, and is verified until it did or its lease ended. */
    OVERRUN,
    /**
     * The device was selected in advance, but was offline, restricted or out of scope from the start on, and its readings show that it never
     * received the command. Its shed counts, but earns its treated homes no credit.
     */
    INELIGIBLE;

    private final String externalName = EnumNames.formatConstant(this);

    @Override
    public String toString() {
        return externalName;
    }
}
