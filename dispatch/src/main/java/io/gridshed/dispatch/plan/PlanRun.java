package io.gridshed.dispatch.plan;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Simulates the rounds of an event for one peak target, a step at a time. Not thread-safe. */
final class PlanRun {
    private static final double TOLERANCE_WATTS = 1e-3;
    /** The share of the maximum rotation allowance that is set aside. The rounds' peak is up to 1.8 times that of a plan's steps. */
    private static final double SPARE_MAXIMUM_ALLOWANCE_FRACTION = 0.5;
    /** The share of the rebound that earns no allowance, because the rounds get only what they measure. */
    private static final double SPARE_REBOUND_FRACTION = 0.15;

    /**
     * What restricts a run, apart from the devices.
     *
     * @param spareFraction the unused devices that are set aside for each one that is added after the first step
     * @param marginRatio scales that, and the margins of the limit on commanded load. That limit is proportional to the target,
     *     so spare devices give no margin against it.
     */
    record Policy(double spareFraction, boolean hasCommandLimit, double marginRatio) {
        static final Policy UNRESTRICTED = new Policy(0, false, 0);
    }

    private final PlanInputs inputs;
    private final List<TypeRun> types;
    private final Policy policy;
    private final double peakWatts;
    private int segmentIndex;
    private double usedSegmentFraction;
    private double missingWatts;
    private double headroomWatts;

    PlanRun(PlanInputs inputs, List<TypeRun> initialTypes, Policy policy, double peakWatts) {
        this.inputs = inputs;
        this.policy = policy;
        this.peakWatts = peakWatts;
        types = initialTypes.stream().map(TypeRun::new).toList();
    }

    /**
     * Returns the mean shed in {@code step}, which must follow the last one that was run.
     *
     * @param correctionWatts shed that is measured, but that the model does not explain
     */
    double runStep(int step, double targetWatts, double correctionWatts) {
        if (targetWatts == 0 && step < inputs.grid().eventStepCount()) {
            types.forEach(type -> type.releaseFraction(1));
        }
        double shedWatts = correctionWatts + sumTypes(type -> type.advanceStep(step));
        missingWatts = targetWatts == 0 ? 0 : targetWatts - shedWatts;
        if (missingWatts > 0) {
            addDevices(step);
        } else if (missingWatts < 0) {
            double fraction = -missingWatts / (shedWatts + sumTypes(type -> type.getReboundWatts(step)));
            types.forEach(type -> type.releaseFraction(fraction));
            missingWatts = 0;
        }
        return targetWatts == 0 ? shedWatts : targetWatts - missingWatts;
    }

    /** Returns the devices as of the end of {@code step}, which must be the last one that was run. */
    ReturnModel createReturnModel(int step) {
        return new ReturnModel(
                types.stream().map(TypeRun::getState).toList(),
                inputs.grid().getStartMillis(step + 1),
                inputs.hourMillis());
    }

    /** Returns the rebound of the released devices in the last step. */
    double getReboundWatts() {
        return sumTypes(TypeRun::getStepReboundWatts);
    }

    double computeStandardErrorWatts(int step) {
        return Math.sqrt(sumTypes(type -> type.computeVariance(step)));
    }

    /** Returns whether the last step missed its target. */
    boolean hasShortfall() {
        return missingWatts > TOLERANCE_WATTS;
    }

    /** Returns whether the limit on commanded load caused that. */
    boolean isCommandLimited() {
        return hasShortfall() && headroomWatts <= TOLERANCE_WATTS;
    }

    private void addDevices(int step) {
        headroomWatts = policy.hasCommandLimit() ? computeHeadroomWatts(step) : Double.POSITIVE_INFINITY;
        types.forEach(type -> type.prepareAdditions(step));
        // The first additions rest on the present load. The later ones rest on the model, and so need spare devices.
        double usableFraction = step == 0 ? 1 : 1 / (1 + policy.marginRatio() * policy.spareFraction());
        takeSegments(inputs.reuseSegmentIndex(), usableFraction);
        var _ = takeDevices(type -> type.reusable, type -> type.getReusableWatts(step));
        takeSegments(types.isEmpty() ? 0 : types.getFirst().inputs.segmentWatts().length, usableFraction);
        double lateFraction = takeDevices(type -> type.unused, type -> usableFraction * type.getLateWatts(step));
        for (TypeRun type : types) {
            type.useLateDevices(step, lateFraction);
            type.commitAdditions(step);
        }
    }

    private double computeHeadroomWatts(int step) {
        PlanInputs.CommandLimit limit = inputs.commandLimit();
        double baseWatts = limit.computeLimitWatts(peakWatts, 0, 0);
        double maximumAllowanceWatts =
                limit.computeLimitWatts(peakWatts, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY) - baseWatts;
        double reboundWatts = Math.min(
                (1 - policy.marginRatio() * SPARE_REBOUND_FRACTION) * getReboundWatts(),
                (1 - policy.marginRatio() * SPARE_MAXIMUM_ALLOWANCE_FRACTION) * maximumAllowanceWatts);
        return limit.computeLimitWatts(peakWatts, sumTypes(type -> type.getRotatedWatts(step)), reboundWatts)
                - sumTypes(type -> type.getCommandedWatts(step));
    }

    private void takeSegments(int endIndex, double usableFraction) {
        while (segmentIndex < endIndex) {
            double availableFraction = usableFraction * (1 - usedSegmentFraction);
            double fraction = takeDevices(
                    type -> type.unused, type -> availableFraction * type.inputs.segmentWatts()[segmentIndex]);
            if (fraction < 1) {
                usedSegmentFraction += fraction * (1 - usedSegmentFraction);
                return;
            }
            segmentIndex++;
            usedSegmentFraction = 0;
        }
    }

    /** Takes the same fraction of each type's available devices, as far as it is needed and permitted, and returns it. */
    private double takeDevices(
            Function<TypeRun, TypeRun.Supply> getSupply, ToDoubleFunction<TypeRun> getAvailableWatts) {
        if (!hasShortfall() || isCommandLimited()) {
            return 0;
        }
        double shedWatts = sumTypes(type -> getAvailableWatts.applyAsDouble(type) * getSupply.apply(type).shedRatio);
        double commandedWatts =
                sumTypes(type -> getAvailableWatts.applyAsDouble(type) * getSupply.apply(type).commandedRatio);
        double fraction = Math.min(
                missingWatts / Math.max(missingWatts, shedWatts),
                commandedWatts > headroomWatts ? headroomWatts / commandedWatts : 1);
        for (TypeRun type : types) {
            getSupply.apply(type).takenWatts += fraction * getAvailableWatts.applyAsDouble(type);
        }
        missingWatts -= fraction * shedWatts;
        headroomWatts -= fraction * commandedWatts;
        return fraction;
    }

    private double sumTypes(ToDoubleFunction<TypeRun> getValue) {
        double sum = 0;
        for (TypeRun type : types) {
            sum += getValue.applyAsDouble(type);
        }
        return sum;
    }
}
