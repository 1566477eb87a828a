package io.gridshed.simulator.appliance;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

/**
 * The scenario key {@code fleet.device_types.TYPE}. The physical model uses only {@code fraction}.
 *
 * @param fraction this type's share of the fleet
 * @param loadKwMean mean load while active
 * @param shedKwMean mean load reduction while active and curtailed; it is also the true rated power
 * @param shedKwSigma sigma of the log-normal size factor, which scales both load and shed
 * @param activeFraction the share of time during which a device is active; default 1
 */
public record DeviceTypeSettings(
        Double fraction, double loadKwMean, double shedKwMean, double shedKwSigma, Double activeFraction) {
    public DeviceTypeSettings {
        checkFraction("fraction", checkPresent("fraction", fraction));
        checkNonNegative("load_kw_mean", loadKwMean);
        checkNonNegative("shed_kw_mean", shedKwMean);
        checkNonNegative("shed_kw_sigma", shedKwSigma);
        activeFraction = requireNonNullElse(activeFraction, 1.0);
        checkFraction("active_fraction", activeFraction);
    }

    /** Returns settings for the physical model. */
    public static DeviceTypeSettings ofFraction(double fraction) {
        return new DeviceTypeSettings(fraction, 0, 0, 0, 1.0);
    }
}
