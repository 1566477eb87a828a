package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.DeviceType;
import java.util.Arrays;

/** A constant load that is active or idle for whole slots of time, each drawn independently. */
final class StatisticalAppliance extends ParametricAppliance {
    private static final double DEFAULT_SLOT_MINUTES = 15;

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
        return isActive ? getPeakLoadWatts() * behavior.currentDayLoadFactor() : 0;
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return isActiveAt(hour) ? getPeakLoadWatts() : 0;
    }

    /** Evaluates the model once per slot, because a storm needs hundreds of millions of readings. */
    @Override
    public void fillHistory(long startMillis, int intervalSeconds, int[] wattHours, int count) {
        if (!hasExactMeter()) {
            super.fillHistory(startMillis, intervalSeconds, wattHours, count);
            return;
        }
        if (settings.activeFraction() == 1) {
            Arrays.fill(wattHours, 0, count, getHistoryWattHours(startMillis, intervalSeconds));
            return;
        }
        long previousSlot = Long.MIN_VALUE;
        int slotWattHours = 0;
        for (int offset = 0; offset < count; offset++) {
            long intervalStartMillis = startMillis + offset * 1000L * intervalSeconds;
            long slot = getSlot(clock.getMiddleHour(intervalStartMillis, intervalSeconds));
            if (slot != previousSlot) {
                previousSlot = slot;
                slotWattHours = getHistoryWattHours(intervalStartMillis, intervalSeconds);
            }
            wattHours[offset] = slotWattHours;
        }
    }

    private long getSlot(double hour) {
        return (long) Math.floor(hour * slotsPerHour + slotPhase);
    }

    @Override
    double getPeakLoadWatts() {
        return settings.loadKwMean() * 1000 * sizeFactor;
    }

    private boolean isActiveAt(double hour) {
        double activeFraction = settings.activeFraction();
        return activeFraction == 1 || drawUniform(getSlot(hour), "active") < activeFraction;
    }
}
