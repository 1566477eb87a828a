package io.gridshed.dispatch;

import io.gridshed.dispatch.plan.StepResponse;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * Predicts the shed of a cohort of one device type, relative to its controllable power. The prediction is the learned
 * response, plus what the prompt devices of the same cohort are measured to differ from it, weighted by precision.
 */
final class ResponsePredictor {
    /** The standard error of the learned response alone. */
    static final double MODEL_ERROR_RATIO = 0.25;

    /** Before any event, a type's response is taken to rise linearly over this many appliance hours. */
    private static final double THERMOSTAT_SETTLING_HOURS = 4.0 / 60;

    private static final double OTHER_SETTLING_HOURS = 1.0 / 60;

    /** @param measuredWeight from 0 for the learned response alone, to 1 for the prompt devices alone */
    record Prediction(double ratio, double measuredWeight) {
        /** Returns the variance that the sampling error of the prompt devices causes. */
        double getSamplingVariance() {
            return measuredWeight * (1 - measuredWeight) * MODEL_ERROR_RATIO * MODEL_ERROR_RATIO;
        }
    }

    private final List<StratumSample> promptSamples;
    private final StepResponse response;
    private final Optional<SettlingCurve> settlingCurve;
    private final double defaultSettlingHours;
    private final double hourMillis;
    private final long eventAgeMillis;

    /**
     * @param promptSamples of the type's strata that report promptly and have controls
     * @param eventAgeMillis the time since the event's first devices began
     */
    ResponsePredictor(
            DeviceType type,
            List<StratumSample> promptSamples,
            FleetModel model,
            double loadRatio,
            long eventAgeMillis,
            DispatchSettings settings) {
        this.promptSamples = promptSamples;
        this.eventAgeMillis = eventAgeMillis;
        response = new StepResponse(model.getTypeModel(type).getResponse(loadRatio), loadRatio);
        settlingCurve = model.findSettlingCurve(type);
        defaultSettlingHours = type == DeviceType.THERMOSTAT ? THERMOSTAT_SETTLING_HOURS : OTHER_SETTLING_HOURS;
        hourMillis = (double) settings.previewInterval().toMillis();
    }

    /** @param getCohorts selects the cohorts of a sample, of which the one with {@code periodIndex} is {@code ageMillis} old */
    Prediction predictCohort(
            Function<StratumSample, Cohorts> getCohorts, int periodIndex, long ageMillis, boolean isCurtailed) {
        LongToDoubleFunction computeRatio = isCurtailed ? this::computeCurtailedRatio : this::computeReleasedRatio;
        return correctRatio(
                computeRatio.applyAsDouble(ageMillis),
                sample -> getCohorts.apply(sample).getReports(periodIndex),
                sample -> computeRatio.applyAsDouble(getCohorts.apply(sample).getMeanAgeMillis(periodIndex)));
    }

    /** Predicts the devices that have ended a curtailment by themselves, as in the restore window. */
    Prediction predictDeviatingDevices() {
        return correctRatio(0, sample -> sample.deviatingPower, _ -> 0);
    }

    private Prediction correctRatio(
            double modelledRatio,
            Function<StratumSample, Moments> getReports,
            ToDoubleFunction<StratumSample> getModelledRatio) {
        double fullWatts = 0;
        double residualWatts = 0;
        double variance = 0;
        for (StratumSample sample : promptSamples) {
            Moments reports = getReports.apply(sample);
            double count = (double) reports.getCount();
            if (count > 0) {
                double controllableWatts = sample.controllablePower.getMean();
                double controlCount = (double) sample.controlPower.getCount();
                fullWatts += count * controllableWatts;
                residualWatts += count
                        * (sample.controlPower.getMean()
                                - reports.getMean()
                                - controllableWatts * getModelledRatio.applyAsDouble(sample));
                // The second term keeps the variance of a few equal controls above 0.
                variance += (sample.controlPower.getVariance() + controllableWatts * controllableWatts / controlCount)
                        * count
                        * (1 + count / controlCount);
            }
        }
        if (fullWatts <= 0) {
            return new Prediction(modelledRatio, 0);
        }
        double modelVariance = Math.pow(MODEL_ERROR_RATIO * fullWatts, 2);
        double weight = modelVariance / (modelVariance + variance);
        return new Prediction(modelledRatio + weight * residualWatts / fullWatts, weight);
    }

    private double computeCurtailedRatio(long ageMillis) {
        return getSettledFraction(ageMillis) * response.computeCurtailedRatio((double) ageMillis / hourMillis);
    }

    /** Rounds release the devices that have been curtailed longest, which is since the event's begin at most. */
    private double computeReleasedRatio(long ageMillis) {
        double curtailedHours = (double) (eventAgeMillis - ageMillis) / hourMillis;
        double settledFraction = getSettledFraction(ageMillis);
        return (1 - settledFraction) * computeCurtailedRatio(Math.max(0, eventAgeMillis - ageMillis))
                + settledFraction * response.computeReleasedRatio(curtailedHours, (double) ageMillis / hourMillis);
    }

    private double getSettledFraction(long ageMillis) {
        return settlingCurve
                .map(curve -> curve.getSettledFraction(ageMillis - SettlingCurve.STEP_MILLIS))
                .orElseGet(() -> Math.clamp((double) ageMillis / hourMillis / defaultSettlingHours, 0, 1));
    }
}
