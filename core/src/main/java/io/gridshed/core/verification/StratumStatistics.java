package io.gridshed.core.verification;

import io.gridshed.core.statistics.Variances;

/** The sums behind the standard error of one stratum's shed. Not thread-safe. */
public final class StratumStatistics {
    private long treatedCount;
    private long shedWh;
    private double roundingErrorWh;
    private long controlCount;
    private double controlVariance;
    private double controlThirdMoment;
    private double treatedVariance;
    private double unweightedResidualSum;
    private double unweightedSquaredResidualSum;

    void addTreated(Baseline.Difference shed) {
        treatedCount++;
        shedWh += shed.roundedWh();
        roundingErrorWh += shed.roundedWh() - shed.unroundedWh();
    }

    /** See {@link StratumModel#addResiduals}. */
    void addWeightedControl(double controlErrorWh, double treatedErrorWh) {
        controlCount++;
        controlVariance += controlErrorWh * controlErrorWh;
        controlThirdMoment += controlErrorWh * controlErrorWh * controlErrorWh;
        treatedVariance += treatedErrorWh * treatedErrorWh;
    }

    /** Method version 1 takes all devices to have the same intervals. */
    void addUnweightedControl(double residualWh) {
        controlCount++;
        unweightedResidualSum += residualWh;
        unweightedSquaredResidualSum += residualWh * residualWh;
    }

    /** Adds {@code other}. Floating-point sums depend on their order, so add pages in ascending order. */
    public void addStatistics(StratumStatistics other) {
        treatedCount += other.treatedCount;
        shedWh += other.shedWh;
        roundingErrorWh += other.roundingErrorWh;
        controlCount += other.controlCount;
        controlVariance += other.controlVariance;
        controlThirdMoment += other.controlThirdMoment;
        treatedVariance += other.treatedVariance;
        unweightedResidualSum += other.unweightedResidualSum;
        unweightedSquaredResidualSum += other.unweightedSquaredResidualSum;
    }

    /** Returns the number of treated devices with at least one interval credited from the control group. */
    public long getTreatedCount() {
        return treatedCount;
    }

    /** Returns the number of controls with a reading in the window. */
    public long getControlCount() {
        return controlCount;
    }

    public long getShedWh() {
        return shedWh;
    }

    /** Returns {@link #getShedWh} less the sum of the unrounded rows. */
    public double getRoundingErrorWh() {
        return roundingErrorWh;
    }

    /** Returns the part of the variance that comes from the draw of the controls. */
    public double getControlVariance() {
        return controlVariance;
    }

    /** Returns the third moment of that error, in cubic watt-hours. */
    public double getControlThirdMoment() {
        return controlThirdMoment;
    }

    /** Returns the sampling variance of the sum of the unrounded rows, in square watt-hours. */
    public double computeVariance(VerificationParameters parameters) {
        if (controlCount < 2) {
            return 0;
        }
        if (!parameters.usesFirstMethodVersion()) {
            return controlVariance + treatedVariance;
        }
        double sampleVariance =
                Variances.computeSampleVariance(controlCount, unweightedResidualSum, unweightedSquaredResidualSum);
        return sampleVariance * ((double) treatedCount * treatedCount / controlCount + treatedCount);
    }
}
