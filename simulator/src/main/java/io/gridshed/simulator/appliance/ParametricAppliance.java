package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;

/** An appliance whose response to a curtailment follows the scenario's parameters. Subclasses supply the load. */
abstract class ParametricAppliance extends Appliance {
    private static final double NEGLIGIBLE_REBOUND_WATTS = 0.01;

    final DeviceTypeSettings settings;
    final float sizeFactor;
    private float remainingDischargeSteps;
    private float curtailmentShedWattSteps;
    private int curtailmentStepCount;
    private float reboundWatts;

    ParametricAppliance(Identity identity, DeviceTypeSettings settings) {
        super(identity);
        this.settings = settings;
        double sigma = settings.shedKwSigma();
        sizeFactor = (float) Math.exp(sigma * identity.random().nextGaussian() - sigma * sigma / 2);
        if (type == DeviceType.BATTERY) {
            remainingDischargeSteps =
                    (float) behavior.batteryDischargeDurationMin().drawValue(identity.random());
        }
    }

    /** Returns whether the appliance has anything to shed in the present step. */
    abstract boolean isActive();

    @Override
    public final double getRatedWatts() {
        return settings.shedKwMean() * 1000 * sizeFactor;
    }

    /** Returns an upper bound of the load without curtailment, before {@code current_day_load_factor}. */
    abstract double getPeakLoadWatts();

    @Override
    final double getMaximumWatts() {
        double shedFactor = behavior.thermostatShedFactorByHour().stream().reduce(1.0, Math::max);
        return getPeakLoadWatts() * Math.max(1, behavior.currentDayLoadFactor())
                + behavior.rebound().peakFactor() * shedFactor * getRatedWatts();
    }

    /** The power of these models is the mean over a duty cycle. */
    @Override
    final double toRunningFraction(double watts) {
        return watts / getRatedWatts();
    }

    @Override
    final double decidePowerWatts(double baselineWatts) {
        Action.Curtailment action = getActiveAction();
        if (action != null) {
            return isActive() ? baselineWatts - getShedWatts(action, baselineWatts) : baselineWatts;
        }
        if (curtailmentStepCount > 0) {
            reboundWatts = (float) (behavior.rebound().peakFactor() * curtailmentShedWattSteps / curtailmentStepCount);
            curtailmentShedWattSteps = 0;
            curtailmentStepCount = 0;
        }
        return baselineWatts + reboundWatts;
    }

    @Override
    final void finishStep(double meanWatts, double baselineMeanWatts) {
        if (getActiveAction() != null) {
            curtailmentShedWattSteps += (float) Math.max(0, baselineMeanWatts - meanWatts);
            curtailmentStepCount++;
            remainingDischargeSteps--;
        } else if (reboundWatts > 0) {
            double decayedWatts =
                    reboundWatts * Math.exp(-1 / behavior.rebound().decayMin());
            reboundWatts = decayedWatts < NEGLIGIBLE_REBOUND_WATTS ? 0 : (float) decayedWatts;
        }
    }

    /** These models have no temperature or charge, and so no comfort limit. */
    @Override
    final boolean isViolatingComfort() {
        return false;
    }

    private double getShedWatts(Action.Curtailment action, double baselineWatts) {
        double ratedWatts = getRatedWatts();
        double loadWatts = Math.max(0, baselineWatts);
        return switch (action) {
            case Action.SetpointOffset _, Action.Cycling _ ->
                Math.min(loadWatts, ratedWatts * getThermostatShedFactor());
            case Action.Precondition _ -> -behavior.rebound().peakFactor() * ratedWatts;
            case Action.WaterHeaterShed _ -> Math.min(loadWatts, ratedWatts);
            case Action.ChargingLimit limit -> Math.clamp(loadWatts - limit.limitWatts(), 0, ratedWatts);
            case Action.BatteryDischarge discharge ->
                remainingDischargeSteps > 0 ? Math.min(ratedWatts, discharge.powerWatts()) : 0;
        };
    }

    private double getThermostatShedFactor() {
        List<Double> factors = behavior.thermostatShedFactorByHour();
        if (factors.isEmpty()) {
            return 1;
        }
        double position = Math.clamp(getCurtailedHours() - 0.5, 0, factors.size() - 1);
        int lowerIndex = (int) position;
        double upperFactor = factors.get(Math.min(lowerIndex + 1, factors.size() - 1));
        return factors.get(lowerIndex) + (position - lowerIndex) * (upperFactor - factors.get(lowerIndex));
    }
}
