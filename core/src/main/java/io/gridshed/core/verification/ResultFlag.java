package io.gridshed.core.verification;

import io.gridshed.core.format.EnumNames;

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
    /** An interval of the event window is credited to another event. */
    SHARED_INTERVALS,
    /** The same-day adjustment could not be computed. */
    UNADJUSTED,
    /** No baseline exists, so the shed is zero. */
    INSUFFICIENT_HISTORY,
    /** The control group was unusable, and a day-matching method replaced it. */
    FALLBACK,
    /** The baseline is the mean of the stratum's controls, because the device has too little history. */
    NO_PROFILE,
    /** The control group is below the minimum size, but was used because the fallback lacks history too. */
    SMALL_CONTROL_GROUP;

    private final String externalName = EnumNames.formatConstant(this);

    @Override
    public String toString() {
        return externalName;
    }
}
