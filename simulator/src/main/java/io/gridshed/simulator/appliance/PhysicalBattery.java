package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;

/** A backup battery. It is idle unless commanded, and recharges to its initial charge as soon as it is released. */
class PhysicalBattery extends Appliance {
    static final double INVERTER_WATTS = 5000;
    static final double BUILT_IN_RESERVE_PERCENT = 20;
    private static final double RECHARGE_WATTS = 2000;
    private static final double ONE_WAY_EFFICIENCY = Math.sqrt(0.9);
    private static final double TOLERANCE_WATT_HOURS = 0.01;

    final double capacityWattHours;
    private double storedWattHours;
    private double baselineWattHours;
    private double lowestBaselineWattHours;

    PhysicalBattery(Identity identity) {
        super(identity);
        capacityWattHours = identity.random().nextDouble(10_000, 13_500);
        storedWattHours = capacityWattHours * identity.random().nextDouble(0.7, 1);
        baselineWattHours = storedWattHours;
        lowestBaselineWattHours = storedWattHours;
    }

    @Override
    public final double getRatedWatts() {
        return INVERTER_WATTS;
    }

    /** Returns the power without a command, at a charge of {@code chargeWattHours}. */
    double decideScheduledWatts(double chargeWattHours, double reserveWattHours) {
        return limitCharging(RECHARGE_WATTS, baselineWattHours - chargeWattHours);
    }

    @Override
    final double decideBaselinePowerWatts() {
        return decideScheduledWatts(baselineWattHours, capacityWattHours * BUILT_IN_RESERVE_PERCENT / 100);
    }

    @Override
    final double decidePowerWatts(double baselineWatts) {
        if (storedWattHours == baselineWattHours && getActiveAction() == null) {
            return baselineWatts;
        }
        // The margin covers the discharge that continues during the ramp after a release.
        double reserveWattHours = getReserveWattHours() + INVERTER_WATTS * getRampHours();
        double scheduledWatts = decideScheduledWatts(storedWattHours, reserveWattHours);
        return getActiveAction() instanceof Action.BatteryDischarge discharge
                ? Math.min(scheduledWatts, -limitDischarge(discharge.powerWatts(), storedWattHours - reserveWattHours))
                : scheduledWatts;
    }

    @Override
    final void finishStep(double meanWatts, double baselineMeanWatts) {
        storedWattHours += getStoredWattHours(meanWatts);
        baselineWattHours += getStoredWattHours(baselineMeanWatts);
        lowestBaselineWattHours = Math.min(lowestBaselineWattHours, baselineWattHours);
    }

    @Override
    final boolean isViolatingComfort() {
        return storedWattHours < Math.min(getReserveWattHours(), lowestBaselineWattHours) - TOLERANCE_WATT_HOURS;
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return 0;
    }

    /** Returns the charging power, up to {@code requestedWatts}, that stores at most {@code freeWattHours} in a step. */
    static double limitCharging(double requestedWatts, double freeWattHours) {
        return freeWattHours < TOLERANCE_WATT_HOURS
                ? 0
                : Math.min(requestedWatts, freeWattHours / ONE_WAY_EFFICIENCY / ApplianceClock.STEP_HOURS);
    }

    /** Returns the discharge, up to {@code requestedWatts}, that takes at most {@code usableWattHours} in a step. */
    static double limitDischarge(double requestedWatts, double usableWattHours) {
        double usableWatts = usableWattHours * ONE_WAY_EFFICIENCY / ApplianceClock.STEP_HOURS;
        return usableWattHours < TOLERANCE_WATT_HOURS
                ? 0
                : Math.min(usableWatts, Math.min(INVERTER_WATTS, requestedWatts));
    }

    private static double getStoredWattHours(double meanWatts) {
        double storedWatts = meanWatts < 0 ? meanWatts / ONE_WAY_EFFICIENCY : meanWatts * ONE_WAY_EFFICIENCY;
        return storedWatts * ApplianceClock.STEP_HOURS;
    }

    private double getReserveWattHours() {
        return capacityWattHours * resolveLimit(getComfortLimit().minimumTenths(), BUILT_IN_RESERVE_PERCENT) / 100;
    }
}
