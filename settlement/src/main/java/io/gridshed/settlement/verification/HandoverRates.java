package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.Exposure.STATE_COUNT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.LUDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.RealMatrix;

/**
 * The shed per second of one device type in each state of {@link Exposure}, by least squares over an interval's readings. One reading
 * cannot show how its shed divides between two events, but the devices that only one of them curtailed do.
 */
final class HandoverRates {
    /**
     * Draws the rates toward those for which shares by time are exact: equal curtailed rates, and no rebound. It has the weight of one
     * reading, and so decides only what the readings leave open.
     */
    private static final RealMatrix PRIOR =
            MatrixUtils.createRealMatrix(new double[][] {{1, 0, -1, 0}, {0, 1, 0, 0}, {-1, 0, 1, 0}, {0, 0, 0, 1}});

    private final VerificationParameters parameters;
    private final List<ControlSums> sameTypeSums;
    private final List<StratumModel> models;
    private final Map<Integer, double[]> ratesByOffset = new HashMap<>();

    HandoverRates(VerificationParameters parameters, List<ControlSums> sameTypeSums) {
        this.parameters = parameters;
        this.sameTypeSums = sameTypeSums;
        models = sameTypeSums.stream()
                .map(sums -> new StratumModel(sums, sameTypeSums, parameters.minimumControlCount()))
                .toList();
    }

    /** Returns the rates of the window's interval at {@code offset}, in Wh per second. */
    double[] getRates(int offset) {
        return ratesByOffset.computeIfAbsent(offset, this::estimateRates);
    }

    private double[] estimateRates(int offset) {
        int position = Positions.computePositions(parameters).windowStart() + offset;
        double intervalSeconds = parameters.intervalSeconds();
        RealMatrix products = PRIOR.scalarMultiply(intervalSeconds * intervalSeconds)
                .add(MatrixUtils.createRealIdentityMatrix(STATE_COUNT));
        var shedSums = new ArrayRealVector(STATE_COUNT);
        for (int stratum = 0; stratum < models.size(); stratum++) {
            ExposureSums sums = sameTypeSums.get(stratum).exposures();
            StratumModel model = models.get(stratum);
            for (int state = 0; sums != null && model.hasBaseline(position) && state < STATE_COUNT; state++) {
                int index = offset * STATE_COUNT + state;
                double baselineSum = model.sumBaselines(position, sums.profileSums()[index], sums.secondSums()[index]);
                shedSums.addToEntry(state, baselineSum - (double) sums.readingSums()[index]);
                for (int otherState = 0; otherState < STATE_COUNT; otherState++) {
                    products.addToEntry(
                            state, otherState, (double) sums.productSums()[index * STATE_COUNT + otherState]);
                }
            }
        }
        return new LUDecomposition(products).getSolver().solve(shedSums).toArray();
    }
}
