package io.gridshed.connector.ocpp;

/**
 * Tests whether a charger ends a profile by itself: sets a short limit, sends nothing more, and expects the power to fall
 * and to return. It does so at the minimum current, and only then at 0 A. A return needs a measured power, or a
 * rise of the register that no rounding explains.
 */
final class ExpiryProbe {
    static final long LIMIT_DURATION_MILLIS = 45_000;
    private static final long RECOVERY_TIMEOUT_MILLIS = 90_000;
    static final long MAX_DURATION_MILLIS = 2 * (LIMIT_DURATION_MILLIS + RECOVERY_TIMEOUT_MILLIS);

    enum Outcome {
        RUNNING,
        PASSED,
        FAILED
    }

    private final ChargerModel model;

    /** How far the power must rise above the limit. Standby load and a high voltage stay well below it. */
    private final int marginWatts;

    private final RegisterTrend trend = new RegisterTrend();
    private ChargingProfile profile;
    private boolean hasPowerFallen;
    private Outcome outcome = Outcome.RUNNING;

    ExpiryProbe(ChargerModel model, int minChargingWatts, long nowMillis) {
        this.model = model;
        marginWatts = minChargingWatts * 3 / 4;
        profile = new ChargingProfile(minChargingWatts, 0, nowMillis + LIMIT_DURATION_MILLIS);
    }

    ChargerModel getModel() {
        return model;
    }

    /** Returns the profile that the charger must hold, also after it has expired. */
    ChargingProfile getProfile() {
        return profile;
    }

    Outcome getOutcome(long nowMillis) {
        return outcome == Outcome.RUNNING && nowMillis > profile.endMillis() + RECOVERY_TIMEOUT_MILLIS
                ? Outcome.FAILED
                : outcome;
    }

    /** Call this only while the charger holds {@link #getProfile}. */
    void recordSample(MeterSample sample, long nowMillis) {
        if (sample.energyWattHours() != MeterSample.UNKNOWN) {
            trend.addSample(sample);
        }
        int thresholdWatts = profile.limitWatts() + marginWatts;
        int powerWatts = sample.powerWatts();
        boolean isMeasured = powerWatts != MeterSample.UNKNOWN;
        if (!hasPowerFallen) {
            // A vehicle that pauses by itself draws nothing, which is no evidence of a limit above 0 A.
            int minWatts = profile.limitWatts() / 2;
            hasPowerFallen = profile.isActiveAt(nowMillis)
                    && (isMeasured
                            ? powerWatts >= minWatts && powerWatts <= thresholdWatts
                            : trend.hasMeanPowerBetween(minWatts, thresholdWatts));
            if (hasPowerFallen) {
                trend.clearSamples();
            }
        } else if (outcome == Outcome.RUNNING
                && (isMeasured ? powerWatts > thresholdWatts : trend.provesPowerAbove(thresholdWatts))) {
            if (nowMillis < profile.endMillis() - ChargerClock.TOLERANCE_MILLIS) {
                outcome = Outcome.FAILED;
            } else if (profile.limitWatts() == 0) {
                outcome = Outcome.PASSED;
            } else {
                profile = new ChargingProfile(0, 0, nowMillis + LIMIT_DURATION_MILLIS);
                hasPowerFallen = false;
                trend.clearSamples();
            }
        }
    }
}
