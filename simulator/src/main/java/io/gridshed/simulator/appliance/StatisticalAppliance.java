package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.DeviceType;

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
        return isActive ? getLoadWatts() * behavior.currentDayLoadFactor() : 0;
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return isActiveAt(hour) ? getLoadWatts() : 0;
    }

    private double getLoadWatts() {
        return settings.loadKwMean() * 1000 * sizeFactor;
    }

    private boolean isActiveAt(double hour) {
        double activeFraction = settings.activeFraction();
        return activeFraction == 1
                || drawUniform((long) Math.floor(hour * slotsPerHour + slotPhase), "active") < activeFraction;
    }
}
