package io.gridshed.simulator.appliance;

/** A battery that stores solar energy by day and supplies its home's load in the evening, also without a command. */
final class SelfConsumingBattery extends PhysicalBattery {
    private static final double CHARGING_START_HOUR = 9;
    private static final double DISCHARGE_START_HOUR = 15;
    private static final double DISCHARGE_END_HOUR = 22;
    private static final double CHARGING_WATTS = 1500;
    private static final double LOAD_SLOTS_PER_HOUR = 4;

    private final float meanHomeWatts;

    SelfConsumingBattery(Identity identity) {
        super(identity);
        meanHomeWatts = identity.random().nextFloat(500, 1500);
    }

    @Override
    double decideScheduledWatts(double chargeWattHours, double reserveWattHours) {
        double requestedWatts = getHistoryPowerWatts(getStepHour());
        return requestedWatts >= 0
                ? limitCharging(requestedWatts, capacityWattHours - chargeWattHours)
                : -limitDischarge(
                        -requestedWatts * behavior.currentDayLoadFactor(), chargeWattHours - reserveWattHours);
    }

    /** Returns the power that the home requests. History assumes that the battery is never full or empty. */
    @Override
    double getHistoryPowerWatts(double hour) {
        double hourOfDay = ApplianceClock.toHourOfDay(hour);
        if (hourOfDay < CHARGING_START_HOUR || hourOfDay >= DISCHARGE_END_HOUR) {
            return 0;
        }
        if (hourOfDay < DISCHARGE_START_HOUR) {
            return CHARGING_WATTS;
        }
        long slotIndex = (long) Math.floor(hour * LOAD_SLOTS_PER_HOUR + drawUniform(0, "home load phase"));
        return -meanHomeWatts * 2 * drawUniform(slotIndex, "home load");
    }
}
