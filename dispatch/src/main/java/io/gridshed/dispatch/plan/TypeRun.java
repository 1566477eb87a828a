package io.gridshed.dispatch.plan;

import io.gridshed.dispatch.plan.PlanInputs.Rotation;
import io.gridshed.dispatch.plan.PlanInputs.TypeInputs;
import io.gridshed.dispatch.plan.TypeCohorts.Curtailed;
import io.gridshed.dispatch.plan.TypeCohorts.Interval;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The devices of one type during one simulated run of a plan. Not thread-safe. */
final class TypeRun {
    /** The devices that a step can add from one source. Both ratios are per rated watt that is taken. */
    static final class Supply {
        double shedRatio;
        double commandedRatio;
        double takenWatts;
    }

    final Supply unused = new Supply();
    final Supply reusable = new Supply();
    final TypeInputs inputs;

    private final PlanGrid grid;
    private final List<Interval> intervals;
    private final TypeCohorts cohorts;
    private final double[] reusableWatts;
    private final double displacedDemandHours;
    private double[][] additionSurvivals = {};
    private double stepReboundWatts;
    private double usedLateWatts;
    private double selectedWatts;
    private double rotatedRatedWatts;
    // This step's additions per rated watt that is taken, already advanced to its end.
    private List<Curtailed> unusedCohorts = List.of();
    private List<Curtailed> reusedCohorts = List.of();

    /** Takes over {@code cohorts}, which are those of the present. */
    TypeRun(TypeInputs inputs, TypeCohorts cohorts, PlanGrid grid, long hourMillis) {
        this.inputs = inputs;
        this.cohorts = cohorts;
        this.grid = grid;
        intervals = IntStream.range(0, grid.getStepCount())
                .mapToObj(step -> Interval.fromHours(
                        cohorts.response,
                        (double) grid.getDurationMillis(step) / hourMillis,
                        inputs.forecast().getLoadRatio(grid.getMiddleMillis(step))))
                .toList();
        reusableWatts = inputs.rotation().reusableWatts();
        displacedDemandHours =
                intervals.getFirst().loadRatio() * inputs.rotation().displacedMillis() / hourMillis;
        // The oldest devices reach their limits first.
        double totalWatts = cohorts.getCurtailedRatedWatts();
        double youngerWatts = 0;
        for (Curtailed cohort : cohorts.curtailed.reversed()) {
            double offsetWatts = youngerWatts;
            cohort.survival = Arrays.stream(inputs.rotation().assignedSurvival())
                    .map(fraction -> Math.clamp(fraction * totalWatts - offsetWatts, 0, cohort.ratedWatts))
                    .toArray();
            cohort.lastSurvival = cohort.ratedWatts;
            youngerWatts += cohort.ratedWatts;
        }
    }

    /** Copies a run that has not begun. */
    TypeRun(TypeRun initial) {
        inputs = initial.inputs;
        grid = initial.grid;
        displacedDemandHours = initial.displacedDemandHours;
        intervals = initial.intervals;
        additionSurvivals = initial.additionSurvivals;
        cohorts = initial.cohorts.copyState();
        reusableWatts = initial.reusableWatts.clone();
    }

    /** Returns a copy of this run, which must not have begun, with the rotation window {@code windowFraction}. */
    TypeRun withWindow(double windowFraction) {
        var copy = new TypeRun(this);
        copy.additionSurvivals = inputs.rotation().getAdditionSurvivals().apply(windowFraction);
        return copy;
    }

    /** Removes the devices that leave by a limit or an opt-out, and returns the step's shed without additions. */
    double advanceStep(int step) {
        Interval interval = intervals.get(step);
        double stayingFraction = Math.exp(-cohorts.response.optOutsPerHour() * interval.hours());
        for (Curtailed cohort : cohorts.curtailed) {
            double survivingFraction = Math.min(1, cohort.survival[step] / cohort.lastSurvival);
            cohort.lastSurvival = cohort.survival[step];
            rotatedRatedWatts += cohort.ratedWatts * (1 - survivingFraction);
            cohorts.releaseWatts(cohort, cohort.ratedWatts * (1 - stayingFraction * survivingFraction));
        }
        TypeCohorts.Shed shed = cohorts.advanceAll(interval);
        stepReboundWatts = -shed.releasedWatts();
        return shed.getTotalWatts();
    }

    /** Returns the rebound of the released devices in the last step. */
    double getStepReboundWatts() {
        return stepReboundWatts;
    }

    ReturnModel.TypeState getState() {
        return new ReturnModel.TypeState(inputs.type(), cohorts, inputs.forecast());
    }

    double getCommandedWatts(int step) {
        double watts = 0;
        Interval interval = intervals.get(step);
        for (Curtailed cohort : cohorts.curtailed) {
            watts += cohort.ratedWatts * inputs.commandedRatio().applyAsDouble(cohort.ageHours - interval.hours() / 2);
        }
        return watts * getNominalRatio(step);
    }

    /** Returns the nominal load of the devices that duration limits have removed in this run. */
    double getRotatedWatts(int step) {
        return rotatedRatedWatts * getNominalRatio(step);
    }

    private double getNominalRatio(int step) {
        return Math.max(inputs.minimumLoadRatio(), intervals.get(step).loadRatio());
    }

    /** Sets the ratios of both supplies for {@code step}. */
    void prepareAdditions(int step) {
        Rotation rotation = inputs.rotation();
        double[] survival = additionSurvivals[step];

        unusedCohorts = List.of(
                cohorts.createCohort(survival[step] * rotation.displacedFraction(), displacedDemandHours),
                cohorts.createCohort(survival[step] * (1 - rotation.displacedFraction()), 0));
        prepareSupply(unused, unusedCohorts, survival, step);
        // The rebound of a reused device goes on in its released cohort, which conserves its deferred energy.
        reusedCohorts = List.of(cohorts.createCohort(1, 0));
        prepareSupply(reusable, reusedCohorts, reusableWatts.clone(), step);
    }

    private void prepareSupply(Supply supply, List<Curtailed> additions, double[] survival, int step) {
        Interval interval = intervals.get(step);
        supply.shedRatio = 0;
        supply.commandedRatio = 0;
        supply.takenWatts = 0;
        for (Curtailed cohort : additions) {
            cohort.survival = survival;
            cohort.lastSurvival = survival[step];
            supply.shedRatio += cohorts.advanceCohort(cohort, interval);
            supply.commandedRatio += cohort.ratedWatts
                    * getNominalRatio(step)
                    * inputs.commandedRatio().applyAsDouble(0);
        }
    }

    /** Returns the sampling variance of the shed of the devices that this run has selected, against the other candidates. */
    double computeVariance(int step) {
        double loadRatio = Math.min(1, intervals.get(step).loadRatio());
        double meanWatts = inputs.candidateRatedWatts() / Math.max(1, inputs.candidateCount());
        return loadRatio
                * (1 - loadRatio)
                * meanWatts
                * selectedWatts
                * (1
                        + selectedWatts
                                / Math.max(
                                        1 + meanWatts,
                                        inputs.candidateRatedWatts() + inputs.lateWatts()[step] - selectedWatts));
    }

    double getReusableWatts(int step) {
        return reusableWatts[step];
    }

    double getLateWatts(int step) {
        return Math.max(0, inputs.lateWatts()[step] - usedLateWatts);
    }

    void useLateDevices(int step, double fraction) {
        usedLateWatts += fraction * getLateWatts(step);
    }

    /** Adds what was taken from both supplies since {@link #prepareAdditions}. */
    void commitAdditions(int step) {
        addCohorts(unusedCohorts, unused.takenWatts);
        selectedWatts += unused.takenWatts;
        if (reusable.takenWatts > 0) {
            addCohorts(reusedCohorts, reusable.takenWatts);
            double remainingFraction = Math.max(0, 1 - reusable.takenWatts / reusableWatts[step]);
            Arrays.setAll(reusableWatts, i -> remainingFraction * reusableWatts[i]);
        }
    }

    private void addCohorts(List<Curtailed> additions, double takenWatts) {
        for (Curtailed cohort : additions) {
            cohort.ratedWatts *= takenWatts;
            if (cohort.ratedWatts > 0) {
                cohorts.curtailed.add(cohort);
            }
        }
    }

    /** Returns the first rebound if every curtailed device were released in {@code step}. */
    double getReboundWatts(int step) {
        return cohorts.getCurtailedRatedWatts()
                * cohorts.response.gain()
                * cohorts.response.getHeadroomRatio(intervals.get(step).loadRatio());
    }

    /** Releases {@code fraction} of the curtailed devices, which later steps may reuse. */
    void releaseFraction(double fraction) {
        for (Curtailed part : cohorts.releaseOldest(fraction * cohorts.getCurtailedRatedWatts())) {
            Arrays.setAll(
                    reusableWatts,
                    i -> reusableWatts[i] + part.ratedWatts * Math.min(1, part.survival[i] / part.lastSurvival));
        }
    }
}
