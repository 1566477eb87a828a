package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.TimeBounds;

/**
 * Decides from its samples' timestamps whether a charger's clock is right. A sample is taken before it arrives, so a
 * recent timestamp proves that the clock is not far behind.
 */
public final class ChargerClock {
    /** The largest error of a verified clock. Profiles end this much before their lease. */
    public static final long TOLERANCE_MILLIS = 7000;

    private static final long VERIFICATION_TIMEOUT_MILLIS = 30_000;
    private static final long MAX_AGE_JITTER_MILLIS = 2000;
    private static final int MIN_EQUAL_AGE_COUNT = 3;
    private static final long MIN_EQUAL_AGE_DURATION_MILLIS = 20_000;

    enum SampleTiming {
        CURRENT,
        /** The charger has kept the sample for a while, or the bounds of region time cannot show that it has not. */
        QUEUED,
        INVALID
    }

    private final SessionRuntime runtime;
    private boolean isVerified;
    private long unverifiedSinceMillis;

    private boolean isBehind;
    private boolean isInvalid;

    // The latest consecutive late samples that had the same age.
    private int equalAgeCount;
    private long equalAgeMillis;
    private long equalAgeSinceMillis;

    ChargerClock(SessionRuntime runtime) {
        this.runtime = runtime;
        unverifiedSinceMillis = runtime.getMonotonicMillis();
    }

    boolean isVerified() {
        return isVerified;
    }

    boolean hasVerificationTimedOut() {
        return !isVerified && runtime.getMonotonicMillis() - unverifiedSinceMillis >= VERIFICATION_TIMEOUT_MILLIS;
    }

    /** Returns whether the samples prove an error. Otherwise an unverified clock may be right, and its samples delayed. */
    boolean isWrong() {
        return isBehind || isInvalid;
    }

    /** Records that the connector has held up the charger's queue, which can give consecutive samples the same age. */
    void recordStall() {
        equalAgeCount = 0;
    }

    void revokeVerification() {
        if (isVerified) {
            isVerified = false;
            unverifiedSinceMillis = runtime.getMonotonicMillis();
        }
    }

    /** @param roundTripMillis of the connection. That much of a sample's age is no evidence of a slow clock. */
    SampleTiming recordTimestamp(long timestampMillis, TimeBounds arrival, long roundTripMillis) {
        long ageMillis = arrival.lowerMillis() - timestampMillis;
        boolean isImpossible = timestampMillis == 0 || timestampMillis > arrival.upperMillis() + TOLERANCE_MILLIS;
        isInvalid = isImpossible;
        if (!isImpossible
                && ageMillis >= -TOLERANCE_MILLIS
                && arrival.upperMillis() - timestampMillis <= TOLERANCE_MILLIS) {
            isVerified = true;
            isBehind = false;
            equalAgeCount = 0;
            return SampleTiming.CURRENT;
        }
        revokeVerification();
        if (isImpossible) {
            return SampleTiming.INVALID;
        }
        // The ages in a queue vary, whereas those of a slow clock are constant.
        if (equalAgeCount == 0
                || ageMillis - roundTripMillis <= TOLERANCE_MILLIS
                || Math.abs(ageMillis - equalAgeMillis) > MAX_AGE_JITTER_MILLIS) {
            equalAgeCount = 0;
            equalAgeMillis = ageMillis;
            equalAgeSinceMillis = timestampMillis;
        }
        equalAgeCount++;
        isBehind |= equalAgeCount >= MIN_EQUAL_AGE_COUNT
                && timestampMillis - equalAgeSinceMillis >= MIN_EQUAL_AGE_DURATION_MILLIS;
        return isBehind ? SampleTiming.INVALID : SampleTiming.QUEUED;
    }
}
