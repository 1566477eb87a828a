package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;

/** A backup battery. It is idle unless commanded, and recharges to its initial charge as soon as it is released. */
final class PhysicalBattery extends Appliance {
    private static final double INVERTER_WATTS = 5000;
    private static final double RECHARGE_WATTS = 2000;
    private static final double ONE_WAY_EFFICIENCY = Math.sqrt(0.9);
    private static final double BUILT_IN_RESERVE_PERCENT = 20;
    private static final double TOLERANCE_WATT_HOURS = 0.01;

    private final double capacityWattHours;
    private final double initialWattHours;
    private double storedWattHours;

    PhysicalBattery(Identity identity) {
        super(identity);
        capacityWattHours = identity.random().nextDouble(10_000, 13_500);
        initialWattHours = capacityWattHours * identity.random().nextDouble(0.7, 1);
        storedWattHours = initialWattHours;
    }

    @Override
    public double getRatedWatts() {
        return INVERTER_WATTS;
    }

    @Override
    double decideBaselinePowerWatts() {
        return 0;
    }

    @Override
    double decidePowerWatts(double baselineWatts) {
        if (getActiveAction() instanceof Action.BatteryDischarge discharge) {
            double usableWatts =
                    (storedWattHours - getReserveWattHours()) * ONE_WAY_EFFICIENCY / ApplianceClock.STEP_HOURS;
            return -Math.clamp(usableWatts, 0, Math.min(INVERTER_WATTS, discharge.powerWatts()));
        }
        double missingWattHours = initialWattHours - storedWattHours;
        return missingWattHours < TOLERANCE_WATT_HOURS
                ? 0
                : Math.min(RECHARGE_WATTS, missingWattHours / ONE_WAY_EFFICIENCY / ApplianceClock.STEP_HOURS);
    }

    @Override
    void finishStep(double meanWatts, double baselineMeanWatts) {
        double storedWatts = meanWatts < 0 ? meanWatts / ONE_WAY_EFFICIENCY : meanWatts * ONE_WAY_EFFICIENCY;
        storedWattHours += storedWatts * ApplianceClock.STEP_HOURS;
    }

    @Override
    boolean isViolatingComfort() {
        return storedWattHours < Math.min(getReserveWattHours(), initialWattHours) - TOLERANCE_WATT_HOURS;
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return 0;
    }

    private double getReserveWattHours() {
        return capacityWattHours * resolveLimit(getComfortLimit().minimumTenths(), BUILT_IN_RESERVE_PERCENT) / 100;
    }
}
