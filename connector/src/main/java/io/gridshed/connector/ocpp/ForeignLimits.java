package io.gridshed.connector.ocpp;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a profile from raising a limit that another party has set. A {@code TxProfile} overrides every
 * {@code TxDefaultProfile}, so it may cover only a time in which the composite schedule allows its limit. A charger that
 * reports no composite schedule is judged by what it does without the connector's profile.
 */
final class ForeignLimits {
    private static final long REFRESH_INTERVAL_MILLIS = 20_000;

    /** A vehicle follows a limit within about 10 s. */
    private static final long SETTLING_MILLIS = 15_000;

    private final OcppContext context;
    private final OcppDialect dialect;
    private final CallChannel calls;
    private final ChargerSetup setup;

    /** Null if the charger has reported none. */
    private @Nullable CompositeSchedule schedule;

    private long queriedEndMillis;
    private long refreshMillis;
    private long lastLimitedMillis;

    /** The last charging power without the connector's profile, or {@link MeterSample#UNKNOWN}. */
    private int unlimitedWatts = MeterSample.UNKNOWN;

    ForeignLimits(OcppContext context, OcppDialect dialect, CallChannel calls, ChargerSetup setup) {
        this.context = context;
        this.dialect = dialect;
        this.calls = calls;
        this.setup = setup;
    }

    /** Queries the composite schedule unless a recent one reaches {@code endMillis}, and returns whether it did. */
    boolean trySendQuery(long endMillis, long nowMillis) {
        if (nowMillis < refreshMillis && endMillis <= queriedEndMillis) {
            return false;
        }
        long untilMillis = Math.max(endMillis, nowMillis) + 2 * CallChannel.TIMEOUT_MILLIS + REFRESH_INTERVAL_MILLIS;
        calls.sendCall(dialect.createScheduleQuery((untilMillis - nowMillis) / 1000, setup.getRateUnit()), result -> {
            schedule = CompositeSchedule.parseResult(result, context.settings(), nowMillis);
            queriedEndMillis = untilMillis;
            refreshMillis = context.getRegionMillis() + REFRESH_INTERVAL_MILLIS;
        });
        return true;
    }

    /** The composite schedule includes the connector's own profile, so call this when that profile's limit changes. */
    void invalidateSchedule() {
        refreshMillis = 0;
    }

    boolean hasSchedule() {
        return schedule != null;
    }

    /** Returns whether the schedule has 0 A from {@code nowMillis} until just {@code endMillis}, within its rounding. */
    boolean showsPauseUntil(long endMillis, long nowMillis) {
        ChargingProfile afterPause = schedule == null
                ? null
                : schedule.restrictProfile(
                        new ChargingProfile(0, 0, Long.MAX_VALUE), /* requiredWatts= */ 1, nowMillis);
        return afterPause != null && Math.abs(afterPause.startMillis() - endMillis) < 2000;
    }

    /** @param isLimited whether the charger may have an active profile of the connector */
    void recordPower(int powerWatts, boolean isLimited, long nowMillis) {
        if (isLimited) {
            lastLimitedMillis = nowMillis;
        } else if (nowMillis - lastLimitedMillis >= SETTLING_MILLIS
                && powerWatts >= context.settings().getMinChargingWatts() / 2) {
            unlimitedWatts = Math.max(powerWatts, context.settings().getMinChargingWatts());
        }
    }

    /**
     * Returns the part of {@code profile} that raises no limit, or null.
     *
     * @param isSuspendedByOther whether the charger withholds power, and no profile of the connector explains that
     */
    @Nullable
    ChargingProfile restrictProfile(ChargingProfile profile, boolean isSuspendedByOther, long nowMillis) {
        if (schedule != null) {
            int remainderWatts = setup.getRateUnit() == RateUnit.WATTS
                    ? 0
                    : profile.limitWatts() % context.settings().getWattsPerAmpere();
            return schedule.restrictProfile(profile, profile.limitWatts() - remainderWatts, nowMillis);
        }
        if (isSuspendedByOther) {
            return null;
        }
        return unlimitedWatts == MeterSample.UNKNOWN || unlimitedWatts >= profile.limitWatts()
                ? profile
                : new ChargingProfile(unlimitedWatts, profile.startMillis(), profile.endMillis());
    }

    /** Returns the highest limit that raises no other between the two times. */
    int findAllowedWatts(long startMillis, long endMillis) {
        return schedule != null
                ? schedule.findMinWatts(startMillis, endMillis)
                : Math.max(unlimitedWatts, context.settings().getMinChargingWatts());
    }
}
