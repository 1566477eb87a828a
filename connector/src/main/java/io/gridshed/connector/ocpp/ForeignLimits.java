package io.gridshed.connector.ocpp;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a profile from raising or replacing a limit that another party has set. A {@code TxProfile} overrides every
 * {@code TxDefaultProfile}, so above 0 A it may cover only a time in which the composite schedule allows its limit.
 */
final class ForeignLimits {
    private static final long REFRESH_INTERVAL_MILLIS = 20_000;

    /** A charger that has reported no schedule is asked again after this time. */
    private static final long RETRY_INTERVAL_MILLIS = 120_000;

    private static final long TRANSACTION_HORIZON_MILLIS = 86_400_000;

    /** Allows for a low supply voltage, and for a rating that is no whole current. */
    private static final double MIN_UNLIMITED_FRACTION = 0.9;

    private final OcppContext context;
    private final OcppDialect dialect;
    private final CallChannel calls;
    private final ChargerSetup setup;

    /** Null if the charger has reported none. */
    private @Nullable CompositeSchedule schedule;

    private long queriedEndMillis;
    private long refreshMillis;

    private final int minUnlimitedWatts;

    /** When {@link #trySendTransactionQuery} next asks. */
    private long transactionQueryMillis;

    private boolean hasTransactionSchedule;

    /** Whether the present transaction is known to have no other profile that limits it. */
    private boolean isTransactionUnlimited;

    ForeignLimits(OcppContext context, OcppDialect dialect, CallChannel calls, ChargerSetup setup, int ratedWatts) {
        minUnlimitedWatts = (int) (MIN_UNLIMITED_FRACTION * ratedWatts);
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

    /** Finds out, before any event, whether the charger reports a composite schedule. Returns whether it has sent a call. */
    boolean trySendSupportQuery(long nowMillis) {
        return schedule == null
                && (refreshMillis == 0 || nowMillis >= refreshMillis + RETRY_INTERVAL_MILLIS)
                && trySendQuery(nowMillis, nowMillis);
    }

    /** Looks for a limit that a {@code TxProfile} of another system may cause. Returns whether it has sent a call. */
    boolean trySendTransactionQuery(long nowMillis) {
        if (isTransactionUnlimited || nowMillis < transactionQueryMillis) {
            return false;
        }
        calls.sendCall(dialect.createScheduleQuery(TRANSACTION_HORIZON_MILLIS / 1000, setup.getRateUnit()), result -> {
            CompositeSchedule found = CompositeSchedule.parseResult(result, context.settings(), nowMillis);
            hasTransactionSchedule = found != null;
            isTransactionUnlimited |= found != null
                    && found.findMinWatts(nowMillis, nowMillis + TRANSACTION_HORIZON_MILLIS) >= minUnlimitedWatts;
            transactionQueryMillis = context.getRegionMillis() + RETRY_INTERVAL_MILLIS;
        });
        return true;
    }

    /** Without a schedule, only a charger that draws its rating shows that its transaction has no limit. */
    void recordPower(int powerWatts) {
        isTransactionUnlimited |=
                transactionQueryMillis != 0 && !hasTransactionSchedule && powerWatts >= minUnlimitedWatts;
    }

    /** Records that the transaction's profile of stack level 0 is the connector's. */
    void recordOwnProfile() {
        isTransactionUnlimited = true;
    }

    void forgetTransaction() {
        isTransactionUnlimited = false;
        transactionQueryMillis = 0;
    }

    boolean hasQueriedTransaction() {
        return transactionQueryMillis != 0;
    }

    boolean isTransactionUnlimited() {
        return isTransactionUnlimited;
    }

    /** The composite schedule includes the connector's own profile, so call this when that profile's limit changes. */
    void invalidateSchedule() {
        refreshMillis = 0;
    }

    /** Returns whether the last query was answered without a schedule. */
    boolean isScheduleMissing() {
        return queriedEndMillis != 0 && schedule == null;
    }

    /** Returns whether the schedule has 0 A from {@code nowMillis} until just {@code endMillis}, within its rounding. */
    boolean showsPauseUntil(long endMillis, long nowMillis) {
        ChargingProfile afterPause = schedule == null
                ? null
                : schedule.restrictProfile(
                        new ChargingProfile(0, 0, Long.MAX_VALUE), /* requiredWatts= */ 1, nowMillis);
        return afterPause != null && Math.abs(afterPause.startMillis() - endMillis) < 2000;
    }

    /** Returns the part of {@code profile} that raises no limit, or null. */
    @Nullable
    ChargingProfile restrictProfile(ChargingProfile profile, long nowMillis) {
        int remainderWatts = setup.getRateUnit() == RateUnit.WATTS
                ? 0
                : profile.limitWatts() % context.settings().getWattsPerAmpere();
        return schedule == null
                ? null
                : schedule.restrictProfile(profile, profile.limitWatts() - remainderWatts, nowMillis);
    }

    /** Returns the highest limit that raises no other between the two times. */
    int findAllowedWatts(long startMillis, long endMillis) {
        return schedule == null ? 0 : schedule.findMinWatts(startMillis, endMillis);
    }
}
