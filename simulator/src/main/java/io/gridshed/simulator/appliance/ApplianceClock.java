package io.gridshed.simulator.appliance;

/** Converts wall time to appliance time, which advances in steps of one appliance minute. */
record ApplianceClock(long originMillis, double timeFactor, double startHour) {
    static final int STEPS_PER_HOUR = 60;
    static final double STEP_HOURS = 1.0 / STEPS_PER_HOUR;
    static final double MILLIS_PER_HOUR = 3_600_000;

    /** Returns the wall duration of one step. */
    int getStepMillis() {
        return (int) Math.round(MILLIS_PER_HOUR * STEP_HOURS / timeFactor);
    }

    /** Returns the appliance hours since midnight before the origin. Negative for earlier days. */
    double getHour(long timeMillis) {
        return startHour + (timeMillis - originMillis) * timeFactor / MILLIS_PER_HOUR;
    }

    /** Returns {@link #getHour} of the middle of an interval. */
    double getMiddleHour(long startMillis, int intervalSeconds) {
        return getHour(startMillis + intervalSeconds * 500L);
    }

    /** Converts a value of {@link #getHour} to the range [0, 24). */
    static double toHourOfDay(double hour) {
        return hour - 24 * Math.floor(hour / 24);
    }
}
