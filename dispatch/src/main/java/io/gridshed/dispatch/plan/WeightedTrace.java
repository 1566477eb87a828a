package io.gridshed.dispatch.plan;

import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import java.util.Comparator;
import java.util.List;

/**
 * The final points of one trace.
 *
 * @param weight 1 for the newest trace, and less for older ones
 */
record WeightedTrace(long beginMillis, List<TracePoint> points, double weight) {
    private static final int CONSULTED_COUNT = 6;
    private static final double HALF_LIFE_MILLIS = 7 * 86_400_000.0;
    /** It keeps the last season's events in use beside a small event of the new one. */
    private static final double MINIMUM_WEIGHT = 0.05;
    /** A point is precise if the standard error of its shed is below this share of the controllable power. */
    private static final double PRECISE_ERROR_FRACTION = 0.5;

    /** Returns those of {@code traces} that say the most about the present fleet. */
    static List<WeightedTrace> selectTraces(List<ResponseTrace> traces) {
        List<WeightedTrace> selected = weighByAge(traces.stream()
                        .map(trace -> new WeightedTrace(trace.getBeginMillis(), Traces.getFinalPoints(trace), 1))
                        .filter(trace -> trace.computeInformation() > 0)
                        .toList())
                .stream()
                .sorted(Comparator.comparingDouble(WeightedTrace::computeInformation)
                        .reversed())
                .limit(CONSULTED_COUNT)
                .toList();
        // A trace that is left out must not change the weights, or each small event would cause a new fit.
        return weighByAge(selected);
    }

    private static List<WeightedTrace> weighByAge(List<WeightedTrace> traces) {
        long newestMillis =
                traces.stream().mapToLong(WeightedTrace::beginMillis).max().orElse(0);
        return traces.stream()
                .map(trace -> new WeightedTrace(
                        trace.beginMillis,
                        trace.points,
                        Math.max(
                                MINIMUM_WEIGHT,
                                Math.pow(0.5, (double) (newestMillis - trace.beginMillis) / HALF_LIFE_MILLIS))))
                .toList();
    }

    /** Returns for how long the event curtailed devices whose shed it measured precisely. */
    long getMeasuredMillis() {
        return points.stream()
                .filter(point -> point.getCurtailedRatedWatts() > 0
                        && point.getErrorRatio() > 0
                        && point.getErrorRatio() < PRECISE_ERROR_FRACTION * point.getLoadRatio())
                .mapToLong(TracePoint::getElapsedMillis)
                .max()
                .orElse(0);
    }

    private double computeInformation() {
        return weight
                * points.stream()
                        .filter(point -> point.getErrorRatio() > 0)
                        .mapToDouble(point -> 1 / point.getErrorRatio())
                        .sum();
    }
}
