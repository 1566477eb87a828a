package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Goes on measuring an event that has stopped running, through its restore window and its rebound. */
public final class ReboundMeter {
    /** An event keeps this many measurements of its last rebound, evenly spaced, and the newest. */
    private static final int KEPT_MEASUREMENT_COUNT = 48;

    private ReboundMeter() {}

    /** Returns whether the devices of {@code event} are returning or rebounding. */
    public static boolean isRebounding(CellEvent event, long nowMillis, DispatchSettings settings) {
        return !event.isRunning() && !event.selectedDevices().isEmpty() && nowMillis < getEndMillis(event, settings);
    }

    public static boolean isMeasurementDue(CellEvent event, long nowMillis, DispatchSettings settings) {
        return isRebounding(event, nowMillis, settings)
                && nowMillis - Measurements.getNewest(event).getTimeMillis()
                        >= settings.roundInterval().toMillis();
    }

    /** Returns the entry with the present measurement. It waits for the other nodes. */
    static RoundEntry measureRebound(
            CellObservations observations,
            CellEvent event,
            FleetModel model,
            long nowMillis,
            DispatchSettings settings) {
        var index = new EventIndex(event.design(), Strata.fromDesign(event.design()));
        Strata strata = index.getStrata();
        var partitions = observations.sampleEvent(event, nowMillis);
        List<StratumSample> samples = EventSample.combinePartitions(event, strata, partitions, settings)
                .strata();
        var _ = OpenLoopStrata.imputeReports(event, index, samples, model, nowMillis, settings);
        // Later events may take the selected devices, or the controls, which are no longer held out.
        int comparedCount = samples.stream()
                .filter(StratumSample::hasControls)
                .mapToInt(sample -> sample.coveredTreatedCount)
                .sum();
        Optional<ShedEstimate> estimate = ShedEstimate.combineStrata(
                        strata,
                        samples,
                        StratumResponse.createPriors(event.design(), strata, _ -> 1),
                        index.getHomePairs(observations.state().getRegistry()).estimateVariance(partitions),
                        0,
                        0)
                .filter(_ -> 2 * comparedCount
                        >= Bitmaps.filterBitmap(
                                        event.selectedDevices(),
                                        observations.state().getRegistry()::isOwned)
                                .getCardinality());
        RoundMeasurement.Builder measurement = RoundMeasurement.newBuilder()
                .setTimeMillis(nowMillis)
                .setExpiryMillis(Measurements.computeExpiryMillis(nowMillis, settings));
        estimate.ifPresent(known -> measurement
                .setShedWatts(known.shedWatts() - known.silentWatts())
                .setSilentWatts(known.silentWatts())
                .setSilentFraction(computeSilentFraction(samples))
                .setEstimatedWatts(known.estimatedWatts())
                .setStandardErrorWatts(known.standardErrorWatts())
                .setUnobservedWatts(Math.abs(known.pendingWatts())
                        + known.silentWatts()
                        + OpenLoopStrata.computeMarginWatts(samples))
                .setSettlingWatts(known.pendingWatts()));
        CellState state = observations.state();
        RoaringBitmap curtailed = Bitmaps.filterBitmap(
                event.assignedDevices(),
                deviceIndex -> state.getShadows().getCurtailmentEndMillis(deviceIndex) > nowMillis);
        return RoundEntry.newBuilder()
                .setEventId(event.getEventId())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setIsReboundMeasurement(true)
                .setControllerState(ControllerState.newBuilder()
                        .setTimeMillis(nowMillis)
                        .addAllTraces(
                                new TraceRecorder(event, index, samples, curtailed, estimate.isPresent(), settings)
                                        .recordTraces(nowMillis))
                        .addAllReboundMeasurements(appendMeasurement(event, measurement.build(), settings)))
                .build();
    }

    /** Counts devices and not watts, since the shed passes through 0. */
    private static double computeSilentFraction(List<StratumSample> samples) {
        int treatedCount = samples.stream()
                .mapToInt(sample -> sample.treatedCount + sample.uncoveredTreatedCount)
                .sum();
        int reportingCount = samples.stream()
                .mapToInt(sample -> sample.reportingTreatedCount)
                .sum();
        return (double) (treatedCount - reportingCount) / Math.max(1, treatedCount);
    }

    private static List<RoundMeasurement> appendMeasurement(
            CellEvent event, RoundMeasurement measurement, DispatchSettings settings) {
        List<RoundMeasurement> kept = new ArrayList<>(event.controllerState().getReboundMeasurementsList());
        long spacingMillis = (getEndMillis(event, settings)
                        - event.rounds().getLast().change().timeMillis())
                / KEPT_MEASUREMENT_COUNT;
        if (kept.size() >= 2
                && kept.getLast().getTimeMillis() - kept.get(kept.size() - 2).getTimeMillis() < spacingMillis) {
            kept.removeLast();
        }
        kept.add(measurement);
        return kept;
    }

    static long getEndMillis(CellEvent event, DispatchSettings settings) {
        long returnMillis = getReturnMillis(event);
        return returnMillis + ApplianceTimes.getReboundMillis(returnMillis - getBeginMillis(event), settings);
    }

    /** Returns by when the devices that {@code event} has selected have all returned. */
    static long getReturnMillis(CellEvent event) {
        return event.assignedDevices().isEmpty() ? event.changes().getLast().timeMillis() : event.getHardEndMillis();
    }

    /** Returns when the first device of {@code event} began. */
    static long getBeginMillis(CellEvent event) {
        return event.controllerState().getTracesList().stream()
                .mapToLong(ResponseTrace::getBeginMillis)
                .min()
                .orElseGet(() -> getReturnMillis(event));
    }
}
