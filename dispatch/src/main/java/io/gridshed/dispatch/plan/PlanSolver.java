package io.gridshed.dispatch.plan;

import static java.util.Objects.requireNonNull;

import io.gridshed.dispatch.plan.PlanInputs.TypeInputs;
import io.gridshed.dispatch.plan.PlanRun.Policy;
import io.gridshed.proto.plan.EventPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Answers every question about an event's future by simulating its rounds. Its cost does not depend on the device count. */
public final class PlanSolver {
    /** The shed is sustainable while it is at least this share of the target. */
    public static final double SUSTAINABLE_FRACTION = 0.95;

    /** Spare devices cover the model's error, and keep the control group large enough to control on. */
    private static final double SPARE_FRACTION = 0.15;

    /** Where neither term below adds much, events used nearly every device. See journal/planned-rotation.md. */
    private static final double MINIMUM_SPARE_FRACTION = 0.25;

    private static final double UNMEASURED_SPARE_FRACTION = 0.25;
    /** The shed is a difference of curtailment and rebound, so both errors grow with the rebound, as a multiple of the target. */
    private static final double SPARE_FRACTION_PER_REBOUND = 0.2;
    /** {@link #SPARE_FRACTION} covers this much rebound, which opt-outs alone can cause. */
    private static final double COVERED_REBOUND_RATIO = 0.3;
    /** A target that held has a shortfall once its margins fall below this share. They exist to absorb the plans' noise. */
    private static final double REQUIRED_MARGIN_RATIO = 0.5;
    /** A search lowers the target by this ratio until it holds. A far lower one can fail again, at its limit on commanded load. */
    private static final double DESCENT_RATIO = 0.7;

    private static final double PRECISION_FRACTION = 0.002;
    /** A wider rotation window ends curtailments early, so it must raise the capacity by this ratio. */
    private static final double WINDOW_GAIN_RATIO = 1.03;
    /** A difference between the measured and the simulated shed counts as far as it exceeds this many standard errors. */
    private static final double CORRECTION_STANDARD_ERRORS = 2;

    private static final int MAXIMUM_HOUR_COUNT = 48;
    private static final int SAMPLES_PER_HOUR = 48;

    private final PlanInputs inputs;
    private final PlanGrid grid;
    private List<TypeRun> initialTypes = new ArrayList<>();
    private final double[] targetFractions;
    private final double[] correctionWatts;
    private final double unmeasuredFraction;
    /** No step can shed more. */
    private final double maximumWatts;

    /** A plan up to the event's end, with the devices after its first step and after its last. */
    public record Solution(EventPlan.Builder plan, ReturnModel first, ReturnModel last) {}

    public PlanSolver(PlanInputs inputs) {
        this.inputs = inputs;
        grid = inputs.grid();
        targetFractions = inputs.targetFractions();
        double simulatedWatts = 0;
        double assignedWatts = 0;
        double loadWatts = 0;
        double unmeasuredWatts = 0;
        var remainingWatts = new double[grid.getStepCount()];
        for (TypeInputs type : inputs.types()) {
            var replay = TraceReplay.replayTrace(type.trace(), getResponse(type), (double) inputs.hourMillis());
            simulatedWatts +=
                    replay.sheds().isEmpty() ? 0 : replay.sheds().getLast().getTotalWatts();
            double peakShedRatio = findPeakShedRatio(type);
            double typeAssignedWatts = peakShedRatio * replay.cohorts().getCurtailedRatedWatts();
            assignedWatts += typeAssignedWatts;
            Arrays.setAll(
                    remainingWatts,
                    step -> remainingWatts[step]
                            + typeAssignedWatts * type.rotation().assignedSurvival()[step]);
            double supplyWatts = Arrays.stream(type.segmentWatts()).sum()
                    + type.rotation().reusableWatts()[0]
                    + type.lateWatts()[grid.eventStepCount() - 1];
            double typeLoadWatts = typeAssignedWatts + peakShedRatio * supplyWatts;

            loadWatts += typeLoadWatts;
            unmeasuredWatts += typeLoadWatts * computeUnmeasuredFraction(type);
            initialTypes.add(new TypeRun(type, replay.cohorts(), grid, inputs.hourMillis())
                    .withWindow(inputs.windowFractions().getFirst()));
        }
        unmeasuredFraction = unmeasuredWatts / Math.max(1, loadWatts);
        double differenceWatts = inputs.measuredWatts() - simulatedWatts;
        double unexplainedWatts = Math.signum(differenceWatts)
                * Math.max(0, Math.abs(differenceWatts) - CORRECTION_STANDARD_ERRORS * inputs.measurementErrorWatts());
        // The unexplained shed belongs to the assigned devices, and ends as they leave.
        double unexplainedRatio = unexplainedWatts / Math.max(1, assignedWatts);
        correctionWatts = IntStream.range(0, grid.getStepCount())
                .mapToDouble(step -> unexplainedRatio * remainingWatts[step])
                .toArray();
        IntStream.range(0, grid.eventStepCount())
                .filter(step -> targetFractions[step] == 0)
                .findFirst()
                .ifPresent(step -> Arrays.fill(correctionWatts, step, correctionWatts.length, 0));
        maximumWatts = loadWatts + Math.max(0, unexplainedWatts);
    }

    /** Returns the plan for a peak target of {@code targetWatts}. */
    public Solution createPlan(double targetWatts) {
        double windowFraction = selectWindow(findUpperBoundWatts(targetWatts));
        double expectedWatts = findCapacityWatts(Policy.UNRESTRICTED, findUpperBoundWatts(targetWatts));
        var policy = new Policy(computeSpareFraction(expectedWatts), true, 1);
        double sustainedWatts = findCapacityWatts(policy, expectedWatts);
        var sustained = new PlanRun(inputs, initialTypes, policy, sustainedWatts);
        var _ = countHeldSteps(sustained, sustainedWatts);
        double excessiveWatts = sustainedWatts + (1 - SUSTAINABLE_FRACTION) * expectedWatts;
        var excessive = new PlanRun(inputs, initialTypes, policy, excessiveWatts);
        var _ = countHeldSteps(excessive, excessiveWatts);
        Policy shortfallPolicy =
                inputs.wasSustainable() ? new Policy(policy.spareFraction(), true, REQUIRED_MARGIN_RATIO) : policy;
        int heldStepCount = countHeldSteps(
                new PlanRun(inputs, initialTypes, shortfallPolicy, targetWatts), SUSTAINABLE_FRACTION * targetWatts);
        EventPlan.Builder plan = EventPlan.newBuilder()
                .setStartMillis(grid.startMillis())
                .setRotationWindowFraction(windowFraction)
                .setExpectedCapacityWatts(expectedWatts)
                .setSustainedCapacityWatts(sustainedWatts)
                .setStandardErrorWatts(sustained.computeStandardErrorWatts(grid.eventStepCount() - 1))
                .setIsCommandLimited(excessive.isCommandLimited())
                .setSustainableUntilMillis(grid.getStartMillis(heldStepCount))
                .setHasShortfall(heldStepCount < grid.eventStepCount())
                .setUnmeasuredFraction(unmeasuredFraction);
        var run = new PlanRun(inputs, initialTypes, policy, targetWatts);
        ReturnModel first = null;
        for (int step = 0; step < grid.eventStepCount(); step++) {
            double stepTargetWatts = targetWatts * targetFractions[step];
            float shedWatts = (float) run.runStep(step, stepTargetWatts, correctionWatts[step]);
            int lastIndex = plan.getShedWattsCount() - 1;
            if (step == 0) {
                first = run.createReturnModel(step);
            }
            if (step > 0
                    && targetFractions[step] == targetFractions[step - 1]
                    && shedWatts == plan.getShedWatts(lastIndex)) {
                plan.setDurationMillis(lastIndex, plan.getDurationMillis(lastIndex) + grid.getDurationMillis(step));
                continue;
            }
            plan.addDurationMillis(grid.getDurationMillis(step)).addShedWatts(shedWatts);
            plan.addTargetWatts((float) stepTargetWatts);
        }
        return new Solution(plan, requireNonNull(first), run.createReturnModel(grid.eventStepCount() - 1));
    }

    /** Returns the mean shed in each hour, or 0 if it is negative, if every device were commanded as early as possible. */
    public List<Double> computeHourlyWatts() {
        double unreachableWatts = 2 * maximumWatts + 1;
        var run = new PlanRun(inputs, initialTypes, Policy.UNRESTRICTED, unreachableWatts);
        double[] stepWatts = IntStream.range(0, grid.eventStepCount())
                .mapToDouble(step -> run.runStep(step, unreachableWatts, correctionWatts[step]))
                .toArray();
        double hours = (double) (grid.endMillis() - grid.startMillis()) / inputs.hourMillis();
        List<Double> hourlyWatts = new ArrayList<>();
        for (int hour = 0; hour < Math.min(hours, MAXIMUM_HOUR_COUNT); hour++) {
            double sumWatts = 0;
            for (int sample = 0; sample < SAMPLES_PER_HOUR; sample++) {
                double sampleHours = hour + Math.min(1, hours - hour) * (sample + 0.5) / SAMPLES_PER_HOUR;
                sumWatts += stepWatts[(int) (sampleHours / hours * stepWatts.length)];
            }
            hourlyWatts.add(Math.max(0, sumWatts / SAMPLES_PER_HOUR));
        }
        return hourlyWatts;
    }

    /** Switches {@link #initialTypes} to the rotation window with the highest capacity, and returns that window. */
    private double selectWindow(double upperBoundWatts) {
        List<Double> fractions = inputs.windowFractions();
        double bestFraction = fractions.getFirst();
        var policy = new Policy(0, true, 1);
        double bestWatts = fractions.size() > 1 ? findCapacityWatts(policy, upperBoundWatts) : 0;
        for (double fraction : fractions.subList(1, fractions.size())) {
            List<TypeRun> types =
                    initialTypes.stream().map(type -> type.withWindow(fraction)).toList();
            double trialWatts = Math.max(WINDOW_GAIN_RATIO * bestWatts, PRECISION_FRACTION * upperBoundWatts);
            if (trialWatts > 0
                    && countHeldSteps(new PlanRun(inputs, types, policy, trialWatts), trialWatts)
                            == grid.eventStepCount()) {
                initialTypes = types;
                bestFraction = fraction;
                bestWatts = findCapacityWatts(policy, upperBoundWatts);
            }
        }
        return bestFraction;
    }

    private double computeSpareFraction(double expectedWatts) {
        var run = new PlanRun(inputs, initialTypes, Policy.UNRESTRICTED, expectedWatts);
        var _ = countHeldSteps(run, expectedWatts);
        double reboundRatio = Math.max(0, run.getReboundWatts() / Math.max(1, expectedWatts) - COVERED_REBOUND_RATIO);
        double errorFraction =
                Math.hypot(UNMEASURED_SPARE_FRACTION * unmeasuredFraction, SPARE_FRACTION_PER_REBOUND * reboundRatio);
        return Math.max(MINIMUM_SPARE_FRACTION, SPARE_FRACTION + errorFraction);
    }

    private TypeResponse getResponse(TypeInputs type) {
        return type.model().getResponse(type.forecast().getLoadRatio(grid.startMillis()));
    }

    /** Any target holds if all that remains of the schedule is 0. */
    private double findUpperBoundWatts(double targetWatts) {
        double highestFraction = Arrays.stream(targetFractions).max().orElseThrow();
        return highestFraction == 0 ? Math.max(maximumWatts, targetWatts) : maximumWatts / highestFraction;
    }

    private double findCapacityWatts(Policy policy, double upperBoundWatts) {
        double lowWatts = 0;
        double highWatts = upperBoundWatts;
        double trialWatts = upperBoundWatts;
        while (highWatts - lowWatts > PRECISION_FRACTION * highWatts
                && highWatts > PRECISION_FRACTION * upperBoundWatts) {
            if (countHeldSteps(new PlanRun(inputs, initialTypes, policy, trialWatts), trialWatts)
                    == grid.eventStepCount()) {
                lowWatts = trialWatts;
            } else {
                highWatts = trialWatts;
            }
            trialWatts =
                    lowWatts == 0 && policy.hasCommandLimit() ? DESCENT_RATIO * highWatts : (lowWatts + highWatts) / 2;
        }
        return lowWatts;
    }

    /** Runs up to the first shortfall or the event's end, and returns the number of steps before it. */
    private int countHeldSteps(PlanRun run, double peakWatts) {
        for (int step = 0; step < grid.eventStepCount(); step++) {
            var _ = run.runStep(step, peakWatts * targetFractions[step], correctionWatts[step]);
            if (run.hasShortfall()) {
                return step;
            }
        }
        return grid.eventStepCount();
    }

    private double findPeakShedRatio(TypeInputs type) {
        return getResponse(type).gain()
                * IntStream.range(0, grid.eventStepCount())
                        .mapToDouble(step -> type.forecast().getLoadRatio(grid.getMiddleMillis(step)))
                        .max()
                        .orElseThrow();
    }

    /** Returns the share of the remaining steps for which no event has measured the type. */
    private double computeUnmeasuredFraction(TypeInputs type) {
        long elapsedMillis = type.trace().isEmpty() ? 0 : type.trace().getLast().getElapsedMillis();
        return (double) IntStream.range(0, grid.eventStepCount())
                        .mapToLong(grid::getMiddleMillis)
                        .filter(timeMillis -> !type.model().isMeasured(elapsedMillis + timeMillis - grid.startMillis())
                                || timeMillis > type.knownLoadUntilMillis())
                        .count()
                / grid.eventStepCount();
    }
}
