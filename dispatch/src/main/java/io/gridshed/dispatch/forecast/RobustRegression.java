package io.gridshed.dispatch.forecast;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.LUDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.stat.StatUtils;

/**
 * A ridge regression with a Cauchy loss, so that the hours of a power outage count almost nothing.
 *
 * @param heldOutErrors the error of each observation in a fit without its group
 */
record RobustRegression(RealVector coefficients, List<Double> heldOutErrors) {
    private static final int ITERATION_COUNT = 6;
    /** An observation counts half if its error is this multiple of the median absolute error. */
    private static final double OUTLIER_ERROR_RATIO = 5;
    /** Most errors are 0 for a load that is off for most of the day. */
    private static final double MINIMUM_OUTLIER_ERROR = 0.02;

    /** @param group observations of one group have correlated errors */
    record Observation(RealVector features, double value, double weight, long group) {}

    private record NormalEquations(RealMatrix matrix, RealVector vector) {
        NormalEquations addEquations(NormalEquations other, double factor) {
            return new NormalEquations(
                    matrix.add(other.matrix.scalarMultiply(factor)), vector.combine(1, factor, other.vector));
        }

        RealVector solveEquations() {
            return new LUDecomposition(matrix).getSolver().solve(vector);
        }
    }

    /** @param penalties positive, one per feature, in the unit of an observation's weight */
    static RobustRegression fitObservations(List<Observation> observations, double[] penalties) {
        double[] weights =
                observations.stream().mapToDouble(Observation::weight).toArray();
        var prior = new NormalEquations(
                MatrixUtils.createRealDiagonalMatrix(penalties), new ArrayRealVector(penalties.length));
        for (int iteration = 1; ; iteration++) {
            Map<Long, NormalEquations> groups = sumGroups(observations, weights, penalties.length);
            NormalEquations total = groups.values().stream().reduce(prior, (sum, group) -> sum.addEquations(group, 1));
            RealVector coefficients = total.solveEquations();
            if (iteration == ITERATION_COUNT) {
                Map<Long, RealVector> heldOut = new TreeMap<>();
                groups.forEach((group, equations) ->
                        heldOut.put(group, total.addEquations(equations, -1).solveEquations()));
                return new RobustRegression(
                        coefficients,
                        observations.stream()
                                .map(observation -> computeError(
                                        observation, heldOut.getOrDefault(observation.group(), coefficients)))
                                .toList());
            }
            double[] errors = observations.stream()
                    .mapToDouble(observation -> Math.abs(computeError(observation, coefficients)))
                    .toArray();
            double outlierError =
                    Math.max(MINIMUM_OUTLIER_ERROR, OUTLIER_ERROR_RATIO * StatUtils.percentile(errors, 50));
            Arrays.setAll(weights, i -> observations.get(i).weight() / (1 + Math.pow(errors[i] / outlierError, 2)));
        }
    }

    private static double computeError(Observation observation, RealVector coefficients) {
        return observation.value() - observation.features().dotProduct(coefficients);
    }

    private static Map<Long, NormalEquations> sumGroups(
            List<Observation> observations, double[] weights, int featureCount) {
        Map<Long, NormalEquations> groups = new TreeMap<>();
        for (int i = 0; i < weights.length; i++) {
            Observation observation = observations.get(i);
            NormalEquations sums = groups.computeIfAbsent(
                    observation.group(),
                    _ -> new NormalEquations(
                            new Array2DRowRealMatrix(featureCount, featureCount), new ArrayRealVector(featureCount)));
            double[] features = observation.features().toArray();
            // Most features are indicators of another hour.
            int[] nonzeroIndexes = IntStream.range(0, featureCount)
                    .filter(index -> features[index] != 0)
                    .toArray();
            for (int row : nonzeroIndexes) {
                sums.vector().addToEntry(row, weights[i] * features[row] * observation.value());
                for (int column : nonzeroIndexes) {
                    sums.matrix().addToEntry(row, column, weights[i] * features[row] * features[column]);
                }
            }
        }
        return groups;
    }
}
