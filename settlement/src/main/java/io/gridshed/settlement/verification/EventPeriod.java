package io.gridshed.settlement.verification;

import io.gridshed.registry.format.EnumNames;

/** The part of an event in which an interval lies. */
public enum EventPeriod {
    HISTORY,
    RAMP_IN,
    /** The window, whose shed is the one that is settled. */
    EVENT,
    /** The restore window, or the ramp of a cancel. */
    RAMP_OUT,
    AFTER;

    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}
