package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.dispatch.ResponsePredictor.Prediction;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Replaces the treated arm's reports with predictions, in the strata of one device type that report late or never. */
final class OpenLoopType {
    /** The standard error of the assumption that these devices respond as the prompt ones do. */
    private static final double TRANSFER_ERROR_RATIO = 0.15;

    /** The same for unmetered devices of a type whose load no device measures. */
    private static final double UNKNOWN_LOAD_ERROR_RATIO = 0.5;

    /** With a smaller weight of the prompt devices, a prediction must not be used to fit the model that it came from. */
    private static final double MINIMUM_MEASURED_WEIGHT = 0.75;

    private static final double MINIMUM_LOAD_RATIO = 0.01;

    private final DeviceType type;
    private final EventIndex index;
    private final List<StratumSample> samples;
    private final ResponsePredictor predictor;
    private final LateCalibration calibration;
    private double latePredictedWatts;

    OpenLoopType(
            DeviceType type,
            CellEvent event,
            EventIndex index,
            List<StratumSample> samples,
            FleetModel model,
            long nowMillis,
            DispatchSettings settings) {
        this.type = type;
        this.index = index;
        this.samples = samples;
        Strata strata = index.getStrata();
        int[] measuredIndexes = streamStrata()
                .filter(i -> strata.getTelemetry(i) != Telemetry.NONE)
                .toArray();
        double loadRatio =
                measuredIndexes.length == 0 ? strata.getSurveyedLoadRatio(type) : measureLoadRatio(measuredIndexes);
        predictor = new ResponsePredictor(
                type,
                streamStrata(Telemetry.PROMPT).mapToObj(samples::get).toList(),
                model,
                Math.max(MINIMUM_LOAD_RATIO, loadRatio),
                nowMillis - new AssignmentHistory(event, index, settings).getInitialBeginMillis(),
                settings);
        streamStrata(Telemetry.NONE).forEach(i -> {
            imputeControls(samples.get(i), getDesign(i).getRatedWatts(), loadRatio);
            double watts = imputeTreatedDevices(samples.get(i));
            samples.get(i).predictionErrorWatts = Math.abs(watts)
                    * (measuredIndexes.length == 0 ? UNKNOWN_LOAD_ERROR_RATIO : getPriorErrorRatio(samples.get(i)));
        });

        List<StratumSample> lateSamples =
                streamStrata(Telemetry.LATE).mapToObj(samples::get).toList();
        LateCalibration.Reports reports = LateCalibration.compareReports(event, type, lateSamples, nowMillis, settings);
        double[] predictedWatts =
                lateSamples.stream().mapToDouble(this::imputeTreatedDevices).toArray();
        double priorErrorWatts = 0;
        double magnitudeWatts = 0;
        for (int i = 0; i < predictedWatts.length; i++) {
            latePredictedWatts += predictedWatts[i];
            magnitudeWatts += Math.abs(predictedWatts[i]);
            priorErrorWatts += Math.abs(predictedWatts[i]) * getPriorErrorRatio(lateSamples.get(i));
        }
        calibration = new LateCalibration(
                        model.getLateRatio(type),
                        Math.max(TRANSFER_ERROR_RATIO, priorErrorWatts / Math.max(1, magnitudeWatts)))
                .addReports(reports, latePredictedWatts);
        for (int i = 0; i < predictedWatts.length; i++) {
            scaleShed(lateSamples.get(i), calibration.ratio());
            lateSamples.get(i).predictionErrorWatts = Math.abs(predictedWatts[i]) * calibration.standardError();
        }
    }

    /** Returns the shed of the devices that report late, before {@link #getCalibration} is applied. */
    double getLatePredictedWatts() {
        return latePredictedWatts;
    }

    LateCalibration getCalibration() {
        return calibration;
    }

    private double measureLoadRatio(int[] stratumIndexes) {
        double controllableWatts = 0;
        double ratedWatts = 0;
        for (int i : stratumIndexes) {
            Moments power = samples.get(i).controllablePower;
            controllableWatts += (double) power.getCount() * power.getMean();
            ratedWatts += (double) power.getCount() * getDesign(i).getRatedWatts();
        }
        return controllableWatts / Math.max(1, ratedWatts);
    }

    private void imputeControls(StratumSample sample, double ratedWatts, double loadRatio) {
        double controllableWatts = loadRatio * ratedWatts;
        long controlCount = sample.controlPower.getCount();
        sample.controllablePower.replaceValues(controlCount, controllableWatts);
        sample.controlPower.replaceValues(
                controlCount, controllableWatts - (type == DeviceType.BATTERY ? ratedWatts : 0));
    }

    /** Returns the predicted shed of the stratum. */
    private double imputeTreatedDevices(StratumSample sample) {
        var _ = imputeCohorts(sample, stratum -> stratum.settlingAdditions, true);
        var _ = imputeCohorts(sample, stratum -> stratum.settlingReleases, false);
        ImputedShed curtailed = imputeCohorts(sample, stratum -> stratum.curtailed, true);
        ImputedShed released = imputeCohorts(sample, stratum -> stratum.released, false);
        sample.predictionVariance = curtailed.variance() + released.variance();
        sample.isModelled = curtailed.measuredCount() + released.measuredCount()
                < MINIMUM_MEASURED_WEIGHT * (curtailed.deviceCount() + released.deviceCount());

        long deviatingCount = sample.deviatingPower.getCount();
        double deviatingWatts = sample.pendingReleaseCount
                        * (curtailed.deviceCount() == 0
                                ? sample.controllablePower.getMean()
                                : curtailed.watts() / curtailed.deviceCount())
                + (double) (deviatingCount - sample.pendingReleaseCount)
                        * sample.controllablePower.getMean()
                        * predictor.predictDeviatingDevices().ratio();
        sample.deviatingPower.replaceValues(
                deviatingCount, sample.controlPower.getMean() - deviatingWatts / (double) Math.max(1, deviatingCount));
        return curtailed.watts() + released.watts() + deviatingWatts;
    }

    /** @param measuredCount the sum of the devices' {@link Prediction#measuredWeight} */
    private record ImputedShed(double watts, double variance, int deviceCount, double measuredCount) {}

    private ImputedShed imputeCohorts(
            StratumSample sample, Function<StratumSample, Cohorts> getCohorts, boolean isCurtailed) {
        Cohorts cohorts = getCohorts.apply(sample);
        double controllableWatts = sample.controllablePower.getMean();
        var shed = new ImputedShed(0, 0, 0, 0);
        for (int period = 0; period < Cohorts.PERIOD_COUNT; period++) {
            int deviceCount = cohorts.countDevices(period);
            if (deviceCount > 0) {
                Prediction prediction =
                        predictor.predictCohort(getCohorts, period, cohorts.getMeanAgeMillis(period), isCurtailed);
                cohorts.replaceReports(period, sample.controlPower.getMean() - prediction.ratio() * controllableWatts);
                double fullWatts = deviceCount * controllableWatts;
                shed = new ImputedShed(
                        shed.watts() + prediction.ratio() * fullWatts,
                        shed.variance() + prediction.getSamplingVariance() * fullWatts * fullWatts,
                        shed.deviceCount() + deviceCount,
                        shed.measuredCount() + deviceCount * prediction.measuredWeight());
            }
        }
        return shed;
    }

    private static void scaleShed(StratumSample sample, double ratio) {
        double controlWatts = sample.controlPower.getMean();
        scaleShed(sample.deviatingPower, controlWatts, ratio);
        for (Cohorts cohorts :
                List.of(sample.curtailed, sample.released, sample.settlingAdditions, sample.settlingReleases)) {
            for (int period = 0; period < Cohorts.PERIOD_COUNT; period++) {
                scaleShed(cohorts.getReports(period), controlWatts, ratio);
            }
        }
    }

    private static void scaleShed(Moments reports, double controlWatts, double ratio) {
        reports.replaceValues(reports.getCount(), controlWatts - ratio * (controlWatts - reports.getMean()));
    }

    private static double getPriorErrorRatio(StratumSample sample) {
        return Math.hypot(TRANSFER_ERROR_RATIO, sample.isModelled ? ResponsePredictor.MODEL_ERROR_RATIO : 0);
    }

    /** A stratum without controls counts with its expected shed, whatever its telemetry. */
    private IntStream streamStrata() {
        return index.getStrata().streamStrata(type).filter(i -> samples.get(i).hasControls());
    }

    private IntStream streamStrata(Telemetry telemetry) {
        return streamStrata().filter(i -> index.getStrata().getTelemetry(i) == telemetry);
    }

    private StratumDesign getDesign(int stratumIndex) {
        return index.getDesign().getStrata(stratumIndex);
    }
}
