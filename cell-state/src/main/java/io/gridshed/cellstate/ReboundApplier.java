package io.gridshed.cellstate;

import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.registry.format.Bitmaps;
import org.roaringbitmap.RoaringBitmap;

/** Applies a measurement of an event that has stopped running. It may release devices, and never adds one. */
final class ReboundApplier {
    private ReboundApplier() {}

    static ControlResult applyMeasurement(CellData data, EntryContext context, RoundEntry entry) {
        TrackedEvent tracked = data.events.findEvent(entry.getEventId()).orElse(null);
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT, "event_id=" + entry.getEventId() + " is unknown");
        }
        CellEvent event = tracked.event();
        ControllerState measured = entry.getControllerState();
        if (event.isRunning()
                || entry.getPreviousRoundNumber() != event.getRoundNumber()
                || event.controllerState().getReboundMeasurementsList().stream()
                        .anyMatch(earlier -> earlier.getTimeMillis() >= measured.getTimeMillis())) {
            return context.createRejection(
                    Rejection.REJECTION_STALE_ROUND,
                    "Cannot apply a rebound measurement of event_id=%s at time_millis=%d: the event runs, or has a newer measurement"
                            .formatted(entry.getEventId(), measured.getTimeMillis()));
        }
        data.events.putEvent(releaseDevices(data, context, tracked, Bitmaps.decodeBitmap(entry.getReleasedDevices()))
                .withControllerState(event.controllerState().toBuilder()
                        .setReturnForecast(measured.getReturnForecast())
                        .clearPlan()
                        .clearTraces()
                        .addAllTraces(measured.getTracesList())
                        .clearReboundMeasurements()
                        .addAllReboundMeasurements(measured.getReboundMeasurementsList())
                        .build()));
        return context.createResult().build();
    }

    /** After a cancel, its ramp decides. The next time advance finishes an occurrence whose last device has returned. */
    private static TrackedEvent releaseDevices(
            CellData data, EntryContext context, TrackedEvent tracked, RoaringBitmap devices) {
        if (context.epoch() == 0
                || tracked.event().getCancelMillis() != 0
                || !RoaringBitmap.intersects(devices, tracked.event().assignedDevices())) {
            return tracked;
        }
        TrackedEvent changed =
                data.events.releaseDevices(tracked, devices, AssignmentCause.ASSIGNMENT_CAUSE_EVENT_END, context);
        return changed.event().assignedDevices().isEmpty()
                ? changed.withSchedule(changed.schedule().toBuilder().setFinishMillis(context.timeMillis()))
                : changed;
    }
}
