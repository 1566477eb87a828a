package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.random.RandomStream;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One simulated appliance, together with its baseline: the same appliance if it had never been curtailed.
 *
 * <p>Not thread-safe. It is evaluated lazily: call {@link #advanceTo}, then read or command it at that time. Its state
 * changes on its own grid of steps, so no result depends on when or how often it is advanced. Power is consumption, and
 * is negative while a battery discharges. Energy is power times wall time, counted from a random value within 0.5 Wh of
 * zero at the model's origin.
 */
public abstract class Appliance {
    /** What every model needs to construct one device. Constructors draw from {@code random} in a fixed order. */
    record Identity(ApplianceClock clock, BehaviorSettings behavior, DeviceType type, RandomGenerator random) {}

    final ApplianceClock clock;
    final BehaviorSettings behavior;
    final DeviceType type;
    private final long randomKey;
    private final boolean ignoresCurtailments;

    private long timeMillis;
    private long stepEndMillis;
    private int stepIndex;
    private float powerWatts;
    private float baselinePowerWatts;
    private double energyWattMillis;
    private double baselineEnergyWattMillis;
    private float stepShedWattMillis;

    private Action.@Nullable Curtailment action;
    private ComfortLimit comfortLimit = ComfortLimit.APPLIANCE_DEFAULT;
    private int curtailedStepCount;
    private boolean isOverridden;
    private boolean hasViolatedComfort;

    Appliance(Identity identity) {
        clock = identity.clock();
        behavior = identity.behavior();
        type = identity.type();
        randomKey = identity.random().nextLong();
        ignoresCurtailments = identity.random().nextDouble() < behavior.confirmWithoutShedFraction();
        timeMillis = clock.originMillis();
        // Counters that all started on a whole Wh would round equal, small energies in the same direction.
        energyWattMillis = (RandomStream.drawUniform(randomKey, 0, "counter") - 0.5) * ApplianceClock.MILLIS_PER_HOUR;
        baselineEnergyWattMillis = energyWattMillis;
        // A random phase keeps the fleet from switching in synchrony.
        stepEndMillis = timeMillis + 1 + identity.random().nextInt(clock.getStepMillis());
    }

    /** Advances to {@code targetMillis}. A time that is not after the present one changes nothing. */
    public final void advanceTo(long targetMillis) {
        while (stepEndMillis <= targetMillis) {
            accumulateEnergy(stepEndMillis);
            int stepMillis = clock.getStepMillis();
            finishStep(baselinePowerWatts - stepShedWattMillis / stepMillis, baselinePowerWatts);
            hasViolatedComfort |= isViolatingComfort();
            stepShedWattMillis = 0;
            stepEndMillis += stepMillis;
            stepIndex++;
            if (getActiveAction() != null) {
                isOverridden = drawOverride(stepIndex, curtailedStepCount);
                curtailedStepCount++;
            }
            startStep();
        }
        if (targetMillis > timeMillis) {
            accumulateEnergy(targetMillis);
        }
    }

    /** Starts a curtailment at the present time, or changes the parameters of the running one. */
    public final void startCurtailment(Action.Curtailment curtailment, ComfortLimit limit) {
        if (action == null) {
            curtailedStepCount = 0;
        }
        action = curtailment;
        comfortLimit = limit;
        powerWatts = (float) decidePowerWatts(baselinePowerWatts);
    }

    /** Returns to the appliance's own schedule at the present time, and clears an override. */
    public final void endCurtailment() {
        action = null;
        isOverridden = false;
        powerWatts = (float) decidePowerWatts(baselinePowerWatts);
    }

    public final double getPowerWatts() {
        return powerWatts;
    }

    public final double getBaselinePowerWatts() {
        return baselinePowerWatts;
    }

    public final double getEnergyWattHours() {
        return energyWattMillis / ApplianceClock.MILLIS_PER_HOUR;
    }

    public final double getBaselineEnergyWattHours() {
        return baselineEnergyWattMillis / ApplianceClock.MILLIS_PER_HOUR;
    }

    /** Returns whether the resident has overridden the running curtailment. The appliance then no longer sheds. */
    public final boolean isOverridden() {
        return isOverridden;
    }

    /**
     * Returns when the resident will override the running curtailment, or {@code untilMillis} if that is earlier. A
     * caller that advances to that time learns of the override at once, as a real device does.
     */
    public final long findOverrideMillis(long untilMillis) {
        if (getActiveAction() != null) {
            long startMillis = stepEndMillis;
            for (int step = 0; startMillis < untilMillis; step++, startMillis += clock.getStepMillis()) {
                if (drawOverride(stepIndex + 1 + step, curtailedStepCount + step)) {
                    return startMillis;
                }
            }
        }
        return untilMillis;
    }

    /** Returns whether a command ever crossed a comfort limit, or cost an EV a part of its departure charge. */
    public final boolean hasViolatedComfort() {
        return hasViolatedComfort;
    }

    /**
     * Returns the energy of an interval before the origin, in constant time and without changing any state. History
     * has the model's daily shape, but is not continuous with the state at the origin.
     */
    public final int getHistoryWattHours(long startMillis, int intervalSeconds) {
        double hour = clock.getMiddleHour(startMillis, intervalSeconds);
        return (int) Math.round(getHistoryPowerWatts(hour) * intervalSeconds / 3600);
    }

    /** Stores {@link #getHistoryWattHours} of {@code count} consecutive intervals in {@code wattHours}. */
    public void fillHistory(long startMillis, int intervalSeconds, int[] wattHours, int count) {
        for (int offset = 0; offset < count; offset++) {
            wattHours[offset] = getHistoryWattHours(startMillis + offset * 1000L * intervalSeconds, intervalSeconds);
        }
    }

    /** Returns the true controllable power while the appliance runs. */
    public abstract double getRatedWatts();

    /** Returns the baseline's power for the step that starts now. Called once per step. */
    abstract double decideBaselinePowerWatts();

    /** Returns the power under {@link #getActiveAction}. Called at the start of each step and after each command. */
    abstract double decidePowerWatts(double baselineWatts);

    /** Updates the state, and that of the baseline, with their mean power in the step that ends now. */
    abstract void finishStep(double meanWatts, double baselineMeanWatts);

    /** Judges the state after a step. It must not share logic with the enforcement that it checks. */
    abstract boolean isViolatingComfort();

    abstract double getHistoryPowerWatts(double hour);

    final void startStep() {
        baselinePowerWatts = (float) decideBaselinePowerWatts();
        powerWatts = (float) decidePowerWatts(baselinePowerWatts);
    }

    /** Returns the curtailment that the appliance obeys, or null. */
    final Action.@Nullable Curtailment getActiveAction() {
        return ignoresCurtailments || isOverridden ? null : action;
    }

    /** Returns the limit of the newest curtailment. */
    final ComfortLimit getComfortLimit() {
        return comfortLimit;
    }

    final int getStepIndex() {
        return stepIndex;
    }

    /** Returns the appliance time at the start of the present step. */
    final double getStepHour() {
        return clock.getHour(stepEndMillis - clock.getStepMillis());
    }

    final double getCurtailedHours() {
        return curtailedStepCount * ApplianceClock.STEP_HOURS;
    }

    /** Returns a uniform value in [0, 1) that depends only on the device, {@code counter} and {@code purpose}. */
    final double drawUniform(long counter, String purpose) {
        return RandomStream.drawUniform(randomKey, counter, purpose);
    }

    /** Converts a bound of a {@link ComfortLimit}, in which 0 selects the built-in limit. */
    static double resolveLimit(int limitTenths, double builtInLimit) {
        return limitTenths == 0 ? builtInLimit : limitTenths / 10.0;
    }

    private void accumulateEnergy(long untilMillis) {
        double elapsedMillis = (double) (untilMillis - timeMillis);
        energyWattMillis += powerWatts * elapsedMillis;
        baselineEnergyWattMillis += baselinePowerWatts * elapsedMillis;
        stepShedWattMillis += (float) ((baselinePowerWatts - powerWatts) * elapsedMillis);
        timeMillis = untilMillis;
    }

    private boolean drawOverride(int drawnStepIndex, int earlierStepCount) {
        List<Double> rates = behavior.thermostatOverrideRateByHour();
        if (type != DeviceType.THERMOSTAT || rates.isEmpty()) {
            return false;
        }
        double hourlyRate = rates.get(Math.min((int) (earlierStepCount * ApplianceClock.STEP_HOURS), rates.size() - 1));
        return drawUniform(drawnStepIndex, "override") >= Math.pow(1 - hourlyRate, ApplianceClock.STEP_HOURS);
    }
}
