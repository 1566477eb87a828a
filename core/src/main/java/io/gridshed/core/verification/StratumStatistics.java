package io.gridshed.core.verification;

/** The sums behind the standard error of one stratum's shed. Not thread-safe. */
public final class StratumStatistics {
    private long treatedCount;
    private long shedWh;
    private double roundingErrorWh;
    private long controlCount;
    private double residualSum;
    private double squaredResidualSum;

    void addTreated(Baseline.Difference shed) {
        treatedCount++;
        shedWh += shed.roundedWh();
        roundingErrorWh += shed.roundedWh() - shed.unroundedWh();
    }

    void addControl(double residualWh) {
        controlCount++;
        residualSum += residualWh;
        squaredResidualSum += residualWh * residualWh;
    }

    /** Adds {@code other}. Floating-point sums depend on their order, so add pages in ascending order. */
    public void addStatistics(StratumStatistics other) {
        treatedCount += other.treatedCount;
        shedWh += other.shedWh;
        roundingErrorWh += other.roundingErrorWh;
        controlCount += other.controlCount;
        residualSum += other.residualSum;
        squaredResidualSum += other.squaredResidualSum;
    }

    /** Returns the number of treated devices with at least one interval credited from the control group. */
    public long getTreatedCount() {
        return treatedCount;
    }

    public long getShedWh() {
        return shedWh;
    }

    /** Returns {@link #getShedWh} less the sum of the unrounded rows. */
    public double getRoundingErrorWh() {
        return roundingErrorWh;
    }

    /** Returns the sampling variance of the sum of the unrounded rows, in square watt-hours. */
    public double computeVariance() {
        if (controlCount < 2) {
            return 0;
        }
        double sampleVariance =
                Math.max(0, squaredResidualSum - residualSum * residualSum / controlCount) / (controlCount - 1);
        return sampleVariance * ((double) treatedCount * treatedCount / controlCount + treatedCount);
    }
}
