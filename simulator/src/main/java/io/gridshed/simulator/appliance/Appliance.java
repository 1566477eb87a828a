package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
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
 *
 * <p>An {@link Actuator} may delay its response to commands, and a {@link Meter} may report other values than the truth.
 * History and the getters named "reported" give the meter's values, and all others the truth.
 */
public abstract class Appliance implements Cloneable {
    /** What every model needs to construct one device. Constructors draw from {@code random} in a fixed order. */
    record Identity(
            ApplianceClock clock,
            BehaviorSettings behavior,
            Weather weather,
            DeviceType type,
            RandomGenerator random) {}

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
    private boolean hasCrossedLimitWhileRecovering;

    /** Null if commands take effect at once. */
    private @Nullable Actuator actuator;

    /** Null if the reported values are the true ones. */
    private @Nullable Meter meter;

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
            applyDueCommand(stepEndMillis - 1);
            accumulateEnergy(stepEndMillis);
            int stepMillis = clock.getStepMillis();
            finishStep(baselinePowerWatts - stepShedWattMillis / stepMillis, baselinePowerWatts);
            hasViolatedComfort |= isViolatingComfort();
            hasCrossedLimitWhileRecovering |= isBeyondLimitWhileRecovering();
            stepShedWattMillis = 0;
            stepEndMillis += stepMillis;
            stepIndex++;
            if (getActiveAction() != null) {
                isOverridden = !isReleasePending() && drawOverride(stepIndex, curtailedStepCount);
                curtailedStepCount++;
            }
            startStep();
        }
        applyDueCommand(targetMillis);
        accumulateEnergy(targetMillis);
    }

    /** Returns an independent appliance in the same state, with the same pending command and the same future draws. */
    public Appliance copyState() {
        try {
            var copy = (Appliance) clone();
            copy.actuator = actuator == null ? null : actuator.copyState();
            copy.meter = meter == null ? null : meter.copyState(copy);
            return copy;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** Commands a curtailment at the present time, or other parameters for the running one. */
    public final void startCurtailment(Action.Curtailment curtailment, ComfortLimit limit) {
        submitCommand(curtailment, limit);
    }

    /** Commands the return to the appliance's own schedule at the present time, and clears an override. */
    public final void endCurtailment() {
        if (isOverridden) {
            // The resident has already restored the schedule, so no release delay applies.
            applyCommand(null, comfortLimit);
        }
        submitCommand(null, comfortLimit);
    }

    public final double getPowerWatts() {
        return getPowerWattsAt(timeMillis);
    }

    /** Loads this object into the cache, and returns a value that depends on the loads. */
    public final long prefetchFields() {
        return timeMillis + stepIndex + (meter == null ? 0 : 1);
    }

    /** Returns false if the device reports no power and no readings. */
    public final boolean hasMeter() {
        return meter == null || meter.getKind() != MeteringKind.NONE;
    }

    /** Returns whether the meter has, or will have, a fault that yields values outside its enrolled range. */
    public final boolean canReportImpossibleValues() {
        return meter != null && meter.canReportImpossibleValues();
    }

    public final double getReportedWatts() {
        return meter == null ? getPowerWatts() : meter.getPowerWatts(timeMillis);
    }

    public final double getReportedWattHours() {
        return meter == null ? getEnergyWattHours() : meter.getEnergyWattHours();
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

    /** Returns whether an earlier curtailment ever took the appliance beyond its comfort limit, although it was running again. */
    public final boolean hasCrossedLimitWhileRecovering() {
        return hasCrossedLimitWhileRecovering;
    }

    /**
     * Returns the reading of an interval before the origin, in constant time and without changing any state. History
     * has the model's daily shape, but is not continuous with the state at the origin.
     */
    public final int getHistoryWattHours(long startMillis, int intervalSeconds) {
        double trueWatts = getTrueHistoryWatts(startMillis, intervalSeconds);
        double watts = meter == null ? trueWatts : meter.getHistoryWatts(startMillis, intervalSeconds, trueWatts);
        return toWattHours(watts, intervalSeconds);
    }

    /** Returns the true mean power of an interval before the origin. */
    public final double getTrueHistoryWatts(long startMillis, int intervalSeconds) {
        return isUnpowered(startMillis + intervalSeconds * 500L)
                ? 0
                : getHistoryMeanWatts(startMillis, intervalSeconds);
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

    /** Returns whether the state after a step is beyond the limit, that of the baseline is not, and no command prevents recovery. */
    boolean isBeyondLimitWhileRecovering() {
        return false;
    }

    abstract double getHistoryPowerWatts(double hour);

    /** Returns the true mean power of an interval before the origin. */
    double getHistoryMeanWatts(long startMillis, int intervalSeconds) {
        return getHistoryPowerWatts(clock.getMiddleHour(startMillis, intervalSeconds));
    }

    final void startStep() {
        baselinePowerWatts = applyOutage(decideBaselinePowerWatts());
        updatePower();
    }

    /** Returns a lower bound of the true power. */
    double getMinimumWatts() {
        return type == DeviceType.BATTERY ? -getRatedWatts() : 0;
    }

    /** Returns an upper bound of the true power. */
    double getMaximumWatts() {
        return getRatedWatts();
    }

    /** Returns the share of time for which the appliance runs at {@code watts}, negated while it discharges. */
    double toRunningFraction(double watts) {
        return Math.signum(watts);
    }

    final void setActuator(Actuator actuator) {
        this.actuator = actuator;
        actuator.recordPower(Long.MIN_VALUE, powerWatts);
    }

    final void setMeter(Meter meter) {
        this.meter = meter;
    }

    final boolean hasExactMeter() {
        return meter == null;
    }

    /** Returns the true power at a time up to which no step ends and no command takes effect. */
    final double getPowerWattsAt(long atMillis) {
        return actuator == null ? powerWatts : powerWatts + actuator.getRampOffsetWatts(atMillis);
    }

    /** Returns the appliance time that a change of power takes after a command. */
    final double getRampHours() {
        return actuator == null ? 0 : actuator.getRampMillis() * clock.timeFactor() / ApplianceClock.MILLIS_PER_HOUR;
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

    static int toWattHours(double watts, int intervalSeconds) {
        return (int) Math.round(watts * intervalSeconds / 3600);
    }

    /** Converts a bound of a {@link ComfortLimit}, in which 0 selects the built-in limit. */
    static double resolveLimit(int limitTenths, double builtInLimit) {
        return limitTenths == 0 ? builtInLimit : limitTenths / 10.0;
    }

    private void submitCommand(Action.@Nullable Curtailment curtailment, ComfortLimit limit) {
        if (actuator == null) {
            applyCommand(curtailment, limit);
        } else {
            actuator.submitCommand(timeMillis, curtailment, limit);
            applyDueCommand(timeMillis);
        }
    }

    /** Advances to the pending command and applies it, if it is due by {@code untilMillis} in the present step. */
    private void applyDueCommand(long untilMillis) {
        if (actuator != null && actuator.getDueMillis() <= untilMillis) {
            accumulateEnergy(actuator.getDueMillis());
            double previousWatts = getPowerWatts();
            applyCommand(actuator.getAction(), actuator.getComfortLimit());
            actuator.completeCommand(timeMillis, previousWatts - powerWatts);
        }
    }

    private void applyCommand(Action.@Nullable Curtailment curtailment, ComfortLimit limit) {
        if (action == null) {
            curtailedStepCount = 0;
        }
        action = curtailment;
        comfortLimit = limit;
        isOverridden &= curtailment != null;
        updatePower();
    }

    private float applyOutage(double watts) {
        return !behavior.powerOutages().isEmpty() && isUnpowered(stepEndMillis - clock.getStepMillis())
                ? 0
                : (float) watts;
    }

    private boolean isUnpowered(long atMillis) {
        for (int i = 0; i < behavior.powerOutages().size(); i++) {
            BehaviorSettings.PowerOutage outage = behavior.powerOutages().get(i);
            double elapsedHours = clock.getHour(atMillis) - outage.startHour();
            if (elapsedHours >= 0
                    && elapsedHours < outage.durationH()
                    && drawUniform(i, "power outage") < outage.fraction()) {
                return true;
            }
        }
        return false;
    }

    private boolean isReleasePending() {
        return actuator != null && actuator.getAction() == null;
    }

    private void updatePower() {
        powerWatts = applyOutage(decidePowerWatts(baselinePowerWatts));
        if (actuator != null) {
            actuator.recordPower(timeMillis, powerWatts);
        }
    }

    private void accumulateEnergy(long untilMillis) {
        if (untilMillis <= timeMillis) {
            return;
        }
        if (actuator != null && actuator.getRampEndMillis() < untilMillis) {
            accumulateEnergy(actuator.getRampEndMillis());
        }
        double elapsedMillis = (double) (untilMillis - timeMillis);
        double rampWattMillis = ((getPowerWatts() + getPowerWattsAt(untilMillis)) / 2 - powerWatts) * elapsedMillis;
        if (meter != null) {
            meter.countPeriod(timeMillis, untilMillis, powerWatts + rampWattMillis / elapsedMillis);
        }
        energyWattMillis += powerWatts * elapsedMillis + rampWattMillis;
        baselineEnergyWattMillis += baselinePowerWatts * elapsedMillis;
        stepShedWattMillis += (float) ((baselinePowerWatts - powerWatts) * elapsedMillis - rampWattMillis);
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
