package io.gridshed.settlement.verification;

import io.gridshed.proto.results.StratumStatisticsMessage;
import io.gridshed.registry.statistics.Variances;

/** The sums behind the standard error of one stratum's shed. Not thread-safe. */
public final class StratumStatistics {
    private final ErrorMoments unitParts = new ErrorMoments();
    private final ErrorMoments wholeUnits = new ErrorMoments();
    private long treatedCount;
    private long shedWh;
    private double roundingErrorWh;
    private long controlCount;
    private long comparedCount;
    private double comparedShedWh;
    private double unweightedResidualSum;
    private double unweightedSquaredResidualSum;

    /** @param noMarginWh the part of {@code shed} that has fewer than two control devices */
    void addTreated(Baseline.Difference shed, double noMarginWh) {
        comparedCount += noMarginWh == 0 ? 1 : 0;
        comparedShedWh += (double) shed.roundedWh() - noMarginWh;
        treatedCount++;
        shedWh += shed.roundedWh();
        roundingErrorWh += shed.roundedWh() - shed.unroundedWh();
    }

    void countControl() {
        controlCount++;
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
        comparedCount += other.comparedCount;
        comparedShedWh += other.comparedShedWh;
        unitParts.addMoments(other.unitParts);
        wholeUnits.addMoments(other.wholeUnits);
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

    /** Returns the errors of each control unit's devices in this stratum. */
    public ErrorMoments getUnitParts() {
        return unitParts;
    }

    /** Returns the errors of the control units that have no device in another stratum. */
    public ErrorMoments getWholeUnits() {
        return wholeUnits;
    }

    /** Returns the shed that is compared with several controls, if those are all of one unit and so show no variance. */
    public double computeSoleUnitShedWh() {
        return hasSoleControlUnit() ? comparedShedWh : 0;
    }

    /** Returns the number of treated devices whose whole shed is in {@link #computeSoleUnitShedWh}. */
    public long countSoleUnitDevices() {
        return hasSoleControlUnit() ? comparedCount : 0;
    }

    private boolean hasSoleControlUnit() {
        return controlCount > 1 && unitParts.getUnitCount() == 1;
    }

    /** Returns the sampling variance of the sum of the unrounded rows, in square watt-hours. */
    public double computeVariance(VerificationParameters parameters) {
        if (controlCount < 2) {
            return 0;
        }
        if (!parameters.usesFirstMethodVersion()) {
            return unitParts.computeVariance();
        }
        double sampleVariance =
                Variances.computeSampleVariance(controlCount, unweightedResidualSum, unweightedSquaredResidualSum);
        return sampleVariance * ((double) treatedCount * treatedCount / controlCount + treatedCount);
    }

    StratumStatisticsMessage toProto() {
        return StratumStatisticsMessage.newBuilder()
                .setUnitParts(unitParts.toProto())
                .setWholeUnits(wholeUnits.toProto())
                .setTreatedCount(treatedCount)
                .setShedWh(shedWh)
                .setRoundingErrorWh(roundingErrorWh)
                .setControlCount(controlCount)
                .setComparedCount(comparedCount)
                .setComparedShedWh(comparedShedWh)
                .setUnweightedResidualSum(unweightedResidualSum)
                .setUnweightedSquaredResidualSum(unweightedSquaredResidualSum)
                .build();
    }

    static StratumStatistics fromProto(StratumStatisticsMessage message) {
        var decoded = new StratumStatistics();
        decoded.unitParts.addMoments(ErrorMoments.fromProto(message.getUnitParts()));
        decoded.wholeUnits.addMoments(ErrorMoments.fromProto(message.getWholeUnits()));
        decoded.treatedCount = message.getTreatedCount();
        decoded.shedWh = message.getShedWh();
        decoded.roundingErrorWh = message.getRoundingErrorWh();
        decoded.controlCount = message.getControlCount();
        decoded.comparedCount = message.getComparedCount();
        decoded.comparedShedWh = message.getComparedShedWh();
        decoded.unweightedResidualSum = message.getUnweightedResidualSum();
        decoded.unweightedSquaredResidualSum = message.getUnweightedSquaredResidualSum();
        return decoded;
    }
}
