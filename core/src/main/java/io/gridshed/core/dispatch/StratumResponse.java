package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.dispatch.proto.StratumGains;

/**
 * The expected effect of adding or releasing one device of a stratum.
 *
 * @param gains what has been measured so far
 */
record StratumResponse(StratumGains gains, double additionWatts, double releaseWatts) {
    /** Prior weights, in devices. The prior for a release is rough, so it yields to few reports. */
    private static final double INITIAL_ADDITION_WEIGHT = 200;

    private static final double INITIAL_RELEASE_WEIGHT = 20;

    /** Older measurements never outweigh this many new ones. */
    private static final double MAXIMUM_WEIGHT = 500;

    /** Per round. The rebound of a release grows during an event, so an old measurement understates it. */
    private static final double RELEASE_WEIGHT_DECAY = 0.8;

    /** An appliance that is idle now may start later, so no stratum is worthless. */
    private static final double MINIMUM_RATED_FRACTION = 0.01;

    /** Underestimating a gain makes the controller overshoot, so noise must not take one close to zero. */
    private static final double MINIMUM_GAIN_RATIO = 0.1;

    /** Returns the response before any measurement. {@code additionRatio} comes from earlier events. */
    static StratumResponse createPrior(StratumDesign design, double additionRatio) {
        StratumGains gains = StratumGains.newBuilder()
                .setAdditionRatio(additionRatio)
                .setAdditionWeight(INITIAL_ADDITION_WEIGHT)
                .build();
        return createResponse(design, gains, design.getControllableWatts(), 0);
    }

    /** Updates {@code previous} with the reports of the devices that the previous round added and released. */
    static StratumResponse measureResponse(
            StratumDesign design, StratumGains previous, StratumSample sample, double elapsedHours) {
        double releaseWeight = RELEASE_WEIGHT_DECAY * previous.getReleaseWeight();
        StratumGains.Builder gains =
                previous.toBuilder().clearReleasedPowerWatts().setReleaseWeight(releaseWeight);
        boolean hasControls = sample.controlPower.getCount() > 0;
        double controllableWatts = hasControls ? sample.controllablePower.getMean() : design.getControllableWatts();
        Moments added = sample.curtailed.getNewReports();
        if (hasControls && controllableWatts > MINIMUM_RATED_FRACTION * design.getRatedWatts()) {
            double ratio = (sample.controlPower.getMean() - added.getMean()) / controllableWatts;
            gains.setAdditionRatio(computeWeightedMean(
                            previous.getAdditionRatio(), previous.getAdditionWeight(), ratio, added))
                    .setAdditionWeight(Math.min(MAXIMUM_WEIGHT, previous.getAdditionWeight() + added.getCount()));
        }
        Moments released = sample.released.getNewReports();
        if (previous.hasReleasedPowerWatts() && released.getCount() > 0) {
            double riseWatts = released.getMean() - previous.getReleasedPowerWatts();
            gains.setReleaseWatts(computeWeightedMean(previous.getReleaseWatts(), releaseWeight, riseWatts, released))
                    .setReleaseWeight(Math.min(MAXIMUM_WEIGHT, releaseWeight + released.getCount()));
        }
        return createResponse(design, gains.build(), controllableWatts, elapsedHours);
    }

    private static StratumResponse createResponse(
            StratumDesign design, StratumGains gains, double controllableWatts, double elapsedHours) {
        double minimumWatts = MINIMUM_RATED_FRACTION * design.getRatedWatts();
        double additionWatts =
                Math.max(minimumWatts, Math.max(MINIMUM_GAIN_RATIO, gains.getAdditionRatio()) * controllableWatts);
        // A release ends the shed and starts a rebound, which grows with the energy that the device has deferred.
        double priorReleaseWatts =
                Math.max(additionWatts, Math.min(design.getRatedWatts(), additionWatts * (1 + elapsedHours)));
        double releaseWatts =
                (priorReleaseWatts * INITIAL_RELEASE_WEIGHT + gains.getReleaseWatts() * gains.getReleaseWeight())
                        / (INITIAL_RELEASE_WEIGHT + gains.getReleaseWeight());
        return new StratumResponse(gains, additionWatts, Math.max(MINIMUM_GAIN_RATIO * additionWatts, releaseWatts));
    }

    private static double computeWeightedMean(
            double previous, double previousWeight, double measured, Moments reports) {
        return (previous * previousWeight + measured * reports.getCount()) / (previousWeight + reports.getCount());
    }
}
