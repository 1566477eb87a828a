package io.gridshed.simulator.appliance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.fleet.settings.Distribution;
import java.util.List;
import java.util.Map;

/**
 * The scenario key {@code behavior}. Hours and minutes are appliance time. The last value of a list by hour also holds
 * for all later hours. The physical model ignores the keys from {@code thermostatShedFactorByHour} on.
 *
 * @param timeFactor appliance seconds per wall second
 * @param startHour the appliances' time of day when the run starts
 * @param powerOutages the times in which appliances draw nothing
 * @param thermostatOverrideRateByHour probability that a resident overrides during each hour of a curtailment
 * @param confirmWithoutShedFraction the share of devices that ignore every curtailment
 * @param enrolledKwErrorByRegion factor between the enrolled and the true rated power
 * @param thermostatShedFactorByHour shed in the middle of each hour of a curtailment, relative to the rated power
 * @param batteryDischargeDurationMin how long a battery can discharge
 * @param evSessionDurationMin length of a charging session
 * @param currentDayLoadFactor load during the run, relative to the history
 */
public record BehaviorSettings(
        Double timeFactor,
        Double startHour,
        Weather.Settings weather,
        List<PowerOutage> powerOutages,
        List<Double> thermostatOverrideRateByHour,
        double confirmWithoutShedFraction,
        Map<String, Double> enrolledKwErrorByRegion,
        List<Double> thermostatShedFactorByHour,
        Distribution batteryDischargeDurationMin,
        Distribution evSessionDurationMin,
        Double currentDayLoadFactor,
        Rebound rebound) {
    private static final double MAXIMUM_TIME_FACTOR = 600;
    private static final double DEFAULT_START_HOUR = 16;
    private static final Distribution DEFAULT_DISCHARGE_DURATION_MIN = new Distribution.Uniform(120, 180);
    private static final Distribution DEFAULT_SESSION_DURATION_MIN = new Distribution.Uniform(45, 165);
    private static final Rebound NO_REBOUND = new Rebound(0, 1);

    public static final BehaviorSettings DEFAULT = new BehaviorSettings(
            1.0,
            DEFAULT_START_HOUR,
            Weather.Settings.DEFAULT,
            List.of(),
            List.of(),
            0,
            Map.of(),
            List.of(),
            DEFAULT_DISCHARGE_DURATION_MIN,
            DEFAULT_SESSION_DURATION_MIN,
            1.0,
            NO_REBOUND);

    /**
     * Extra load after a release.
     *
     * @param peakFactor its initial value, relative to the device's mean shed
     * @param decayMin its exponential time constant
     */
    public record Rebound(double peakFactor, double decayMin) {
        public Rebound {
            checkNonNegative("peak_factor", peakFactor);
            checkArgument(decayMin > 0, "decay_min=%s must be positive", decayMin);
        }
    }

    /**
     * A time in which {@code fraction} of the appliances, and their baselines, draw nothing.
     *
     * @param startHour counts from the midnight before the run, so it is negative on earlier days
     */
    public record PowerOutage(double startHour, double durationH, Double fraction) {
        public PowerOutage {
            checkArgument(durationH > 0, "duration_h=%s must be positive", durationH);
            fraction = requireNonNullElse(fraction, 1.0);
            checkFraction("fraction", fraction);
        }
    }

    public BehaviorSettings {
        timeFactor = requireNonNullElse(timeFactor, 1.0);
        checkArgument(
                timeFactor >= 1 && timeFactor <= MAXIMUM_TIME_FACTOR,
                "time_factor=%s is outside [1, %s]",
                timeFactor,
                MAXIMUM_TIME_FACTOR);
        startHour = requireNonNullElse(startHour, DEFAULT_START_HOUR);
        checkArgument(startHour >= 0 && startHour < 24, "start_hour=%s is outside [0, 24)", startHour);
        weather = requireNonNullElse(weather, Weather.Settings.DEFAULT);
        powerOutages = List.copyOf(requireNonNullElse(powerOutages, List.of()));
        thermostatOverrideRateByHour = List.copyOf(requireNonNullElse(thermostatOverrideRateByHour, List.of()));
        thermostatOverrideRateByHour.forEach(rate -> checkFraction("thermostat_override_rate_by_hour", rate));
        checkFraction("confirm_without_shed_fraction", confirmWithoutShedFraction);
        enrolledKwErrorByRegion = Map.copyOf(requireNonNullElse(enrolledKwErrorByRegion, Map.of()));
        enrolledKwErrorByRegion.forEach((region, factor) ->
                checkArgument(factor > 0, "enrolled_kw_error_by_region.%s=%s must be positive", region, factor));
        thermostatShedFactorByHour = List.copyOf(requireNonNullElse(thermostatShedFactorByHour, List.of()));
        thermostatShedFactorByHour.forEach(factor -> checkNonNegative("thermostat_shed_factor_by_hour", factor));
        batteryDischargeDurationMin = requireNonNullElse(batteryDischargeDurationMin, DEFAULT_DISCHARGE_DURATION_MIN);
        checkNonNegative("battery_discharge_duration_min", batteryDischargeDurationMin.getMinimum());
        evSessionDurationMin = requireNonNullElse(evSessionDurationMin, DEFAULT_SESSION_DURATION_MIN);
        checkNonNegative("ev_session_duration_min", evSessionDurationMin.getMinimum());
        currentDayLoadFactor = requireNonNullElse(currentDayLoadFactor, 1.0);
        checkNonNegative("current_day_load_factor", currentDayLoadFactor);
        rebound = requireNonNullElse(rebound, NO_REBOUND);
    }
}
