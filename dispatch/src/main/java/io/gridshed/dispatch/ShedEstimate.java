package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Strata;
import java.util.List;
import java.util.Optional;

/**
 * An event's live shed: for each stratum, what the treated arm would draw at the control arm's mean, less what it draws.
 *
 * @param shedWatts the shed as of the reports, which are {@code reportAgeSeconds} old on average
 * @param estimatedWatts the part of {@code shedWatts} from strata without prompt power meters
 * @param silentWatts the part of {@code shedWatts} that presumes that silent and uncovered devices shed as the others do
 * @param pendingWatts the expected effect of the commands that devices have not confirmed or begun yet
 * @param departedWatts the expected loss from devices that left since the last round without its command
 * @param withdrawnWatts the expected effect of the lost commands that this round withdraws; no longer pending
 */
record ShedEstimate(
        double shedWatts,
        double estimatedWatts,
        double silentWatts,
        double standardErrorWatts,
        double pendingWatts,
        double departedWatts,
        double withdrawnWatts,
        double reportAgeSeconds) {
    /** With a smaller share of the treated arm reporting beside a control group, the shed is unknown. */
    private static final double MINIMUM_REPORTING_FRACTION = 0.25;

    /** With a larger share of the treated arm uncovered, the shed is unknown. Two of five nodes leave a tenth uncovered. */
    private static final double MAXIMUM_UNCOVERED_FRACTION = 0.25;

    /** The estimate of an event that has selected no device. */
    static final ShedEstimate ZERO = new ShedEstimate(0, 0, 0, 0, 0, 0, 0, 0);

    /** Combines the strata, or returns nothing if too few devices report. The two lists are parallel. */
    static Optional<ShedEstimate> combineStrata(
            Strata strata,
            List<StratumSample> samples,
            List<StratumResponse> responses,
            double homePairVariance,
            double departedWatts,
            double withdrawnWatts) {
        double shedWatts = 0;
        double estimatedWatts = 0;
        double silentWatts = 0;
        double variance = homePairVariance;
        double pendingWatts = 0;
        long treatedCount = 0;
        long reportingCount = 0;
        long coveredCount = 0;
        long uncoveredCount = 0;
        var reportAgeMillis = new Moments();
        for (int i = 0; i < samples.size(); i++) {
            StratumSample sample = samples.get(i);
            StratumResponse response = responses.get(i);
            treatedCount += sample.treatedCount;
            reportingCount += sample.reportingTreatedCount;
            coveredCount += sample.coveredTreatedCount;
            uncoveredCount += sample.uncoveredTreatedCount;
            pendingWatts += sample.pendingAdditionCount * response.additionWatts()
                    - sample.pendingReleaseCount * response.releaseWatts();
            Moments controls = sample.controlPower;
            if (controls.getCount() == 0) {
                double expectedWatts = sample.countPresumedCurtailed() * response.additionWatts();
                shedWatts += expectedWatts;
                estimatedWatts += strata.isEstimated(i) ? expectedWatts : 0;
                silentWatts += Math.min(sample.silentCount, sample.countPresumedCurtailed()) * response.additionWatts();
                variance += expectedWatts * expectedWatts;
                continue;
            }
            reportAgeMillis.addMoments(sample.reportAgeMillis);
            Cohorts.Shed curtailed = sample.curtailed.estimateShed(controls.getMean(), response.additionWatts());
            Cohorts.Shed released = sample.released.estimateShed(controls.getMean(), 0);
            double stratumWatts = curtailed.watts()
                    + released.watts()
                    + sample.deviatingPower.getCount() * (controls.getMean() - sample.deviatingPower.getMean());
            shedWatts += stratumWatts;
            int presumedCount = sample.countPresumedCurtailed();
            silentWatts += sample.silentCount
                    * (presumedCount == 0 ? response.additionWatts() : curtailed.watts() / presumedCount);
            estimatedWatts += strata.isEstimated(i) ? stratumWatts : 0;
            // The treated arm's own unobserved baseline, plus the sampling error of the control mean.
            double comparedCount = sample.treatedCount - sample.pendingAdditionCount;
            variance += controls.getVariance() * comparedCount * (1 + comparedCount / controls.getCount())
                    + curtailed.variance()
                    + released.variance()
                    + sample.predictionVariance;
        }
        if (reportingCount < MINIMUM_REPORTING_FRACTION * treatedCount
                || uncoveredCount > MAXIMUM_UNCOVERED_FRACTION * (coveredCount + uncoveredCount)) {
            return Optional.empty();
        }
        // A hash assigns devices to nodes, so the covered devices are a random sample of the treated arm.
        double weight = 1 + (double) uncoveredCount / Math.max(1, coveredCount);
        return Optional.of(new ShedEstimate(
                weight * shedWatts,
                weight * estimatedWatts,
                Math.max(0, silentWatts + (weight - 1) * shedWatts),
                weight * Math.sqrt(variance),
                weight * pendingWatts,
                departedWatts,
                withdrawnWatts,
                reportAgeMillis.getMean() / 1000));
    }
}
