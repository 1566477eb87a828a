package io.gridshed.simulator.appliance;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;

import org.jspecify.annotations.Nullable;

/**
 * An item of the scenario key {@code fleet.meter_faults}. A fault changes reported power and readings, not the truth.
 *
 * @param fraction the share of all devices that have it
 * @param startAtS the time on the timeline at which it begins; null if it is present throughout the history
 */
public record MeterFault(
        Kind fault, Double fraction, @Nullable Double startAtS) {
    public enum Kind {
        /** The meter reports the maximum of its enrolled range. */
        STUCK_AT_MAXIMUM,
        ZERO,
        /** The meter repeats the power that it measured when the fault began. */
        FROZEN,
        SIGN_FLIPPED,
        TIMES_1000
    }

    public MeterFault {
        checkPresent("fault", fault);
        checkFraction("fraction", checkPresent("fraction", fraction));
        if (startAtS != null) {
            checkNonNegative("start_at_s", startAtS);
        }
    }
}
