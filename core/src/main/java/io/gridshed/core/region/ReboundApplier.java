package io.gridshed.core.region;

import io.gridshed.core.dispatch.proto.ControllerState;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.RoundEntry;

/** Applies a measurement of an event that has stopped running. It changes nothing that a command or a result depends on. */
final class ReboundApplier {
    private ReboundApplier() {}

    static ControlResult applyMeasurement(RegionData data, EntryContext context, RoundEntry entry) {
        TrackedEvent tracked = data.events.findEvent(entry.getEventId()).orElse(null);
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT, "event_id=" + entry.getEventId() + " is unknown");
        }
        RegionEvent event = tracked.event();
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
        data.events.putEvent(tracked.withControllerState(event.controllerState().toBuilder()
                .clearPlan()
                .clearTraces()
                .addAllTraces(measured.getTracesList())
                .clearReboundMeasurements()
                .addAllReboundMeasurements(measured.getReboundMeasurementsList())
                .build()));
        return context.createResult().build();
    }
}
