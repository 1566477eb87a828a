package io.gridshed.simulator.dispatch;

/**
 * What the devices appear to draw. Replacing the reports of uncurtailed devices turns the planner's control group into
 * another kind of baseline, so that the alternatives can be compared without being in production code.
 */
enum Feedback {
    /** What the meter of every device reports. */
    CONTROL_GROUP,

    /** Devices never commanded report their mean over the previous 10 days, as in an unadjusted 10-in-10 baseline. */
    DAY_MATCHING,

    /** Each curtailed device counts as shedding its enrolled power. */
    RATED_POWER;

    private static final int BASELINE_DAY_COUNT = 10;
    private static final int BASELINE_INTERVAL_SECONDS = 60;

    int getReportedWatts(LoopDevice device, boolean isBattery, long nowMillis, long dayMillis) {
        if (this == RATED_POWER) {
            return (isBattery ? 0 : device.ratedWatts) - (device.isCurtailed ? device.ratedWatts : 0);
        }
        if (this == CONTROL_GROUP || device.startCount > 0) {
            return (int) Math.round(device.appliance.getReportedWatts());
        }
        int wattHours = 0;
        for (int day = 1; day <= BASELINE_DAY_COUNT; day++) {
            long startMillis = nowMillis - day * dayMillis - BASELINE_INTERVAL_SECONDS * 500;
            wattHours += device.appliance.getHistoryWattHours(startMillis, BASELINE_INTERVAL_SECONDS);
        }
        return wattHours * 3600 / (BASELINE_INTERVAL_SECONDS * BASELINE_DAY_COUNT);
    }
}
