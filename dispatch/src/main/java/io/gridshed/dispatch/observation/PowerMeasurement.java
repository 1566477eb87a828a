package io.gridshed.dispatch.observation;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Packs a device's power, the time of its receipt and whether the device was curtailing into one {@code long}, so that
 * threads exchange them atomically. A measurement with a later time is numerically greater.
 */
public final class PowerMeasurement {
    /** No measurement. This is not zero watts, and the getters reject it. */
    public static final long UNKNOWN = 0;

    /** Times are rounded down to a multiple of this. */
    public static final long TIME_RESOLUTION_MILLIS = 10;

    /** Power is clamped to this magnitude. */
    public static final int MAX_POWER_WATTS = (1 << 21) - 1;

    private static final int POWER_BITS = 22;
    private static final long CURTAILED_BIT = 1L << POWER_BITS;
    private static final int TIME_SHIFT = POWER_BITS + 1;
    private static final long MAX_TIME_MILLIS = (Long.MAX_VALUE >> TIME_SHIFT) * TIME_RESOLUTION_MILLIS;

    private PowerMeasurement() {}

    /** Returns the packed measurement. {@code powerWatts} is negative while a battery discharges. */
    public static long packMeasurement(long timeMillis, int powerWatts, boolean isCurtailed) {
        checkArgument(
                timeMillis >= 0 && timeMillis <= MAX_TIME_MILLIS,
                "timeMillis=%s is outside [0, %s]",
                timeMillis,
                MAX_TIME_MILLIS);
        return (timeMillis / TIME_RESOLUTION_MILLIS) << TIME_SHIFT
                | (isCurtailed ? CURTAILED_BIT : 0)
                | encodePower(powerWatts);
    }

    /** Returns {@code measurement} with {@code powerWatts} as its power. */
    public static long replacePower(long measurement, int powerWatts) {
        return (requireKnown(measurement) & -CURTAILED_BIT) | encodePower(powerWatts);
    }

    /** Returns the region time at which the measurement was received. */
    public static long getTimeMillis(long measurement) {
        return (requireKnown(measurement) >> TIME_SHIFT) * TIME_RESOLUTION_MILLIS;
    }

    public static int getPowerWatts(long measurement) {
        return (int) (requireKnown(measurement) & (CURTAILED_BIT - 1)) - MAX_POWER_WATTS - 1;
    }

    /** Returns whether the device reported that a curtailment was in force. */
    public static boolean isCurtailed(long measurement) {
        return (requireKnown(measurement) & CURTAILED_BIT) != 0;
    }

    /** The bias keeps the power field above zero, so that no measurement equals {@link #UNKNOWN}. */
    private static long encodePower(int powerWatts) {
        return Math.clamp(powerWatts, -MAX_POWER_WATTS, MAX_POWER_WATTS) + MAX_POWER_WATTS + 1L;
    }

    private static long requireKnown(long measurement) {
        checkArgument(measurement != UNKNOWN, "measurement is UNKNOWN");
        return measurement;
    }
}
