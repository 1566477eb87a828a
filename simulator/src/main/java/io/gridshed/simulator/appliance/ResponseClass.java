package io.gridshed.simulator.appliance;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.fleet.settings.Distribution;
import org.jspecify.annotations.Nullable;

/**
 * An item of the scenario key {@code fleet.device_types.TYPE.response}. Values are appliance seconds, and each
 * distribution is drawn once per device.
 *
 * @param startDelayS from a curtailment until the appliance obeys it
 * @param releaseDelayS from a release until the appliance returns to its own schedule
 * @param rampS the time over which the power then changes linearly
 * @param minimumOnS a curtailment also waits until a running appliance has run for this long
 * @param minimumOffS a release also waits until an idle appliance has been idle for this long
 */
public record ResponseClass(
        Double fraction,
        Distribution startDelayS,
        Distribution releaseDelayS,
        Distribution rampS,
        Distribution minimumOnS,
        Distribution minimumOffS) {
    public ResponseClass {
        checkFraction("fraction", checkPresent("fraction", fraction));
        startDelayS = checkDuration("start_delay_s", startDelayS);
        releaseDelayS = checkDuration("release_delay_s", releaseDelayS);
        rampS = checkDuration("ramp_s", rampS);
        minimumOnS = checkDuration("minimum_on_s", minimumOnS);
        minimumOffS = checkDuration("minimum_off_s", minimumOffS);
    }

    private static Distribution checkDuration(String key, @Nullable Distribution seconds) {
        Distribution duration = requireNonNullElse(seconds, Distribution.ofConstant(0));
        checkNonNegative(key, duration.getMinimum());
        return duration;
    }
}
