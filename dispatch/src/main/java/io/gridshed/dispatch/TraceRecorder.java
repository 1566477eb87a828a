package io.gridshed.dispatch;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.plan.Traces;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Adds one measurement to the traces of an event that has selected devices.
 *
 * @param samples parallel to the strata of {@code index}
 * @param curtailed the devices whose command curtails them now, or will from the event's begin
 * @param isMeasured whether the samples yield an estimate of the shed
 */
record TraceRecorder(
        CellEvent event,
        EventIndex index,
        List<StratumSample> samples,
        RoaringBitmap curtailed,
        boolean isMeasured,
        DispatchSettings settings) {
    /** With fewer reporting controls, the variance of a mostly idle load is unreliable. */
    private static final int MINIMUM_CONTROL_COUNT = 30;

    private static final double MINIMUM_COVERED_FRACTION = 0.95;
    private static final double MAXIMUM_LATE_FRACTION = 0.2;
    private static final double MAXIMUM_MODELLED_FRACTION = 0.1;

    /** Returns one trace per device type of the event. */
    List<ResponseTrace> recordTraces(long nowMillis) {
        return index.getStrata().listDeviceTypes().stream()
                .map(type -> recordTrace(type, nowMillis))
                .toList();
    }

    private ResponseTrace recordTrace(DeviceType type, long nowMillis) {
        TracePoint.Builder point = measurePoint(type);
        ResponseTrace.Builder trace = event.controllerState().getTracesList().stream()
                .filter(stored -> stored.getDeviceType().equals(type.name()) && stored.getPointsCount() > 1)
                .map(ResponseTrace::toBuilder)
                .findAny()
                .orElseGet(() -> beginTrace(type, point));
        if (nowMillis <= trace.getBeginMillis()) {
            return trace.build();
        }
        TracePoint last = trace.getPoints(trace.getPointsCount() - 1);
        double addedWatts = last.getAddedRatedWatts();
        double optedOutWatts = last.getOptedOutRatedWatts();
        for (AssignmentChange change : event.changes().reversed()) {
            if (change.logIndex() <= trace.getLogIndex()) {
                break;
            }
            addedWatts += sumRatedWatts(type, change.addedDevices());
            if (change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_OPT_OUT) {
                optedOutWatts += sumRatedWatts(type, change.releasedDevices());
            }
        }
        if (nowMillis < CommandTimes.getPlannedBeginMillis(event)) {
            // After a gap or a postponement, the assigned devices wait for their begin, and count as added from then.
            point.clearCurtailedRatedWatts().clearErrorRatio();
            addedWatts = last.getAddedRatedWatts();
        }
        point.setElapsedMillis(Math.max(last.getElapsedMillis(), nowMillis - trace.getBeginMillis()))
                .setAddedRatedWatts((float) Math.max(
                        addedWatts,
                        last.getAddedRatedWatts() + point.getCurtailedRatedWatts() - last.getCurtailedRatedWatts()))
                .setOptedOutRatedWatts((float) optedOutWatts);
        Traces.appendPoint(trace, point.build(), ApplianceTimes.getPeriodMillis(settings));
        return trace.setLogIndex(event.changes().getLast().logIndex()).build();
    }

    /** Until the first devices have begun, each round begins the trace anew, since the begin can still move. */
    private ResponseTrace.Builder beginTrace(DeviceType type, TracePoint.Builder point) {
        return ResponseTrace.newBuilder()
                .setDeviceType(type.name())
                .setBeginMillis(Math.max(
                        event.rounds().getLast().change().timeMillis(), CommandTimes.getPlannedBeginMillis(event)))
                .setLogIndex(event.changes().getLast().logIndex())
                .addPoints(TracePoint.newBuilder()
                        .setLoadRatio(point.getLoadRatio())
                        .setCurtailedRatedWatts(point.getCurtailedRatedWatts())
                        .setAddedRatedWatts(point.getCurtailedRatedWatts()));
    }

    private TracePoint.Builder measurePoint(DeviceType type) {
        Strata strata = index.getStrata();
        double ratedWatts = sumRatedWatts(type, strata.getCandidates());
        double controllableWatts = sumStrata(
                type,
                i -> strata.getMembers(i).getCardinality()
                        * samples.get(i).estimateControllableWatts(getDesign(i).getControllableWatts()));
        TracePoint.Builder point = TracePoint.newBuilder()
                .setLoadRatio((float) (controllableWatts / Math.max(1, ratedWatts)))
                .setCurtailedRatedWatts((float) sumRatedWatts(type, curtailed));
        double controlCount =
                sumStrata(type, i -> (double) samples.get(i).controlPower.getCount());
        // No load varies more than one that is either off or at its rated power.
        point.setLoadErrorRatio((float) (0.5 / Math.sqrt(Math.max(1, controlCount))));
        if (sumStrata(type, i -> strata.isLate(i) ? strata.getSurveyedWatts(i) : 0)
                > MAXIMUM_LATE_FRACTION * sumStrata(type, strata::getSurveyedWatts)) {
            // The candidates have changed too much to compare this point with the first, as just after a fleet has
            // connected.
            return point.setLoadErrorRatio(1);
        }
        if (!isMeasured
                || controlCount < MINIMUM_CONTROL_COUNT
                || !coversSelectedDevices(type)
                || sumStrata(type, i -> samples.get(i).isModelled ? samples.get(i).treatedCount : 0)
                        > MAXIMUM_MODELLED_FRACTION * sumStrata(type, i -> samples.get(i).treatedCount)) {
            return point;
        }
        double treatedWatts =
                sumStrata(type, i -> samples.get(i).treatedCount * getDesign(i).getRatedWatts());
        return point.setErrorRatio(
                        (float) (Math.sqrt(sumStrata(type, this::computeVariance)) / Math.max(1, treatedWatts)))
                .setCurtailedShedWatts((float) sumStrata(
                        type,
                        i -> samples.get(i)
                                .curtailed
                                .estimateShed(getControlWatts(i), 0)
                                .watts()))
                .setReleasedShedWatts((float) sumStrata(type, i -> {
                    // In the restore window, a device that has returned still has a curtailment as its desired state.
                    Moments deviating = samples.get(i).deviatingPower;
                    return samples.get(i)
                                    .released
                                    .estimateShed(getControlWatts(i), 0)
                                    .watts()
                            + deviating.getCount() * (getControlWatts(i) - deviating.getMean());
                }));
    }

    /** Returns whether nearly every selected device is compared with controls, and not uncovered or taken by another event. */
    private boolean coversSelectedDevices(DeviceType type) {
        return sumStrata(type, i -> samples.get(i).hasControls() ? samples.get(i).treatedCount : 0)
                >= MINIMUM_COVERED_FRACTION
                        * sumStrata(
                                type,
                                i -> RoaringBitmap.andCardinality(
                                        index.getStrata().getMembers(i), event.selectedDevices()));
    }

    /** One imaginary control at the rated power keeps the variance of a few idle controls above 0. */
    private double computeVariance(int stratumIndex) {
        StratumSample sample = samples.get(stratumIndex);
        double controlCount = (double) Math.max(1, sample.controlPower.getCount());
        double deviceVariance = sample.controlPower.getVariance()
                + Math.pow(getDesign(stratumIndex).getRatedWatts(), 2) / controlCount;
        return deviceVariance * sample.treatedCount * (1 + sample.treatedCount / controlCount)
                + sample.predictionVariance
                + Math.pow(sample.predictionErrorWatts, 2);
    }

    private double getControlWatts(int stratumIndex) {
        return samples.get(stratumIndex).controlPower.getMean();
    }

    private StratumDesign getDesign(int stratumIndex) {
        return index.getDesign().getStrata(stratumIndex);
    }

    private double sumRatedWatts(DeviceType type, RoaringBitmap devices) {
        return index.getStrata()
                .sumRatedWatts(
                        type,
                        i -> RoaringBitmap.andCardinality(index.getStrata().getMembers(i), devices));
    }

    private double sumStrata(DeviceType type, IntToDoubleFunction getValue) {
        return index.getStrata().streamStrata(type).mapToDouble(getValue).sum();
    }
}
