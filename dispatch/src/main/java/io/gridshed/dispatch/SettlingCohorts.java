package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.SettlingSamples;

/** One round's view of the recent additions, or the recent releases, of one device type, by step since the command. */
final class SettlingCohorts {
    private final double[] deviceCounts;
    private final double[] responseWatts;
    private final double[] fullWatts;

    /**
     * The response that is still to be reported, as a magnitude.
     *
     * @param imminentWatts the part of {@code expectedWatts} that arrives within the prediction's horizon
     */
    record Pending(double imminentWatts, double expectedWatts, double maximumWatts) {
        static final Pending NONE = new Pending(0, 0, 0);

        double getDistantWatts() {
            return expectedWatts - imminentWatts;
        }

        Pending addPending(Pending other) {
            return new Pending(
                    imminentWatts + other.imminentWatts,
                    expectedWatts + other.expectedWatts,
                    maximumWatts + other.maximumWatts);
        }
    }

    SettlingCohorts(int stepCount) {
        deviceCounts = new double[stepCount];
        responseWatts = new double[stepCount];
        fullWatts = new double[stepCount];
    }

    /**
     * Adds the cohorts of one stratum. A device without a report counts as the mean of its cohort.
     *
     * @param fromWatts the mean power of a device before any response
     * @param toWatts its power after a full response
     */
    void addStratum(Cohorts cohorts, double fromWatts, double toWatts) {
        for (int step = 0; step < deviceCounts.length; step++) {
            Moments reports = cohorts.getReports(step);
            if (reports.getCount() > 0) {
                double deviceCount = cohorts.countDevices(step);
                deviceCounts[step] += deviceCount;
                responseWatts[step] += deviceCount * Math.signum(toWatts - fromWatts) * (reports.getMean() - fromWatts);
                fullWatts[step] += deviceCount * Math.abs(toWatts - fromWatts);
            }
        }
    }

    /** Returns {@code previous}, weighted by {@code retainedFraction}, plus these cohorts. */
    SettlingSamples accumulateSamples(SettlingSamples previous, double retainedFraction) {
        int stepCount = deviceCounts.length;
        while (stepCount > previous.getReportCountsCount() && deviceCounts[stepCount - 1] == 0) {
            stepCount--;
        }
        var samples = SettlingSamples.newBuilder();
        for (int step = 0; step < stepCount; step++) {
            boolean isStored = step < previous.getReportCountsCount();
            double storedCount = isStored ? previous.getReportCounts(step) : 0;
            double storedResponseWatts = isStored ? previous.getResponseWatts(step) : 0;
            double storedFullWatts = isStored ? previous.getFullWatts(step) : 0;
            samples.addReportCounts((float) (deviceCounts[step] + retainedFraction * storedCount))
                    .addResponseWatts((float) (responseWatts[step] + retainedFraction * storedResponseWatts))
                    .addFullWatts((float) (fullWatts[step] + retainedFraction * storedFullWatts));
        }
        return samples.build();
    }

    /** Multiplies each cohort's measured outstanding response by the share of it that {@code curve} predicts. */
    Pending predictPending(SettlingCurve curve, int horizonSteps) {
        double imminentWatts = 0;
        double expectedWatts = 0;
        double maximumWatts = 0;
        for (int step = 0; step < deviceCounts.length; step++) {
            double outstandingWatts = curve.getFullRatio() * fullWatts[step] - responseWatts[step];
            imminentWatts += outstandingWatts * curve.getImminentArrivalFraction(step, horizonSteps);
            expectedWatts += outstandingWatts * curve.getExpectedArrivalFraction(step);
            maximumWatts += outstandingWatts * curve.getMaximumArrivalFraction(step);
        }
        expectedWatts = Math.max(0, expectedWatts);
        return new Pending(
                Math.clamp(imminentWatts, 0, expectedWatts), expectedWatts, Math.max(expectedWatts, maximumWatts));
    }
}
