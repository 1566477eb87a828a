package io.gridshed.dispatch.plan;

import io.gridshed.dispatch.plan.TypeCohorts.Shed;
import io.gridshed.proto.plan.TracePoint;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;
import org.apache.commons.math3.fitting.leastsquares.LeastSquaresBuilder;
import org.apache.commons.math3.fitting.leastsquares.LeastSquaresOptimizer.Optimum;
import org.apache.commons.math3.fitting.leastsquares.LevenbergMarquardtOptimizer;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.util.Pair;

/**
 * Finds the {@link TypeResponse} whose replay is closest to the measured traces, with the default response as a log-normal
 * prior. Each measurement counts by its precision, so that a short or small event changes little.
 */
final class ResponseFit {
    /** Of the logarithms of gain, storage, leak, recovery, minimum headroom and payback. */
    private static final double[] PRIOR_DEVIATIONS = {0.3, 1, 0.7, 0.3, 0.8, 0.2};
    /** The error of the model's form, as a share of the devices' controllable power. */
    private static final double MODEL_ERROR_FRACTION = 0.03;
    /** Devices that are released together cycle together, which the model omits. */
    private static final double REBOUND_ERROR_FRACTION = 0.2;
    /** Appliances and meters may not yet show a command that is younger than this. */
    private static final double SETTLING_HOURS = 0.1;

    private static final double MAXIMUM_DEVIATION_COUNT = 8;
    private static final double DIFFERENCE_STEP = 1e-3;
    private static final double MINIMUM_PART_FRACTION = 0.05;
    private static final double CONVERGED_COST_FRACTION = 1e-3;
    private static final int MAXIMUM_ITERATION_COUNT = 20;

    /** @param gainError the standard error of the gain, relative to it */
    record Result(TypeResponse response, double gainError) {}

    private final TypeResponse prior;
    private final List<WeightedTrace> traces;
    private final double hourMillis;

    ResponseFit(TypeResponse prior, List<WeightedTrace> traces, double hourMillis) {
        this.prior = prior;
        this.traces = traces;
        this.hourMillis = hourMillis;
    }

    Result fitResponse() {
        if (traces.isEmpty()) {
            return new Result(prior, PRIOR_DEVIATIONS[0]);
        }
        Optimum optimum = new LevenbergMarquardtOptimizer()
                .optimize(new LeastSquaresBuilder()
                        .start(new double[PRIOR_DEVIATIONS.length])
                        .target(
                                new double
                                        [computeResiduals(new ArrayRealVector(PRIOR_DEVIATIONS.length))
                                                .getDimension()])
                        .model(this::linearizeResiduals)
                        .checker((iteration, previous, current) -> iteration >= MAXIMUM_ITERATION_COUNT
                                || previous.getCost() - current.getCost()
                                        < CONVERGED_COST_FRACTION * previous.getCost())
                        .maxIterations(Integer.MAX_VALUE)
                        .maxEvaluations(Integer.MAX_VALUE)
                        .build());
        return new Result(
                createResponse(optimum.getPoint()),
                PRIOR_DEVIATIONS[0] * optimum.getSigma(0).getEntry(0));
    }

    private Pair<RealVector, RealMatrix> linearizeResiduals(RealVector deviations) {
        RealVector residuals = computeResiduals(deviations);
        var jacobian = new Array2DRowRealMatrix(residuals.getDimension(), deviations.getDimension());
        for (int i = 0; i < deviations.getDimension(); i++) {
            RealVector shifted = deviations.copy();
            shifted.addToEntry(i, DIFFERENCE_STEP);
            jacobian.setColumnVector(
                    i, computeResiduals(shifted).subtract(residuals).mapDivide(DIFFERENCE_STEP));
        }
        return Pair.create(residuals, jacobian);
    }

    /** Returns {@code deviations} from the prior, and then each measurement's error, all in standard errors. */
    private RealVector computeResiduals(RealVector deviations) {
        TypeResponse response = createResponse(deviations);
        var residuals = new DoubleArrayList(deviations.toArray());
        for (WeightedTrace trace : traces) {
            List<TracePoint> points = trace.points();
            List<Shed> sheds =
                    TraceReplay.replayTrace(points, response, hourMillis).sheds();
            for (int i = 0; i < points.size(); i++) {
                TracePoint point = points.get(i);
                if (point.getErrorRatio() > 0) {
                    double settlingWatts = point.getLoadRatio() * findSettlingRatedWatts(points, i);
                    double scale = Math.sqrt(trace.weight());
                    residuals.add(scale
                            * (sheds.get(i).curtailedWatts() - point.getCurtailedShedWatts())
                            / getErrorWatts(point, point.getCurtailedRatedWatts(), settlingWatts));
                    residuals.add(scale
                            * (sheds.get(i).releasedWatts() - point.getReleasedShedWatts())
                            / getErrorWatts(
                                    point,
                                    Traces.getReleasedWatts(point),
                                    settlingWatts + REBOUND_ERROR_FRACTION * Math.abs(point.getReleasedShedWatts())));
                }
            }
        }
        return new ArrayRealVector(residuals.toDoubleArray(), false);
    }

    private static double getErrorWatts(TracePoint point, double ratedWatts, double otherErrorWatts) {
        // A part of the selected devices has a larger sampling error per watt than all of them.
        double samplingWatts = point.getErrorRatio()
                * Math.sqrt(Math.max(ratedWatts, MINIMUM_PART_FRACTION * point.getAddedRatedWatts())
                        * point.getAddedRatedWatts());
        return 1 + otherErrorWatts + samplingWatts + MODEL_ERROR_FRACTION * point.getLoadRatio() * ratedWatts;
    }

    /** Returns the rated power of the additions and releases in the {@link #SETTLING_HOURS} before a point. */
    private double findSettlingRatedWatts(List<TracePoint> points, int pointIndex) {
        double sinceMillis = (double) points.get(pointIndex).getElapsedMillis() - SETTLING_HOURS * hourMillis;
        double watts = sinceMillis < 0 ? Traces.getChangedWatts(points.getFirst()) : 0;
        for (int i = pointIndex; i > 0 && points.get(i).getElapsedMillis() > sinceMillis; i--) {
            long elapsedMillis = points.get(i).getElapsedMillis();
            long gapMillis = Math.max(1, elapsedMillis - points.get(i - 1).getElapsedMillis());
            watts += Math.min(1, ((double) elapsedMillis - sinceMillis) / (double) gapMillis)
                    * (Traces.getChangedWatts(points.get(i)) - Traces.getChangedWatts(points.get(i - 1)));
        }
        return watts;
    }

    private TypeResponse createResponse(RealVector deviations) {
        return new TypeResponse(
                prior.gain() * getFactor(deviations, 0),
                prior.storageHours() * getFactor(deviations, 1),
                prior.leakPerHour() * getFactor(deviations, 2),
                prior.recoveryRatio() * getFactor(deviations, 3),
                prior.minimumHeadroomRatio() * getFactor(deviations, 4),
                prior.paybackRatio() * getFactor(deviations, 5),
                prior.optOutsPerHour(),
                prior.uniformity());
    }

    private static double getFactor(RealVector deviations, int index) {
        return Math.exp(PRIOR_DEVIATIONS[index]
                * Math.clamp(deviations.getEntry(index), -MAXIMUM_DEVIATION_COUNT, MAXIMUM_DEVIATION_COUNT));
    }
}
