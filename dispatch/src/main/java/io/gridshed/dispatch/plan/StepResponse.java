package io.gridshed.dispatch.plan;

import io.gridshed.dispatch.plan.TypeCohorts.Interval;

/**
 * The modelled shed of one device at a constant {@code loadRatio}, relative to its controllable power and without its
 * response delay.
 */
public record StepResponse(TypeResponse response, double loadRatio) {
    private static final double INSTANT_HOURS = 1e-4;

    /** Returns the shed after {@code curtailedHours} of a curtailment. */
    public double computeCurtailedRatio(double curtailedHours) {
        return measureRatio(curtailDevice(curtailedHours));
    }

    /** Returns the shed {@code releasedHours} after a curtailment of {@code curtailedHours}. A rebound is negative. */
    public double computeReleasedRatio(double curtailedHours, double releasedHours) {
        TypeCohorts cohorts = curtailDevice(curtailedHours);
        cohorts.releaseFraction(1);
        var _ = cohorts.advanceAll(createInterval(releasedHours));
        return measureRatio(cohorts);
    }

    private TypeCohorts curtailDevice(double hours) {
        var cohorts = new TypeCohorts(response);
        cohorts.curtailed.add(cohorts.createCohort(1, 0));
        var _ = cohorts.advanceAll(createInterval(hours));
        return cohorts;
    }

    private double measureRatio(TypeCohorts cohorts) {
        return cohorts.advanceAll(createInterval(0)).getTotalWatts() / loadRatio;
    }

    private Interval createInterval(double hours) {
        return Interval.fromHours(response, Math.max(INSTANT_HOURS, hours), loadRatio);
    }
}
