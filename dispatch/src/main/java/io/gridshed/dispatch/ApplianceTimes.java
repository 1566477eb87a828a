package io.gridshed.dispatch;

/** Lengths of appliance time, in the clock's milliseconds. */
final class ApplianceTimes {
    static final int PERIODS_PER_HOUR = 12;

    /** A rebound lasts about this many times as long as its curtailment, up to {@link #MAXIMUM_REBOUND_HOURS}. */
    private static final int REBOUND_DURATION_RATIO = 3;

    private static final int MAXIMUM_REBOUND_HOURS = 3;

    private ApplianceTimes() {}

    /** Returns the width of a cohort, which is 5 appliance minutes. */
    static long getPeriodMillis(DispatchSettings settings) {
        return Math.max(1, settings.previewInterval().toMillis() / PERIODS_PER_HOUR);
    }

    /**
     * Returns how long a confirmed command without a reported effect is still taken to be settling. One period covers a
     * compressor's minimum run time and the polling interval of a vendor's cloud.
     */
    static long getResponseTimeoutMillis(DispatchSettings settings) {
        return getPeriodMillis(settings);
    }

    /** Returns for how long the rebound of an event of {@code durationMillis} is planned and measured. */
    static long getReboundMillis(long durationMillis, DispatchSettings settings) {
        return Math.clamp(
                REBOUND_DURATION_RATIO * durationMillis,
                0,
                MAXIMUM_REBOUND_HOURS * settings.previewInterval().toMillis());
    }
}
