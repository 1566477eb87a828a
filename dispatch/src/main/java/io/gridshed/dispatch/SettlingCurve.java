package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.SettlingSamples;

/**
 * The step response of one device type to an addition or a release: the reported change of power by time since the
 * command, as a ratio of the full response. Immutable.
 *
 * <p>A device that responds late is indistinguishable from one that never responds until it does. The curve therefore
 * has two final values. The expected one extrapolates the observed rise. The maximum one assumes that every outstanding
 * response still arrives, until the response timeout has passed and the curve has stopped rising.
 */
final class SettlingCurve {
    static final long STEP_MILLIS = 10_000;

    /** A command has settled after this many steps at the latest. */
    static final int STEP_COUNT = 90;

    /** A step with a smaller share of the largest step's reports describes other commands than the dominant ones. */
    private static final double MINIMUM_REPORT_FRACTION = 0.2;

    /** Some devices never respond, so extrapolation stops at this share of the prior. */
    private static final double EXPECTED_PRIOR_FRACTION = 0.93;

    /** Every release takes effect, so at least this share of its unobserved response is expected. */
    private static final double PRESUMED_RELEASE_FRACTION = 0.4;

    /** The largest ratio between the rises in consecutive thirds of the curve that extrapolation assumes. */
    private static final double MAXIMUM_RISE_RATIO = 0.8;

    /** After the response timeout, outstanding responses are written off over this share of it. */
    private static final double WRITE_OFF_FRACTION = 0.4;

    /** The weight of the prior in {@link #getGain}, in reports. */
    private static final double PRIOR_REPORT_COUNT = 50;

    private static final double MAXIMUM_RATIO = 2;

    private final double priorRatio;
    private final double timeoutSteps;

    /** Non-decreasing, up to the oldest observed step. Later decay is drift, not settling. */
    private final double[] ratios;

    private final double reportCount;
    private final double expectedRatio;
    private final double maximumRatio;

    private SettlingCurve(
            SettlingSamples samples, double priorRatio, double presumedFraction, long responseTimeoutMillis) {
        this.priorRatio = priorRatio;
        timeoutSteps = (double) responseTimeoutMillis / STEP_MILLIS;
        reportCount = samples.getReportCountsList().stream().reduce(0f, Math::max);
        ratios = computeRatios(samples, MINIMUM_REPORT_FRACTION * reportCount);
        double observedRatio = getObservedRatio();
        double outstandingRatio = Math.max(0, priorRatio - observedRatio) * getUnexpiredFraction(ratios.length - 1);
        double riseRatio = Math.max(extrapolateRise(), presumedFraction * outstandingRatio);
        expectedRatio =
                Math.max(observedRatio, Math.min(EXPECTED_PRIOR_FRACTION * priorRatio, observedRatio + riseRatio));
        maximumRatio = Math.max(expectedRatio, observedRatio + outstandingRatio);
    }

    /** @param priorRatio the final value to assume before any report */
    static SettlingCurve fromAdditions(SettlingSamples samples, double priorRatio, long responseTimeoutMillis) {
        return new SettlingCurve(samples, priorRatio, 0, responseTimeoutMillis);
    }

    static SettlingCurve fromReleases(SettlingSamples samples, long responseTimeoutMillis) {
        return new SettlingCurve(samples, 1, PRESUMED_RELEASE_FRACTION, responseTimeoutMillis);
    }

    /** Returns the number of steps for which commands are tracked. */
    static int getTrackedStepCount(long responseTimeoutMillis) {
        return Math.clamp(3 * responseTimeoutMillis / STEP_MILLIS, 2, STEP_COUNT);
    }

    /** Returns the ratio by which to size commands. It errs high, because an underestimate causes an overshoot. */
    double getGain() {
        return (maximumRatio * reportCount + priorRatio * PRIOR_REPORT_COUNT) / (reportCount + PRIOR_REPORT_COUNT);
    }

    double getReportCount() {
        return reportCount;
    }

    /** Returns the ratio from which the outstanding response of a cohort is measured. */
    double getFullRatio() {
        return Math.max(priorRatio, getObservedRatio());
    }

    /** Returns the share of the response outstanding at {@code step} that is expected to arrive. */
    double getExpectedArrivalFraction(int step) {
        return getArrivalFraction(step, expectedRatio);
    }

    /** Returns the share of the response outstanding at {@code step} that is expected within {@code horizonSteps}. */
    double getImminentArrivalFraction(int step, int horizonSteps) {
        int horizonStep = step + horizonSteps;
        if (horizonStep < ratios.length) {
            return getArrivalFraction(step, ratios[horizonStep]);
        }
        // Half of the extrapolated rise is taken to arrive by twice the observed age.
        double arrivedFraction = 1 - (ratios.length - 1.0) / horizonStep;
        return getArrivalFraction(step, getObservedRatio() + arrivedFraction * (expectedRatio - getObservedRatio()));
    }

    /** Returns the share of the response outstanding at {@code step} that may still arrive. */
    double getMaximumArrivalFraction(int step) {
        return getArrivalFraction(step, maximumRatio);
    }

    /** Returns the mean time from a command to the report of its effect, over the observed response. */
    double getMeanDelaySeconds() {
        double stepCount = 0;
        for (int step = 1; step < ratios.length && getObservedRatio() > 0; step++) {
            stepCount += 1 - ratios[step] / getObservedRatio();
        }
        return stepCount * STEP_MILLIS / 1000;
    }

    /** Returns the share of the expected response that is reported one step after {@code elapsedMillis}. */
    double getSettledFraction(long elapsedMillis) {
        return expectedRatio == 0
                ? 1
                : ratios[Math.clamp(elapsedMillis / STEP_MILLIS + 1, 0, ratios.length - 1)] / expectedRatio;
    }

    /** Returns whether the curve was observed for the whole response timeout. */
    boolean isComplete() {
        return ratios.length > timeoutSteps;
    }

    private double getObservedRatio() {
        return ratios[ratios.length - 1];
    }

    private double getArrivalFraction(int step, double finalRatio) {
        double ratio = ratios[Math.min(step, ratios.length - 1)];
        double fraction = finalRatio > ratio ? (finalRatio - ratio) / (getFullRatio() - ratio) : 0;
        return step < ratios.length ? fraction : fraction * getUnexpiredFraction(step);
    }

    private double getUnexpiredFraction(int step) {
        double progress = Math.clamp((step - timeoutSteps) / (WRITE_OFF_FRACTION * timeoutSteps), 0, 1);
        // The slow beginning leaves time for the reports of devices that respond at the timeout itself.
        return 1 - progress * progress;
    }

    /** Continues the rises in the last two thirds of the curve as a geometric series. */
    private double extrapolateRise() {
        int lastStep = ratios.length - 1;
        int windowSteps = lastStep / 3;
        if (windowSteps == 0) {
            return priorRatio;
        }
        double noiseRatio = 1 / Math.sqrt(reportCount);
        // A rise that has stopped within the window was a step, as at the end of a fixed delay, and has no tail.
        int recentSteps = Math.ceilDiv(windowSteps, 3);
        double continuedRise = 2.0 * windowSteps / recentSteps * (ratios[lastStep] - ratios[lastStep - recentSteps]);
        double lastRise = Math.min(continuedRise, ratios[lastStep] - ratios[lastStep - windowSteps]) - noiseRatio;
        if (lastRise <= 0) {
            return 0;
        }
        double previousRise = ratios[lastStep - windowSteps] - ratios[lastStep - 2 * windowSteps];
        double riseRatio = Math.min(MAXIMUM_RISE_RATIO, lastRise / previousRise);
        // Fading avoids a step in the forecast when a large cohort stops being tracked.
        double fadeFraction = Math.min(1, 3.0 * (STEP_COUNT - 1 - lastStep) / STEP_COUNT);
        return fadeFraction * lastRise * riseRatio / (1 - riseRatio);
    }

    private static double[] computeRatios(SettlingSamples samples, double minimumReportCount) {
        int stepCount = samples.getReportCountsCount();
        while (stepCount > 0 && samples.getReportCounts(stepCount - 1) <= minimumReportCount) {
            stepCount--;
        }
        var ratios = new double[Math.max(1, stepCount)];
        double ratio = 0;
        for (int step = 0; step < stepCount; step++) {
            if (samples.getReportCounts(step) > minimumReportCount && samples.getFullWatts(step) > 0) {
                ratio = Math.clamp(samples.getResponseWatts(step) / samples.getFullWatts(step), ratio, MAXIMUM_RATIO);
            }
            ratios[step] = ratio;
        }
        return ratios;
    }
}
