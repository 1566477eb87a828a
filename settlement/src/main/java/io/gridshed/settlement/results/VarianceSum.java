package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.ErrorMoments;
import org.apache.commons.math3.distribution.TDistribution;

/** A sum of independent variance estimates, with its Welch-Satterthwaite degrees of freedom. Not thread-safe. */
final class VarianceSum {
    private double variance;
    private double squaredVariancePerDegree;
    private long totalDegreesOfFreedom;

    /** Returns Student's t for a 95% interval. It has three decimals, so that any library or table gives the same. */
    static double computeQuantile(long degreesOfFreedom) {
        var distribution = new TDistribution(/* rng= */ null, (double) degreesOfFreedom);
        return Math.rint(1000 * distribution.inverseCumulativeProbability(0.975)) / 1000;
    }

    /** @param degreesOfFreedom 0 for a variance that is not estimated from a sample */
    void addVariance(double addend, long degreesOfFreedom) {
        variance += addend;
        if (degreesOfFreedom > 0) {
            squaredVariancePerDegree += addend * addend / (double) degreesOfFreedom;
            totalDegreesOfFreedom += degreesOfFreedom;
        }
    }

    /** A single unit has a variance, and so a degree of freedom, if other units share its strata. */
    void addUnits(ErrorMoments units) {
        double addend = units.computeVariance();
        addVariance(addend, Math.max(units.getUnitCount() - 1, addend > 0 ? 1 : 0));
    }

    double getVariance() {
        return variance;
    }

    /** Returns 0 if no part has a degree of freedom. */
    long computeDegreesOfFreedom() {
        return squaredVariancePerDegree == 0
                ? totalDegreesOfFreedom
                : Math.clamp(Math.round(variance * variance / squaredVariancePerDegree), 1, totalDegreesOfFreedom);
    }
}
