package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;
import java.util.random.RandomGenerator;

/** An air conditioner in a first-order equivalent thermal parameter model. */
final class PhysicalThermostat extends Appliance {
    private static final double DESIGN_DIFFERENCE_CELSIUS = 13;
    private static final double HALF_DEADBAND_CELSIUS = 0.5;
    private static final int MINIMUM_OFF_STEPS = 5;
    private static final double BUILT_IN_MINIMUM_CELSIUS = 19;
    private static final double BUILT_IN_MAXIMUM_CELSIUS = 28.5;
    private static final double HISTORY_CYCLES_PER_HOUR = 1;

    /** Exceeds the largest temperature rise during the minimum off time plus one step. */
    private static final double COMFORT_MARGIN_CELSIUS = 0.6;

    /** The part of the state that differs between the appliance and its baseline. */
    private static final class Zone {
        float celsius;
        boolean isCooling;
        int offStepCount = MINIMUM_OFF_STEPS;

        Zone copyState() {
            var copy = new Zone();
            copy.celsius = celsius;
            copy.isCooling = isCooling;
            copy.offStepCount = offStepCount;
            return copy;
        }
    }

    private final Weather weather;
    private final float gainCelsius;
    private final float coolingCelsius;
    private final float stepResponse;
    private final float ratedWatts;
    private final float setpointCelsius;
    private Zone actual = new Zone();
    private Zone baseline = new Zone();

    PhysicalThermostat(Identity identity) {
        super(identity);
        weather = identity.weather();
        RandomGenerator random = identity.random();
        double resistanceCelsiusPerKw = random.nextDouble(1.5, 3.5);
        double capacitanceKwhPerCelsius = random.nextDouble(2, 6);
        double gainKw = random.nextDouble(0.5, 1.5);
        double coolingKw = (DESIGN_DIFFERENCE_CELSIUS / resistanceCelsiusPerKw + gainKw) * random.nextDouble(1.2, 1.8);
        gainCelsius = (float) (resistanceCelsiusPerKw * gainKw);
        coolingCelsius = (float) (resistanceCelsiusPerKw * coolingKw);
        stepResponse =
                (float) -Math.expm1(-ApplianceClock.STEP_HOURS / (resistanceCelsiusPerKw * capacitanceKwhPerCelsius));
        ratedWatts = (float) (1000 * coolingKw / random.nextDouble(2.5, 3.5));
        setpointCelsius = random.nextFloat(22, 26);
        actual.celsius = (float) (setpointCelsius + random.nextDouble(-HALF_DEADBAND_CELSIUS, HALF_DEADBAND_CELSIUS));
        actual.isCooling = random.nextDouble() < getDutyFraction(clock.startHour());
        baseline.celsius = actual.celsius;
        baseline.isCooling = actual.isCooling;
    }

    @Override
    public Appliance copyState() {
        var copy = (PhysicalThermostat) super.copyState();
        copy.actual = actual.copyState();
        copy.baseline = baseline.copyState();
        return copy;
    }

    @Override
    public double getRatedWatts() {
        return ratedWatts;
    }

    @Override
    double decideBaselinePowerWatts() {
        return switchCompressor(baseline, setpointCelsius, false);
    }

    @Override
    double decidePowerWatts(double baselineWatts) {
        double highestCelsius = getMaximumCelsius() - COMFORT_MARGIN_CELSIUS;
        double targetCelsius = setpointCelsius;
        boolean isForcedOff = false;
        Action.Curtailment action = getActiveAction();
        if (action instanceof Action.SetpointOffset offset) {
            double offsetCelsius = setpointCelsius + offset.offsetTenthsCelsius() / 10.0;
            targetCelsius = Math.max(setpointCelsius, Math.min(offsetCelsius, highestCelsius - HALF_DEADBAND_CELSIUS));
        } else if (action instanceof Action.Precondition precondition) {
            double lowestCelsius = getMinimumCelsius() + COMFORT_MARGIN_CELSIUS + HALF_DEADBAND_CELSIUS;
            targetCelsius = Math.min(
                    setpointCelsius,
                    Math.max(setpointCelsius - precondition.offsetTenthsCelsius() / 10.0, lowestCelsius));
        } else if (action instanceof Action.Cycling cycling) {
            // The phase differs by device, so that the fleet's off periods do not coincide.
            double cycle = getStepHour() * 3600 / cycling.periodSeconds() + drawUniform(0, "cycling phase");
            isForcedOff = cycle - Math.floor(cycle) < cycling.offPercent() / 100.0 && actual.celsius < highestCelsius;
        }
        return switchCompressor(actual, targetCelsius, isForcedOff);
    }

    @Override
    void finishStep(double meanWatts, double baselineMeanWatts) {
        double uncooledCelsius = weather.getOutdoorCelsius(getStepHour()) + gainCelsius;
        updateZone(actual, uncooledCelsius, meanWatts);
        updateZone(baseline, uncooledCelsius, baselineMeanWatts);
    }

    @Override
    boolean isViolatingComfort() {
        // A resident's own setpoint may lie above the limit; reaching it is not the command's doing.
        double ownMaximumCelsius =
                Math.max(baseline.celsius, setpointCelsius + HALF_DEADBAND_CELSIUS + COMFORT_MARGIN_CELSIUS);
        return actual.celsius > Math.max(getMaximumCelsius(), ownMaximumCelsius)
                || (getActiveAction() instanceof Action.Precondition
                        && actual.isCooling
                        && actual.celsius
                                < Math.min(
                                        getMinimumCelsius(),
                                        setpointCelsius - HALF_DEADBAND_CELSIUS - COMFORT_MARGIN_CELSIUS));
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        double cycle = hour * HISTORY_CYCLES_PER_HOUR + drawUniform(0, "history phase");
        return cycle - Math.floor(cycle) < getDutyFraction(hour) ? ratedWatts : 0;
    }

    private double switchCompressor(Zone zone, double targetCelsius, boolean isForcedOff) {
        if (isForcedOff || zone.celsius < targetCelsius - HALF_DEADBAND_CELSIUS) {
            zone.isCooling = false;
        } else if (zone.celsius > targetCelsius + HALF_DEADBAND_CELSIUS && zone.offStepCount >= MINIMUM_OFF_STEPS) {
            zone.isCooling = true;
        }
        if (zone.isCooling) {
            zone.offStepCount = 0;
        }
        return zone.isCooling ? ratedWatts : 0;
    }

    private void updateZone(Zone zone, double uncooledCelsius, double meanWatts) {
        double equilibriumCelsius = uncooledCelsius - coolingCelsius * meanWatts / ratedWatts;
        zone.celsius += (float) ((equilibriumCelsius - zone.celsius) * stepResponse);
        if (!zone.isCooling) {
            zone.offStepCount++;
        }
    }

    private double getMinimumCelsius() {
        return resolveLimit(getComfortLimit().minimumTenths(), BUILT_IN_MINIMUM_CELSIUS);
    }

    private double getMaximumCelsius() {
        return resolveLimit(getComfortLimit().maximumTenths(), BUILT_IN_MAXIMUM_CELSIUS);
    }

    private double getDutyFraction(double hour) {
        return (weather.getOutdoorCelsius(hour) + gainCelsius - setpointCelsius) / coolingCelsius;
    }
}
