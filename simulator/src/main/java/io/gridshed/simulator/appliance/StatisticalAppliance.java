package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.DeviceType;

/**
 * A load that is active or idle for whole slots of time, each drawn independently. The part of it that no command can
 * shed varies from step to step, so readings have the entropy of real ones while the shed is exactly as configured.
 */
final class StatisticalAppliance extends ParametricAppliance {
    private static final double DEFAULT_SLOT_MINUTES = 15;

    /** The largest relative deviation, in one step, of the load that cannot be shed. */
    private static final double MAX_VARIATION = 0.07;

    private final float slotsPerHour;
    private final float slotPhase;
    private boolean isActive;

    StatisticalAppliance(Identity identity, DeviceTypeSettings settings) {
        super(identity, settings);
        double slotMinutes = type == DeviceType.EV_CHARGER
                ? Math.max(1, behavior.evSessionDurationMin().drawValue(identity.random()))
                : DEFAULT_SLOT_MINUTES;
        slotsPerHour = (float) (60 / slotMinutes);
        slotPhase = identity.random().nextFloat();
    }

    @Override
    boolean isActive() {
        return isActive;
    }

    @Override
    double decideBaselinePowerWatts() {
        isActive = isActiveAt(getStepHour());
        if (!isActive) {
            return 0;
        }
        double meanWatts = getMeanLoadWatts() * behavior.currentDayLoadFactor();
        return meanWatts + getVariationWatts(meanWatts) * drawDeviation(getStepIndex());
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return isActiveAt(hour) ? getMeanLoadWatts() : 0;
    }

    @Override
    double getHistoryMeanWatts(long startMillis, int intervalSeconds) {
        double meanWatts = super.getHistoryMeanWatts(startMillis, intervalSeconds);
        return meanWatts + getIntervalVariationWatts(meanWatts, intervalSeconds) * drawDeviation(startMillis);
    }

    /** Evaluates the model once per slot, because a storm needs hundreds of millions of readings. */
    @Override
    public void fillHistory(long startMillis, int intervalSeconds, int[] wattHours, int count) {
        if (!hasExactMeter() || !behavior.powerOutages().isEmpty()) {
            super.fillHistory(startMillis, intervalSeconds, wattHours, count);
            return;
        }
        boolean isAlwaysActive = settings.activeFraction() == 1;
        long previousSlot = Long.MIN_VALUE;
        double meanWatts = 0;
        double variationWatts = 0;
        for (int offset = 0; offset < count; offset++) {
            long intervalStartMillis = startMillis + offset * 1000L * intervalSeconds;
            long slot = isAlwaysActive ? 0 : getSlot(clock.getMiddleHour(intervalStartMillis, intervalSeconds));
            if (slot != previousSlot) {
                previousSlot = slot;
                meanWatts = super.getHistoryMeanWatts(intervalStartMillis, intervalSeconds);
                variationWatts = meanWatts == 0 ? 0 : getIntervalVariationWatts(meanWatts, intervalSeconds);
            }
            wattHours[offset] =
                    toWattHours(meanWatts + variationWatts * drawDeviation(intervalStartMillis), intervalSeconds);
        }
    }

    private double getVariationWatts(double meanWatts) {
        return MAX_VARIATION * Math.max(0, meanWatts - getRatedWatts());
    }

    /** Gives one draw the variance of the mean of the interval's steps. */
    private double getIntervalVariationWatts(double meanWatts, int intervalSeconds) {
        return getVariationWatts(meanWatts) / Math.sqrt(Math.max(1, intervalSeconds * 1000.0 / clock.getStepMillis()));
    }

    /** Returns a uniform value in [-1, 1). */
    private double drawDeviation(long counter) {
        return 2 * drawUniform(counter, "variation") - 1;
    }

    private long getSlot(double hour) {
        return (long) Math.floor(hour * slotsPerHour + slotPhase);
    }

    @Override
    double getPeakLoadWatts() {
        return getMeanLoadWatts() + getVariationWatts(getMeanLoadWatts());
    }

    private double getMeanLoadWatts() {
        return settings.loadKwMean() * 1000 * sizeFactor;
    }

    private boolean isActiveAt(double hour) {
        double activeFraction = settings.activeFraction();
        return activeFraction == 1 || drawUniform(getSlot(hour), "active") < activeFraction;
    }
}
