package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRound;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The true shed of the devices of one type that report late, relative to the predicted one. A late report is compared
 * only with the prediction for the time of its measurement, so its delay adds no lag to the control loop.
 */
record LateCalibration(double ratio, double standardError) {
    /** The ratio itself drifts, and the time of a report is inexact. Both are a share of the present prediction. */
    private static final double TIMING_ERROR_FRACTION = 0.02;

    /** That error grows by this share of the prediction's change since the reports. */
    private static final double CHANGE_ERROR_FRACTION = 0.25;

    /** A report is taken as the mean over one period, which is sampled at this many times on each side of its middle. */
    private static final int HALF_WINDOW_POINT_COUNT = 2;

    private static final double MAXIMUM_RATIO = 2;

    /** The shed that the late reports show, and the one that rounds had predicted for their times. */
    record Reports(double measuredWatts, double variance, double predictedWatts) {}

    /** @param samples of the type's late strata, with their reported power */
    static Reports compareReports(
            CellEvent event, DeviceType type, List<StratumSample> samples, long nowMillis, DispatchSettings settings) {
        // Only rounds log their predictions.
        if (samples.isEmpty() || !event.isRunning()) {
            return new Reports(0, 0, 0);
        }
        NavigableMap<Long, Float> predictions = listPredictions(event, type);
        long pointMillis = ApplianceTimes.getPeriodMillis(settings) / (2 * HALF_WINDOW_POINT_COUNT + 1);
        double measuredWatts = 0;
        double variance = 0;
        double totalPredictedWatts = 0;
        double pointCount = 0;
        for (StratumSample sample : samples) {
            Moments controls = sample.controlPower;
            Cohorts.Shed curtailed = sample.curtailed.estimateShed(controls.getMean(), 0);
            Cohorts.Shed released = sample.released.estimateShed(controls.getMean(), 0);
            measuredWatts += curtailed.watts()
                    + released.watts()
                    + (double) sample.deviatingPower.getCount()
                            * (controls.getMean() - sample.deviatingPower.getMean());
            double treatedCount = sample.treatedCount;
            variance += controls.getVariance() * treatedCount * (1 + treatedCount / (double) controls.getCount())
                    + curtailed.variance()
                    + released.variance();
            for (int period = 0; period < Cohorts.PERIOD_COUNT; period++) {
                int deviceCount = sample.powerAges.countDevices(period);
                long timeMillis = nowMillis - sample.powerAges.getMeanAgeMillis(period);
                for (int point = -HALF_WINDOW_POINT_COUNT; point <= HALF_WINDOW_POINT_COUNT; point++) {
                    totalPredictedWatts += (double) deviceCount
                            * predictions
                                    .floorEntry(timeMillis + point * pointMillis)
                                    .getValue();
                    pointCount += deviceCount;
                }
            }
        }
        return new Reports(measuredWatts, variance, totalPredictedWatts / Math.max(1, pointCount));
    }

    /** Returns the posterior, with this calibration as the prior. */
    LateCalibration addReports(Reports reports, double presentPredictedWatts) {
        double predictedWatts = reports.predictedWatts();
        double timingErrorWatts = TIMING_ERROR_FRACTION * Math.abs(presentPredictedWatts)
                + CHANGE_ERROR_FRACTION * Math.abs(presentPredictedWatts - predictedWatts);
        double variance = Math.max(1, reports.variance() + timingErrorWatts * timingErrorWatts);
        double priorPrecision = 1 / (standardError * standardError);
        double precision = priorPrecision + predictedWatts * predictedWatts / variance;
        double posteriorRatio =
                (priorPrecision * ratio + predictedWatts * reports.measuredWatts() / variance) / precision;
        return new LateCalibration(Math.clamp(posteriorRatio, 0, MAXIMUM_RATIO), 1 / Math.sqrt(precision));
    }

    /** Returns each round's prediction by its time. It is 0 before the first round. */
    private static NavigableMap<Long, Float> listPredictions(CellEvent event, DeviceType type) {
        var predictions = new TreeMap<Long, Float>();
        predictions.put(Long.MIN_VALUE, 0f);
        for (EventRound round : event.rounds()) {
            RoundMeasurement measurement = round.measurement();
            if (type.ordinal() < measurement.getLatePredictedWattsCount()) {
                predictions.put(measurement.getTimeMillis(), measurement.getLatePredictedWatts(type.ordinal()));
            }
        }
        return predictions;
    }
}
