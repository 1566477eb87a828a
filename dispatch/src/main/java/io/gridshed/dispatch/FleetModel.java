package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.SealedEvents;
import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.dispatch.forecast.LoadModel;
import io.gridshed.dispatch.plan.TypeModel;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.LateRatio;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a region's devices respond, as its committed events have measured it. Running events count too. Immutable. */
final class FleetModel {

    /** A settling curve with fewer reports is too noisy for a later event. */
    private static final int MINIMUM_SETTLING_REPORT_COUNT = 100;
    /** The first round relies on the gain alone, so the gain must be this precise. */
    private static final double MAXIMUM_GAIN_ERROR = 0.15;

    // These are indexed by device type.
    private final double[] lateRatios = new double[DeviceType.ALL.size()];
    private final List<TypeModel> typeModels = new ArrayList<>();
    private final List<Optional<SettlingCurve>> settlingCurves = new ArrayList<>();

    private final TimeSeries temperatures;

    private FleetModel(FleetModel median, double loadErrors) {
        System.arraycopy(median.lateRatios, 0, lateRatios, 0, lateRatios.length);
        temperatures = median.temperatures;
        settlingCurves.addAll(median.settlingCurves);
        median.typeModels.forEach(model -> typeModels.add(model.withLoadErrors(loadErrors)));
    }

    /**
     * @param previous supplies the fits whose measurements have not changed
     */
    FleetModel(CellState region, DispatchSettings settings, @Nullable FleetModel previous) {

        temperatures = region.getTimeSeries(TimeSeriesStore.TEMPERATURE);
        List<ControllerState> states = Stream.concat(
                        region.getEvents().reverse().stream()
                                .map(CellEvent::controllerState)
                                .filter(state -> state.getTracesCount() > 0),
                        region.getEventHistory().getSealedEvents().listMeasuredStates().stream())
                .filter(state -> !state.getHasOwnAction())
                .limit(SealedEvents.MEASURED_STATE_COUNT)
                .toList();
        for (DeviceType type : DeviceType.ALL) {
            List<ResponseTrace> traces = states.stream()
                    .flatMap(state -> state.getTracesList().stream())
                    .filter(trace -> trace.getDeviceType().equals(type.name()))
                    .toList();
            typeModels.add(TypeModel.fitModel(
                    type,
                    traces,
                    LoadModel.fitModel(
                            type,
                            region.getTimeSeries(type.name()),
                            temperatures,
                            settings.previewInterval().toMillis(),
                            previous == null ? null : previous.getLoadModel(type)),
                    settings.previewInterval().toMillis(),
                    previous == null ? null : previous.getTypeModel(type)));
            lateRatios[type.ordinal()] = states.stream()
                    .flatMap(state -> state.getLateRatiosList().stream())
                    .filter(ratio -> ratio.getDeviceType().equals(type.name()))
                    .mapToDouble(LateRatio::getRatio)
                    .findFirst()
                    .orElse(1);
            settlingCurves.add(states.stream()
                    .flatMap(state -> state.getSettlingList().stream())
                    .filter(settling -> settling.getDeviceType().equals(type.name()))
                    .map(settling -> SettlingCurve.fromAdditions(
                            settling.getAdditions(),
                            settling.getPriorRatio(),
                            ApplianceTimes.getResponseTimeoutMillis(settings)))
                    .filter(curve -> curve.isComplete() && curve.getReportCount() >= MINIMUM_SETTLING_REPORT_COUNT)
                    .findFirst());
        }
    }

    TypeModel getTypeModel(DeviceType type) {
        return typeModels.get(type.ordinal());
    }

    /** Returns the newest precise {@link LateCalibration#ratio}, or 1. */
    double getLateRatio(DeviceType type) {
        return lateRatios[type.ordinal()];
    }

    LoadModel getLoadModel(DeviceType type) {
        return getTypeModel(type).getLoadModel();
    }

    TimeSeries getTemperatures() {
        return temperatures;
    }

    /** Returns this model with every load {@code standardErrors} above its median forecast. */
    FleetModel withLoadErrors(double standardErrors) {
        return new FleetModel(this, standardErrors);
    }

    /** Returns the design of {@code survey} with the controllable power that is forecast for {@code timeMillis}. */
    EventDesign forecastDesign(CandidateSurvey survey, long nowMillis, long timeMillis) {
        EventDesign.Builder design = survey.design().toBuilder();
        for (DeviceType type : survey.strata().listDeviceTypes()) {
            double presentRatio = survey.strata().getSurveyedLoadRatio(type);
            double changeRatio =
                    getTypeModel(type).createForecast(nowMillis, presentRatio).getLoadRatio(timeMillis) - presentRatio;
            survey.strata()
                    .streamStrata(type)
                    .mapToObj(design::getStrataBuilder)
                    .forEach(stratum -> stratum.setControllableWatts(
                            Math.max(0, stratum.getControllableWatts() + changeRatio * stratum.getRatedWatts())));
        }
        return design.build();
    }

    /** Returns the newest response to additions that was observed for the whole response timeout. */
    Optional<SettlingCurve> findSettlingCurve(DeviceType type) {
        return settlingCurves.get(type.ordinal());
    }

    /** Returns the ratio by which a first round sizes its commands. Unmeasured, it is 1, so that the round never overshoots. */
    double getInitialRatio(DeviceType type) {
        TypeModel model = getTypeModel(type);
        return findSettlingCurve(type)
                .filter(_ -> model.getGainError() <= MAXIMUM_GAIN_ERROR)
                .map(curve -> Math.max(model.getGain(), curve.getGain()))
                .orElse(1.0);
    }
}
