package io.gridshed.dispatch;

import com.google.common.primitives.Ints;
import io.gridshed.proto.observation.StratumAggregate;
import io.gridshed.registry.format.Bitmaps;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The state of both arms of one stratum at one instant. The samples of disjoint sets of devices add up. */
final class StratumSample {
    /** The weight of the survey in the controllable power, in controls. It matters only where controls are few. */
    private static final double SURVEY_WEIGHT = 10;

    private static final long POWER_AGE_STEP_MILLIS = 60_000;

    final Moments controlPower = new Moments();
    final Moments controllablePower = new Moments();
    final Cohorts curtailed;
    final Cohorts released;

    /** The curtailed devices, and those that a round released, by step of a {@link SettlingCurve}. */
    final Cohorts settlingAdditions = new Cohorts(SettlingCurve.STEP_MILLIS);

    final Cohorts settlingReleases = new Cohorts(SettlingCurve.STEP_MILLIS);

    /** All assigned devices, whatever they report, by period of {@link ApplianceTimes} since they began. */
    final int[] assignedCountsByPeriod = new int[Cohorts.PERIOD_COUNT];

    /** Reports that contradict the desired state. They count as they are, and are not used for imputation. */
    final Moments deviatingPower = new Moments();

    final Moments reportAgeMillis = new Moments();

    /** The reporting treated devices by the age of their power. Only a stratum that reports late has any. */
    final Cohorts powerAges = new Cohorts(POWER_AGE_STEP_MILLIS);

    /** {@link OpenLoopStrata} sets these three: the sampling variance of the predicted shed, and its systematic standard error. */
    double predictionVariance;

    double predictionErrorWatts;

    /** Whether the predicted shed rests mostly on the learned response, and so is no evidence about it. */
    boolean isModelled;

    int treatedCount;
    int reportingTreatedCount;
    int curtailedCount;
    int pendingAdditionCount;
    int pendingReleaseCount;

    /** The pending additions that are late although their devices are reachable. */
    int delayedCount;

    /** Assigned devices whose command is overdue. They are not among the pending additions. */
    final RoaringBitmap overdueDevices = new RoaringBitmap();

    /** Devices that hold a lease but are silent. Each may have lost its link and go on shedding, or have rebooted. */
    int silentCount;

    /** See {@link MissedContacts}. */
    int expectedContactCount;

    int recentContactCount;

    /** Unreachable devices whose lease ends before the next round. */
    int expiringCount;

    /** The members that were sampled, in an arm or not. */
    int memberCount;

    /** The selected devices that the other fields describe, and the uncovered ones, which they omit. */
    int coveredTreatedCount;

    int uncoveredTreatedCount;

    StratumSample(DispatchSettings settings) {
        long periodMillis = ApplianceTimes.getPeriodMillis(settings);
        curtailed = new Cohorts(periodMillis);
        released = new Cohorts(periodMillis);
    }

    /** Returns the selected devices that are curtailed, are about to be, or may be without having reported it. */
    int countPossiblyCurtailed() {
        return countPresumedCurtailed() + pendingAdditionCount + uncoveredTreatedCount;
    }

    /** Returns the devices in {@link #curtailed}, with or without a report. */
    int countPresumedCurtailed() {
        return IntStream.range(0, Cohorts.PERIOD_COUNT)
                .map(curtailed::countDevices)
                .sum();
    }

    boolean hasControls() {
        return controlPower.getCount() > 0;
    }

    /** Returns the mean controllable power of a member, given that it was {@code surveyWatts} at the survey. */
    double estimateControllableWatts(double surveyWatts) {
        double controlCount = (double) controllablePower.getCount();
        return (controlCount * controllablePower.getMean() + SURVEY_WEIGHT * surveyWatts)
                / (controlCount + SURVEY_WEIGHT);
    }

    /** Adds the sample of another partition. */
    void addAggregate(StratumAggregate other) {
        controlPower.addSums(other.getControlPower());
        controllablePower.addSums(other.getControllablePower());
        deviatingPower.addSums(other.getDeviatingPower());
        reportAgeMillis.addSums(other.getReportAgeMillis());
        curtailed.addAggregates(other.getCurtailedCohortsList());
        released.addAggregates(other.getReleasedCohortsList());
        settlingAdditions.addAggregates(other.getSettlingAdditionsList());
        settlingReleases.addAggregates(other.getSettlingReleasesList());
        powerAges.addAggregates(other.getPowerAgesList());
        treatedCount += other.getTreatedCount();
        reportingTreatedCount += other.getReportingTreatedCount();
        curtailedCount += other.getCurtailedCount();
        pendingAdditionCount += other.getPendingAdditionCount();
        pendingReleaseCount += other.getPendingReleaseCount();
        delayedCount += other.getDelayedCount();
        expiringCount += other.getExpiringCount();
        silentCount += other.getSilentCount();
        expectedContactCount += other.getExpectedContactCount();
        recentContactCount += other.getRecentContactCount();
        memberCount += other.getMemberCount();
        coveredTreatedCount += other.getCoveredTreatedCount();
        uncoveredTreatedCount += other.getUncoveredTreatedCount();
        overdueDevices.or(Bitmaps.decodeBitmap(other.getOverdueDevices()));
        for (int period = 0; period < Cohorts.PERIOD_COUNT; period++) {
            assignedCountsByPeriod[period] += other.getAssignedCountsByPeriod(period);
        }
    }

    StratumAggregate toAggregate() {
        return StratumAggregate.newBuilder()
                .setControlPower(controlPower.toSums())
                .setControllablePower(controllablePower.toSums())
                .setDeviatingPower(deviatingPower.toSums())
                .setReportAgeMillis(reportAgeMillis.toSums())
                .addAllCurtailedCohorts(curtailed.toAggregates())
                .addAllReleasedCohorts(released.toAggregates())
                .addAllSettlingAdditions(settlingAdditions.toAggregates())
                .addAllSettlingReleases(settlingReleases.toAggregates())
                .addAllPowerAges(powerAges.toAggregates())
                .setTreatedCount(treatedCount)
                .setReportingTreatedCount(reportingTreatedCount)
                .setCurtailedCount(curtailedCount)
                .setPendingAdditionCount(pendingAdditionCount)
                .setPendingReleaseCount(pendingReleaseCount)
                .setDelayedCount(delayedCount)
                .setExpiringCount(expiringCount)
                .setSilentCount(silentCount)
                .setExpectedContactCount(expectedContactCount)
                .setRecentContactCount(recentContactCount)
                .setMemberCount(memberCount)
                .setCoveredTreatedCount(coveredTreatedCount)
                .setUncoveredTreatedCount(uncoveredTreatedCount)
                .setOverdueDevices(Bitmaps.encodeBitmap(overdueDevices))
                .addAllAssignedCountsByPeriod(Ints.asList(assignedCountsByPeriod))
                .build();
    }
}
