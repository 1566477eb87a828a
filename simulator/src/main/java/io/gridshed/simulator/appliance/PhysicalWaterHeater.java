package io.gridshed.simulator.appliance;

import java.util.random.RandomGenerator;

/** A resistive water heater with one fully mixed node, and random draws that peak in the morning and evening. */
final class PhysicalWaterHeater extends Appliance {
    private static final double ELEMENT_WATTS = 4500;
    private static final double WATT_HOURS_PER_LITER_CELSIUS = 1.163;
    private static final double DEADBAND_CELSIUS = 5.6;
    private static final double INLET_CELSIUS = 20;
    private static final double MEAN_DRAW_LITERS = 17;
    private static final double DRAW_LITERS_PER_STEP = 6;
    private static final double PEAK_DRAWS_PER_HOUR = 0.85;
    private static final double OFF_PEAK_DRAWS_PER_HOUR = 0.2;
    private static final double BUILT_IN_MINIMUM_CELSIUS = 40;
    private static final double HISTORY_SLOTS_PER_HOUR = 4;

    /** A curtailed heater keeps enough heat above its limit for a draw of this size, without counting its element. */
    private static final double RESERVE_DRAW_LITERS = 60;

    private static final double CURTAILED_DEADBAND_CELSIUS = 1;

    /** The part of the state that differs between the appliance and its baseline. */
    private static final class Tank {
        float celsius;
        boolean isHeating;

        Tank copyState() {
            var copy = new Tank();
            copy.celsius = celsius;
            copy.isHeating = isHeating;
            return copy;
        }
    }

    private final float volumeLiters;
    private final float setpointCelsius;
    private final float lossWattsPerCelsius;
    private Tank actual = new Tank();
    private Tank baseline = new Tank();
    private float pendingDrawLiters;
    private boolean wasHeatWithheld;

    PhysicalWaterHeater(Identity identity) {
        super(identity);
        RandomGenerator random = identity.random();
        volumeLiters = random.nextFloat(150, 300);
        setpointCelsius = random.nextFloat(49, 55);
        lossWattsPerCelsius = random.nextFloat(1.5f, 3);
        actual.celsius = (float) (setpointCelsius - random.nextDouble(DEADBAND_CELSIUS));
        actual.isHeating = random.nextDouble() < getDutyFraction(clock.startHour());
        baseline.celsius = actual.celsius;
        baseline.isHeating = actual.isHeating;
    }

    @Override
    public Appliance copyState() {
        var copy = (PhysicalWaterHeater) super.copyState();
        copy.actual = actual.copyState();
        copy.baseline = baseline.copyState();
        return copy;
    }

    @Override
    public double getRatedWatts() {
        return ELEMENT_WATTS;
    }

    @Override
    double decideBaselinePowerWatts() {
        if (drawUniform(getStepIndex(), "draw") < getDrawsPerHour(getStepHour()) * ApplianceClock.STEP_HOURS) {
            pendingDrawLiters += (float) (-MEAN_DRAW_LITERS * Math.log1p(-drawUniform(getStepIndex(), "draw volume")));
        }
        return switchElement(baseline, setpointCelsius - DEADBAND_CELSIUS, setpointCelsius);
    }

    @Override
    double decidePowerWatts(double baselineWatts) {
        double onCelsius = setpointCelsius - DEADBAND_CELSIUS;
        double offCelsius = setpointCelsius;
        if (getActiveAction() != null) {
            double reheatCelsius = INLET_CELSIUS
                    + (getMinimumCelsius() - INLET_CELSIUS) * Math.exp(RESERVE_DRAW_LITERS / volumeLiters);
            // A tank whose own thermostat already falls below that reserve has nothing to spare.
            if (reheatCelsius < onCelsius) {
                onCelsius = reheatCelsius;
                offCelsius = reheatCelsius + CURTAILED_DEADBAND_CELSIUS;
            }
        }
        return switchElement(actual, onCelsius, offCelsius);
    }

    @Override
    void finishStep(double meanWatts, double baselineMeanWatts) {
        double drawLiters = Math.min(pendingDrawLiters, DRAW_LITERS_PER_STEP);
        pendingDrawLiters -= (float) drawLiters;
        wasHeatWithheld = !actual.isHeating && actual.celsius < setpointCelsius - DEADBAND_CELSIUS;
        updateTank(actual, drawLiters, meanWatts);
        updateTank(baseline, drawLiters, baselineMeanWatts);
    }

    /**
     * A long draw cools any tank below the limit although its element runs, so the test is whether the tank was below
     * the limit at the end of a step in which a command kept the element off.
     */
    @Override
    boolean isViolatingComfort() {
        return wasHeatWithheld && actual.celsius < getMinimumCelsius();
    }

    @Override
    boolean isBeyondLimitWhileRecovering() {
        return !wasHeatWithheld && actual.celsius < getMinimumCelsius() && baseline.celsius >= getMinimumCelsius();
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        long slotIndex = (long) Math.floor(hour * HISTORY_SLOTS_PER_HOUR + drawUniform(0, "history phase"));
        return drawUniform(slotIndex, "history") < getDutyFraction(hour) ? ELEMENT_WATTS : 0;
    }

    double getCelsius() {
        return actual.celsius;
    }

    double getBaselineCelsius() {
        return baseline.celsius;
    }

    private static double switchElement(Tank tank, double onCelsius, double offCelsius) {
        tank.isHeating = tank.celsius < (tank.isHeating ? offCelsius : onCelsius);
        return tank.isHeating ? ELEMENT_WATTS : 0;
    }

    private void updateTank(Tank tank, double drawLiters, double meanWatts) {
        double riseCelsius = tank.celsius - INLET_CELSIUS;
        double netWattHours = (meanWatts - lossWattsPerCelsius * riseCelsius) * ApplianceClock.STEP_HOURS;
        tank.celsius +=
                (float) ((netWattHours / WATT_HOURS_PER_LITER_CELSIUS - drawLiters * riseCelsius) / volumeLiters);
    }

    private double getMinimumCelsius() {
        return resolveLimit(getComfortLimit().minimumTenths(), BUILT_IN_MINIMUM_CELSIUS);
    }

    private double getDutyFraction(double hour) {
        double drawWattsPerCelsius = getDrawsPerHour(hour) * MEAN_DRAW_LITERS * WATT_HOURS_PER_LITER_CELSIUS;
        double meanRiseCelsius = setpointCelsius - DEADBAND_CELSIUS / 2 - INLET_CELSIUS;
        return (drawWattsPerCelsius + lossWattsPerCelsius) * meanRiseCelsius / ELEMENT_WATTS;
    }

    private static double getDrawsPerHour(double hour) {
        int hourOfDay = Math.floorMod((long) Math.floor(hour), 24);
        boolean isPeak = (hourOfDay >= 6 && hourOfDay < 9) || (hourOfDay >= 17 && hourOfDay < 22);
        return isPeak ? PEAK_DRAWS_PER_HOUR : OFF_PEAK_DRAWS_PER_HOUR;
    }
}
