package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.ControllerState;

/**
 * Decides by how many watts a round should change the shed.
 *
 * <p>It corrects the whole predicted error in one round. It predicts with the commands that are in flight or settling,
 * and with the drift: the rate at which decay and rebound change the shed between rounds. Opt-outs are known from the
 * log and are kept out of the drift, which would otherwise make it overshoot after a burst of them.
 *
 * <p>A correction is limited so that the shed stays near the target even if every outstanding response arrives.
 * Stability therefore does not depend on the distribution of the delays.
 */
final class FeedbackController {
    private static final double DRIFT_SMOOTHING = 0.3;

    /** The smoothed drift lags behind the true one, so what it extrapolates is uncertain by this share. */
    private static final double DRIFT_RELATIVE_ERROR = 0.5;

    /** A round that moved this share of the target halves the weight of the next drift sample. */
    private static final double LARGE_ADJUSTMENT_FRACTION = 0.1;

    private static final double DEADBAND_TARGET_FRACTION = 0.002;
    private static final double DEADBAND_STANDARD_ERRORS = 0.25;

    /** How far the shed may exceed the target, as a share of it, if every outstanding addition takes effect. */
    private static final double OVERSHOOT_FRACTION = 0.03;

    /** Above this multiple of the target nothing is added, because a predicted fall may be far slower than expected. */
    private static final double ADDITION_SHED_RATIO = 1.2;

    /** How far the shed may fall below the target if every outstanding release takes its largest effect. */
    private static final double UNDERSHOOT_FRACTION = 0.08;

    /** A rebound may make a release this much larger than predicted. The margin builds up over the given time. */
    private static final double RELEASE_MARGIN_FRACTION = 0.6;

    private static final double RELEASE_MARGIN_HOURS = 0.25;

    /** After a large decrease, rounds aim above the target by up to this share of the outstanding releases. */
    private static final double RESERVE_FRACTION = 0.25;

    /** They also keep the shed this many standard errors above the permitted undershoot. */
    private static final double RESERVE_STANDARD_ERRORS = 3.5;

    /** The limit of that reserve, as a share of the target. Rounds never aim at an error that raises an alarm. */
    private static final double MAXIMUM_SAMPLING_RESERVE_FRACTION = 0.1;

    /** A sum over the device types that exceeds this many standard errors is no sampling error. */
    private static final double SIGNIFICANT_STANDARD_ERRORS = 5;

    /** After a longer gap between rounds, such as an outage, the old drift says nothing. */
    private static final int MAXIMUM_GAP_ROUNDS = 6;

    private final double roundIntervalSeconds;
    private final ShedEstimate estimate;
    private final SettlingModel.Forecast settling;
    private final double driftWattsPerSecond;
    private final boolean hasReleaseResponse;
    private final double excessDecreaseWatts;

    private final double releaseReserveWatts;
    private final double samplingReserveWatts;
    private final ShedTrend trend;

    /** @param largeDecreaseWatts the result of {@link LargeDecrease#computeExcessWatts} */
    FeedbackController(
            DispatchSettings settings,
            ControllerState previous,
            ShedEstimate estimate,
            SettlingModel.Forecast settling,
            double targetWatts,
            double largeDecreaseWatts,
            long nowMillis) {
        roundIntervalSeconds = settings.roundInterval().toMillis() / 1000.0;
        this.estimate = estimate;
        this.settling = settling;
        double noiseWatts = SIGNIFICANT_STANDARD_ERRORS * estimate.standardErrorWatts();
        hasReleaseResponse = largeDecreaseWatts > 0
                && (previous.getHasReleaseResponse()
                        || settling.residualWatts() + settling.reboundWatts() > noiseWatts);
        // Loads that return at once and do not rebound need no reserve, and their trend is noise.
        excessDecreaseWatts =
                hasReleaseResponse || estimate.shedWatts() - targetWatts > noiseWatts ? largeDecreaseWatts : 0;
        // Forecast errors are proportional to this scale. It equals the target, except after a large decrease.
        double scaleWatts = targetWatts + excessDecreaseWatts;
        double excessFraction = excessDecreaseWatts / Math.max(1, scaleWatts);
        releaseReserveWatts =
                excessFraction * RESERVE_FRACTION * settling.releases().maximumWatts();
        // Released devices stay in the treated arm, so the standard error does not shrink with the target.
        samplingReserveWatts = excessFraction
                * Math.clamp(
                        RESERVE_STANDARD_ERRORS * estimate.standardErrorWatts() - UNDERSHOOT_FRACTION * targetWatts,
                        0,
                        MAXIMUM_SAMPLING_RESERVE_FRACTION * targetWatts);
        double elapsedSeconds = (nowMillis - previous.getTimeMillis()) / 1000.0;
        trend = new ShedTrend(previous, estimate, settling, roundIntervalSeconds, elapsedSeconds);
        // A prediction without settling curves, as release 0.1.0 logged it, is not comparable with this one.
        if (!previous.hasPredictedWatts()
                || previous.getSettlingCount() == 0
                || elapsedSeconds > MAXIMUM_GAP_ROUNDS * roundIntervalSeconds) {
            driftWattsPerSecond = 0;
            return;
        }
        // After a large adjustment, the surprise is mostly an error in the expected effect of that adjustment.
        double adjustmentRatio = (previous.getAdjustmentWatts() + estimate.departedWatts())
                / Math.max(1, LARGE_ADJUSTMENT_FRACTION * scaleWatts);
        // The drift is extrapolated over the response delay, which amplifies its noise unless it is smoothed as long.
        double weight = DRIFT_SMOOTHING
                / (1 + adjustmentRatio * adjustmentRatio)
                / (1 + settling.delaySeconds() / roundIntervalSeconds);
        double surpriseWatts = getPredictedWatts()
                + estimate.departedWatts()
                + estimate.withdrawnWatts()
                - previous.getPredictedWatts()
                - previous.getDriftWattsPerSecond() * elapsedSeconds;
        // A drift that was smoothed for a shorter delay is too noisy to extrapolate over the present one.
        double retainedFraction = Math.min(
                1,
                (roundIntervalSeconds + previous.getDelaySeconds()) / (roundIntervalSeconds + settling.delaySeconds()));
        driftWattsPerSecond = retainedFraction * previous.getDriftWattsPerSecond()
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

    /** Returns the response that may have occurred without being reported. A late meter looks like a late appliance. */
    double getUnreportedWatts() {
        return Math.max(settling.additions().maximumWatts(), settling.releases().maximumWatts());
    }

    /** Returns the effect of the commands that are in flight or settling, if every outstanding addition takes effect. */
    double getSettlingWatts() {
        return estimate.pendingWatts()
                + settling.additions().maximumWatts()
                - settling.releases().expectedWatts();
    }

    /** Returns the expected effect of those commands. */
    private double getPendingWatts() {
        return estimate.pendingWatts()
                + settling.additions().expectedWatts()
                - settling.releases().expectedWatts();
    }

    /** Returns the shed at the time when this round's commands would take effect, if it sends none. */
    double getForecastWatts() {
        return getPresentShedWatts()
                + getPendingWatts()
                + driftWattsPerSecond * (roundIntervalSeconds / 2 + settling.delaySeconds());
    }

    /** Returns by how much the outstanding additions exceed their expected effect if all of them take effect. */
    private double getUncertainAdditionWatts() {
        return settling.additions().maximumWatts() - settling.additions().expectedWatts();
    }

    /**
     * Returns the watts to add (positive) or release (negative), or 0 inside the deadband.
     *
     * @param eventHours the time since the event's first devices began, in preview intervals
     */
    double getCorrectionWatts(double requestedWatts, double eventHours) {
        double targetWatts = requestedWatts + samplingReserveWatts + releaseReserveWatts;
        // An addition must not exceed the target at the horizon either, before the distant releases have taken effect.
        double distantLossWatts = Math.max(
                0, settling.releases().getDistantWatts() - settling.additions().getDistantWatts());
        double additionWatts = Math.min(
                        targetWatts - getForecastWatts(),
                        (1 + OVERSHOOT_FRACTION) * targetWatts - (getForecastWatts() + getUncertainAdditionWatts()))
                - distantLossWatts;
        double releaseWatts = Math.min(getForecastWatts() - targetWatts, getReleaseLimitWatts(targetWatts, eventHours));
        if (excessDecreaseWatts > 0) {
            double trendShortfallWatts = requestedWatts + samplingReserveWatts - trend.getForecastWatts();
            additionWatts = Math.max(additionWatts, trendShortfallWatts - getUncertainAdditionWatts());
            releaseWatts = Math.min(releaseWatts, -trendShortfallWatts);
        }

        double deadbandWatts = Math.max(
                DEADBAND_TARGET_FRACTION * targetWatts, DEADBAND_STANDARD_ERRORS * estimate.standardErrorWatts());
        // After a large decrease the shed falls so fast, relative to the target, that additions must begin earlier.
        double additionThresholdWatts =
                ADDITION_SHED_RATIO * targetWatts + (ADDITION_SHED_RATIO - 1) * excessDecreaseWatts;
        if (additionWatts > deadbandWatts && getPresentShedWatts() < additionThresholdWatts) {
            return additionWatts;
        }
        return releaseWatts > deadbandWatts ? -releaseWatts : 0;
    }

    private double getReleaseLimitWatts(double targetWatts, double eventHours) {
        SettlingCohorts.Pending releases = settling.releases();
        double excessWatts = getForecastWatts() + releases.expectedWatts() - targetWatts;
        double marginFraction = RELEASE_MARGIN_FRACTION * Math.min(1, eventHours / RELEASE_MARGIN_HOURS);
        double largestLossWatts = Math.max(releases.maximumWatts(), (1 + marginFraction) * releases.expectedWatts())
                + marginFraction * Math.max(0, -estimate.pendingWatts());
        // A thermostat that is released early stays off until its home has warmed. Releasing others does not hasten
        // that.
        return Math.min(
                excessWatts - settling.residualWatts(),
                (excessWatts + UNDERSHOOT_FRACTION * targetWatts - largestLossWatts) / (1 + marginFraction));
    }

    /** Records in {@code state} what the next round needs, given the expected effect of this round's commands. */
    void saveState(ControllerState.Builder state, double adjustmentWatts) {
        trend.saveState(state, adjustmentWatts);
        state.setPredictedWatts(getPredictedWatts() + adjustmentWatts)
                .setHasReleaseResponse(hasReleaseResponse)
                .setDriftWattsPerSecond(driftWattsPerSecond)
                .setDelaySeconds(settling.delaySeconds())
                // Commands still pending are as uncertain as new ones.
                .setAdjustmentWatts(Math.abs(adjustmentWatts)
                        + Math.abs(estimate.pendingWatts())
                        + settling.additions().maximumWatts()
                        + settling.releases().maximumWatts());
    }

    private double getPredictedWatts() {
        return estimate.shedWatts() + getPendingWatts();
    }
}
