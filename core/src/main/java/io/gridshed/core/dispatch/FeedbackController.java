package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.ControllerState;

/**
 * Decides by how many watts a round should change the shed.
 *
 * <p>It corrects the whole predicted error in one round, and predicts with the commands in flight and with the drift:
 * the rate at which decay and rebound change the shed between rounds. Opt-outs are known from the log and are kept out of the drift, which would otherwise make it overshoot after a burst of them.
 */
final class FeedbackController {
    private static final double DRIFT_SMOOTHING = 0.3;

    /** The smoothed drift lags behind the true one, so what it extrapolates is uncertain by this share. */
    private static final double DRIFT_RELATIVE_ERROR = 0.5;

    /** A round that moved this share of the target halves the weight of the next drift sample. */
    private static final double LARGE_ADJUSTMENT_FRACTION = 0.1;

    private static final double DEADBAND_TARGET_FRACTION = 0.002;
    private static final double DEADBAND_STANDARD_ERRORS = 0.25;

    /** After a longer gap between rounds, such as an outage, the old drift says nothing. */
    private static final int MAXIMUM_GAP_ROUNDS = 6;

    private final double roundIntervalSeconds;
    private final ShedEstimate estimate;
    private final double driftWattsPerSecond;

    FeedbackController(
            DispatchSettings settings,
            ControllerState previous,
            ShedEstimate estimate,
            double targetWatts,
            long nowMillis) {
        roundIntervalSeconds = settings.roundInterval().toMillis() / 1000.0;
        this.estimate = estimate;
        double elapsedSeconds = (nowMillis - previous.getTimeMillis()) / 1000.0;
        if (!previous.hasPredictedWatts() || elapsedSeconds > MAXIMUM_GAP_ROUNDS * roundIntervalSeconds) {
            driftWattsPerSecond = 0;
            return;
        }
        // After a large adjustment, the surprise is mostly an error in the expected effect of that adjustment.
        double adjustmentRatio = (previous.getAdjustmentWatts() + estimate.departedWatts())
                / Math.max(1, LARGE_ADJUSTMENT_FRACTION * targetWatts);
        double weight = DRIFT_SMOOTHING / (1 + adjustmentRatio * adjustmentRatio);
        double surpriseWatts = getPredictedWatts()
                + estimate.departedWatts()
                + estimate.withdrawnWatts()
                - previous.getPredictedWatts()
                - previous.getDriftWattsPerSecond() * elapsedSeconds;
        driftWattsPerSecond = previous.getDriftWattsPerSecond()
                + weight * surpriseWatts / Math.max(roundIntervalSeconds, elapsedSeconds);
    }

    /** Returns the estimate brought forward from the time of the reports to the present. */
    double getPresentShedWatts() {
        return estimate.shedWatts() + driftWattsPerSecond * estimate.reportAgeSeconds();
    }

    /** Returns the standard error of {@link #getPresentShedWatts}. */
    double getStandardErrorWatts() {
        return Math.hypot(
                estimate.standardErrorWatts(),
                DRIFT_RELATIVE_ERROR * driftWattsPerSecond * estimate.reportAgeSeconds());
    }

    /** Returns the shed halfway to the next round, if this round sends no command. */
    double getForecastWatts() {
        return getPresentShedWatts()
                + estimate.pendingWatts()
                + (driftWattsPerSecond * roundIntervalSeconds - estimate.departedWatts()) / 2;
    }

    /** Returns the watts to add (positive) or release (negative), or 0 inside the deadband. */
    double getCorrectionWatts(double targetWatts) {
        double errorWatts = targetWatts - getForecastWatts();
        double deadbandWatts = Math.max(
                DEADBAND_TARGET_FRACTION * targetWatts, DEADBAND_STANDARD_ERRORS * estimate.standardErrorWatts());
        return Math.abs(errorWatts) > deadbandWatts ? errorWatts : 0;
    }

    /** Records in {@code state} what the next round needs, given the expected effect of this round's commands. */
    void saveState(ControllerState.Builder state, double adjustmentWatts) {
        state.setPredictedWatts(getPredictedWatts() + adjustmentWatts)
                .setDriftWattsPerSecond(driftWattsPerSecond)
                // Commands still pending are as uncertain as new ones.
                .setAdjustmentWatts(Math.abs(adjustmentWatts) + Math.abs(estimate.pendingWatts()));
    }

    private double getPredictedWatts() {
        return estimate.shedWatts() + estimate.pendingWatts();
    }
}
