package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.cellstate.Precooling;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import org.roaringbitmap.RoaringBitmap;

/** When an event's rounds run, and which target each aims at. */
public final class RoundSchedule {
    /** Devices are selected at most this long before they begin, so that the selection rests on fresh reports. */
    private static final long SELECTION_LEAD_MILLIS = 5 * 60_000;

    /** Devices begin early enough for this share of their response to be reported by the start. */
    private static final double LEAD_RESPONSE_FRACTION = 0.9;

    /**
     * The lead of runtime-only devices whose type no event has measured. They are switched through relays and vendors'
     * clouds, whereas a device with its own meter is taken to respond at once.
     */
    private static final double DEFAULT_RUNTIME_LEAD_HOURS = 3.5 / 60;

    private static final long MAXIMUM_LEAD_MILLIS = 10 * 60_000;

    /** A device that a routine round added this close to the end would be charged, and might never begin. */
    private static final long FINAL_ROUND_MARGIN_MILLIS = 3000;

    private RoundSchedule() {}

    /** Returns whether {@code event} needs a round now. A new event, revision or step needs one at once. */
    public static boolean isRoundDue(CellEvent event, long nowMillis, DispatchSettings settings) {
        return event.isRunning()
                && nowMillis < event.getSpec().getEndMillis()
                && nowMillis >= getNextRoundMillis(event, settings)
                && (nowMillis < event.getSpec().getEndMillis() - FINAL_ROUND_MARGIN_MILLIS
                        || RoundQueue.isChanged(event));
    }

    /** Returns whether another event has taken devices just before the end. Their replacements would be charged for seconds. */
    static boolean isHandingOver(CellEvent event) {
        long endMillis = event.getSpec().getEndMillis();
        return event.changes().reversed().stream()
                .takeWhile(
                        change -> change.timeMillis() >= endMillis - 2 * ControlTiming.PREEMPTION_LEAD_TIME.toMillis())
                .anyMatch(change -> change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT);
    }

    /** Returns when the rounds of {@code spec} begin to select devices, apart from the lead of slow appliances. */
    public static long getSelectionMillis(EventSpec spec) {
        return CommandTimes.getPlannedBeginMillis(spec, 0) - getSelectionLeadMillis(spec);
    }

    /** Returns a time before which no device acts for an event, whatever lead its appliances need. */
    public static long computeEarliestCommandMillis(long startMillis, long rampInMillis, long precoolMillis) {
        EventSpec spec = EventSpec.newBuilder()
                .setStartMillis(startMillis)
                .setRampInMillis(rampInMillis)
                .build();
        return CommandTimes.getPlannedBeginMillis(spec, MAXIMUM_LEAD_MILLIS) - precoolMillis;
    }

    private static long getSelectionLeadMillis(EventSpec spec) {
        return Math.max(SELECTION_LEAD_MILLIS, Precooling.getDurationMillis(spec));
    }

    private static long getNextRoundMillis(CellEvent event, DispatchSettings settings) {
        if (RoundQueue.isChanged(event)) {
            return 0;
        }
        long lastRoundMillis = event.controllerState().getTimeMillis();
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        if (event.controllerState().getHasDeferredAdditions() && lastRoundMillis < beginMillis) {
            return Math.min(
                    beginMillis, lastRoundMillis + settings.roundInterval().toMillis());
        }
        long selectionMillis = beginMillis - getSelectionLeadMillis(event.getSpec());
        // A later occurrence takes over from the measurements of the rebound.
        return lastRoundMillis < selectionMillis && EventSteps.hasFirstStart(event.getSpec())
                ? Math.min(selectionMillis, lastRoundMillis + SELECTION_LEAD_MILLIS)
                : lastRoundMillis + settings.roundInterval().toMillis();
    }

    /** Returns how long {@code strata} take to respond, weighted by their capacity. */
    static long computeLeadMillis(Strata strata, FleetModel model, DispatchSettings settings) {
        long runtimeLeadMillis = Math.round(
                DEFAULT_RUNTIME_LEAD_HOURS * settings.previewInterval().toMillis());
        long leadMillis = 0;
        while (leadMillis < MAXIMUM_LEAD_MILLIS && !isSettled(strata, model, leadMillis, runtimeLeadMillis)) {
            leadMillis += SettlingCurve.STEP_MILLIS;
        }
        return leadMillis;
    }

    /** Returns the lead of an event that has selected devices. An amend of it or of another event can call for a preemption. */
    static long updateLeadMillis(CellState state, CellEvent event, Availability availability, long nowMillis) {
        long leadMillis = event.controllerState().getLeadMillis();
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        return nowMillis < beginMillis
                        && event.getSpec().getStartMillis() - beginMillis
                                < ControlTiming.PREEMPTION_LEAD_TIME.toMillis()
                ? Math.max(leadMillis, computePreemptionLeadMillis(state, event.getSpec(), availability, nowMillis))
                : leadMillis;
    }

    /** Returns the lead with which an event takes, without a break, the devices that would begin a rest at its start; else 0. */
    static long computePreemptionLeadMillis(
            CellState state, EventSpec spec, Availability availability, long nowMillis) {
        long leadMillis = ControlTiming.PREEMPTION_LEAD_TIME.toMillis();
        long startMillis = spec.getStartMillis();
        boolean isNeeded = startMillis > nowMillis
                && RoaringBitmap.and(availability.eligible(), availability.usedByOthers()).stream()
                        .filter(state.getShadows()::isCurtailment)
                        .anyMatch(deviceIndex -> {
                            long endMillis = state.getShadows().getCurtailmentEndMillis(deviceIndex);
                            return endMillis > nowMillis
                                    && endMillis < startMillis + leadMillis
                                    && state.getProgram(state.getRegistry().getProgram(deviceIndex))
                                                    .getMinRestMillis()
                                            > 0;
                        });
        return isNeeded ? leadMillis : 0;
    }

    private static boolean isSettled(Strata strata, FleetModel model, long elapsedMillis, long runtimeLeadMillis) {

        double totalWatts = 0;
        double settledWatts = 0;
        for (int i = 0; i < strata.getStratumCount(); i++) {
            DeviceType type = strata.getDeviceType(i);
            double watts = strata.getSurveyedWatts(i) * model.getInitialRatio(type);
            double defaultFraction = strata.isEstimated(i) && elapsedMillis < runtimeLeadMillis ? 0 : 1;
            totalWatts += watts;
            settledWatts += watts
                    * model.findSettlingCurve(type)
                            .map(curve -> curve.getSettledFraction(elapsedMillis))
                            .orElse(defaultFraction);
        }
        return settledWatts >= LEAD_RESPONSE_FRACTION * totalWatts;
    }

    /** Returns the shed that should be delivered at {@code timeMillis}. */
    static double getTargetWatts(EventSpec spec, long timeMillis) {
        if (timeMillis >= spec.getStartMillis()) {
            return (double) spec.getTargetWatts();
        }
        long beginMillis = CommandTimes.getPlannedBeginMillis(spec, 0);
        return timeMillis <= beginMillis
                ? 0
                : (double) spec.getTargetWatts() * (timeMillis - beginMillis) / spec.getRampInMillis();
    }

    /** Returns the shed that a round at {@code nowMillis} should have assigned, which is ahead of what is delivered. */
    static double getAssignmentTargetWatts(EventSpec spec, long leadMillis, long nowMillis, DispatchSettings settings) {
        long beginMillis = CommandTimes.getPlannedBeginMillis(spec, leadMillis);
        if (nowMillis < beginMillis - getSelectionLeadMillis(spec)) {
            return 0;
        }
        // The longer the ramp, the less of the target is still settling at its end, and the less lead that end needs.
        long spanMillis = spec.getStartMillis() - beginMillis;
        long rampMillis = spanMillis - leadMillis * leadMillis / Math.max(1, spanMillis);
        long elapsedMillis =
                Math.max(0, nowMillis - beginMillis) + settings.roundInterval().toMillis();
        return (double) spec.getTargetWatts() * Math.min(1, (double) elapsedMillis / Math.max(1, rampMillis));
    }
}
