package io.gridshed.core.region;

import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.LocalAuditRecord;
import io.gridshed.core.region.proto.LocalCancel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Applies an action from the region's own operator API, and appends it to the audit log in the same entry. */
final class LocalActionApplier {
    private final RegionData data;
    private final EntryContext context;

    LocalActionApplier(RegionData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** A repeated action changes nothing, and names the same events and skipped devices as the first. */
    ControlResult applyAction(LocalAction action) {
        LocalAuditRecord record =
                data.auditLog.findRecord(action.getRequestId()).orElseGet(() -> applyNewAction(action));
        return context.createResult()
                .addAllCancelledEventIds(record.getAction().getCancel().getEventIdsList())
                .addAllSkippedDeviceIds(record.getSkippedDeviceIdsList())
                .build();
    }

    private LocalAuditRecord applyNewAction(LocalAction action) {
        List<String> skippedDeviceIds = List.of();
        LocalAction.Builder recorded = action.toBuilder();
        switch (action.getActionCase()) {
            case CANCEL -> recorded.setCancel(cancelEvents(action.getCancel()));
            case ADD_RESTRICTION ->
                skippedDeviceIds = new RestrictionApplier(data, context)
                        .addRestriction(action.getAddRestriction())
                        .getSkippedDeviceIdsList();
            case REMOVE_RESTRICTIONS ->
                data.restrictions.removeRestrictions(
                        action.getRemoveRestrictions().getRestrictionIdsList());
            case RECORDED_ACTION -> {}
            case ACTION_NOT_SET -> throw new IllegalStateException("An empty local action passed validation");
        }
        return data.auditLog.appendAction(recorded.build(), skippedDeviceIds, context.timeMillis());
    }

    /** Returns {@code cancel} with the identifiers of all events that it concerned. */
    private LocalCancel cancelEvents(LocalCancel cancel) {
        Set<String> eventIds = new LinkedHashSet<>(cancel.getEventIdsList());
        if (cancel.getIsForAllEvents()) {
            data.events
                    .getUnfinishedEvents()
                    .forEach(tracked -> eventIds.add(tracked.event().getEventId()));
        }
        var lifecycle = new EventLifecycle(data, context);
        for (String eventId : eventIds) {
            EventSpec spec = EventSpec.newBuilder()
                    .setEventId(eventId)
                    .setIsCancelled(true)
                    .setCancelRampMillis(cancel.getRampMillis())
                    .build();
            lifecycle.cancelEvent(spec, true);
        }
        return cancel.toBuilder().clearEventIds().addAllEventIds(eventIds).build();
    }
}
