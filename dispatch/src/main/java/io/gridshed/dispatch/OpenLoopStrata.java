package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.LateRatio;
import io.gridshed.protocol.message.DeviceType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * One round's predictions for the strata that report late or never. They replace those strata's reports in the samples,
 * so the estimate, the settling model and the plan treat every stratum alike. See journal/late-telemetry.md.
 */
record OpenLoopStrata(Map<DeviceType, OpenLoopType> types) {
    /** A later event starts from a calibration that is this precise. */
    private static final double MAXIMUM_LEARNED_ERROR = 0.05;

    /** Modifies {@code samples}, which are parallel to the strata of {@code index}. */
    static OpenLoopStrata imputeReports(
            CellEvent event,
            EventIndex index,
            List<StratumSample> samples,
            FleetModel model,
            long nowMillis,
            DispatchSettings settings) {
        Strata strata = index.getStrata();
        Map<DeviceType, OpenLoopType> types = new EnumMap<>(DeviceType.class);
        for (DeviceType type : DeviceType.ALL) {
            if (strata.streamStrata(type).anyMatch(i -> strata.getTelemetry(i) != Telemetry.PROMPT)) {
                types.put(type, new OpenLoopType(type, event, index, samples, model, nowMillis, settings));
            }
        }
        return new OpenLoopStrata(types);
    }

    /** Returns how far the true shed may be from the predictions in {@code samples}, at 95% confidence. */
    static double computeMarginWatts(List<StratumSample> samples) {
        return 1.96
                * samples.stream()
                        .mapToDouble(sample -> sample.predictionErrorWatts)
                        .sum();
    }

    /** Fills in what later rounds and events need of this one. */
    void describePredictions(RoundEntry.Builder round) {
        if (types.isEmpty()) {
            return;
        }
        for (DeviceType type : DeviceType.ALL) {
            OpenLoopType predicted = types.get(type);
            round.getMeasurementBuilder()
                    .addLatePredictedWatts(predicted == null ? 0 : (float) predicted.getLatePredictedWatts());
            if (predicted != null && predicted.getCalibration().standardError() <= MAXIMUM_LEARNED_ERROR) {
                round.getControllerStateBuilder()
                        .addLateRatios(LateRatio.newBuilder()
                                .setDeviceType(type.name())
                                .setRatio((float) predicted.getCalibration().ratio()));
            }
        }
    }
}
