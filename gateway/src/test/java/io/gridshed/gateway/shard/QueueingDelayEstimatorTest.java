package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueingDelayEstimatorTest {
    private static final int ROUND_TRIP_MILLIS = 100;
    private static final int TIMEOUT_MILLIS = 250;

    /** Just before the stored 16-bit time wraps. */
    private static final long START_MILLIS = 65_500;

    private final QueueingDelayEstimator estimator = new QueueingDelayEstimator();

    @Test
    void promptConfirmationsLeaveTimeoutUnchanged() {
        confirmPushesAfter(ROUND_TRIP_MILLIS / 2);

        assertThat(getRemainingMillisAtTimeout()).isZero();
    }

    @Test
    void lateConfirmationsExtendTimeoutUntilEstimateDecays() {
        confirmPushesAfter(ROUND_TRIP_MILLIS + 1000);
        assertThat(getRemainingMillisAtTimeout()).isBetween(1200, 1250);

        estimator.advanceBy(60_000);
        assertThat(getRemainingMillisAtTimeout()).isZero();
    }

    private void confirmPushesAfter(int delayMillis) {
        for (int slot = 0; slot < 1000; slot++) {
            estimator.recordTimeoutStart(slot, START_MILLIS);
            estimator.recordConfirmation(slot, ROUND_TRIP_MILLIS, START_MILLIS + delayMillis);
        }
    }

    private int getRemainingMillisAtTimeout() {
        return estimator.getRemainingMillis(0, TIMEOUT_MILLIS, START_MILLIS + TIMEOUT_MILLIS);
    }
}
