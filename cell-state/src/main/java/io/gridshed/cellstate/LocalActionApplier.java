package io.gridshed.cellstate;

import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.DeviceField;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Applies an action from the region's own operator API, and appends it to the audit log in the same entry. */
final class LocalActionApplier {
    private final CellData data;
    private final EntryContext context;

    LocalActionApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /**
     * A repeated action changes nothing, and names the same events as the first. A restriction of a device that has left
     * is rejected whole, because this region could never acknowledge it.
     */
    ControlResult applyAction(LocalAction action) {
        Optional<LocalAuditRecord> earlier = data.auditLog.findRecord(action.getRequestId());
        if (earlier.isEmpty() && data.revokedTokens.isRevoked(action.getTokenId())) {
            return context.createRejection(
                    Rejection.REJECTION_TOKEN_REVOKED, "token_id=" + action.getTokenId() + " is revoked");
        }
        List<String> unownedIds = new ArrayList<>();
        data.findOwnedDevices(action.getAddRestriction().getDeviceIdsList(), unownedIds::add);
        if (earlier.isEmpty() && !unownedIds.isEmpty()) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_DEVICE, "The region has no device_id=" + unownedIds.getFirst());
        }
        LocalAuditRecord record = earlier.orElseGet(() -> applyNewAction(action));
        return context.createResult()
                .addAllCancelledEventIds(record.getAction().getCancel().getEventIdsList())
                .build();
    }

    /**
     * Puts back the local restrictions that a wrong time has ended. The rebuild that follows brings only those that the
     * center has merged.
     */
    void reinstateRestrictions(long timeMillis) {
        data.auditLog.streamRecords(0).forEachOrdered(record -> {
            Restriction restriction = record.getAction().getAddRestriction();
            if (restriction.getEndMillis() > timeMillis
                    && data.restrictions
                            .findRestriction(restriction.getRestrictionId())
                            .isEmpty()) {
                RoaringBitmap devices = RoaringBitmap.or(
                        data.findOwnedDevices(restriction.getDeviceIdsList(), _ -> {}),
                        data.findOwnedDevices(record.getDeviceIdsList(), _ -> {}),
                        data.devices.findDevicesByName(DeviceField.HOME, restriction.getHomeIdsList()));
                data.restrictions.addRestriction(restriction, devices);
            }
        });
    }

    private LocalAuditRecord applyNewAction(LocalAction action) {
        LocalAuditRecord.Builder record = LocalAuditRecord.newBuilder()
                .setTimeMillis(context.timeMillis())
                .setAction(action.toBuilder().clearTokenId());
        switch (action.getActionCase()) {
            case CANCEL -> {
                LocalCancel cancel = cancelEvents(action.getCancel());
                record.getActionBuilder().setCancel(cancel);

                cancel.getEventIdsList()
                        .forEach(eventId -> record.addCancelledRevisions(findEffectiveRevision(eventId))
                                .addCancelHardEndsMillis(findRampEndMillis(eventId, cancel)));
            }
            case ADD_RESTRICTION -> addRestriction(action.getAddRestriction(), record);
            case REMOVE_RESTRICTIONS ->
                data.restrictions.removeRestrictions(
                        action.getRemoveRestrictions().getRestrictionIdsList());
            case NARROW_RESTRICTION_ID ->
                data.restrictions
                        .findRestriction(action.getNarrowRestrictionId())
                        .ifPresent(active -> uncoverOwnedDevices(active, record));
            case RECORDED_ACTION, REFUSED_ACTION -> {}
            case ACTION_NOT_SET -> throw new IllegalStateException("An empty local action passed validation");
        }
        return data.auditLog.appendRecord(record);
    }

    private long findRampEndMillis(String eventId, LocalCancel cancel) {
        long requestedMillis = context.timeMillis() + cancel.getRampMillis();
        return data.events
                .findEvent(eventId)
                .filter(tracked -> tracked.event().getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .map(_ -> Math.max(
                        requestedMillis,
                        data.events.getStagedEvent(eventId).event().getHardEndMillis()))
                .orElse(requestedMillis);
    }

    private int findEffectiveRevision(String eventId) {
        return data.events
                .findEvent(eventId)
                .map(tracked -> tracked.event().getEffectiveRevision())
                .orElse(0);
    }

    /** Records the devices of the homes, which the center may have in other homes by the time of its merge. */
    private void addRestriction(Restriction restriction, LocalAuditRecord.Builder record) {
        new RestrictionApplier(data, context).addRestriction(restriction, _ -> true);
        for (int deviceIndex : data.devices.findDevicesByName(DeviceField.HOME, restriction.getHomeIdsList())) {
            record.addDeviceIds(data.registry.getDeviceId(deviceIndex));
        }
    }

    /** Leaves the restriction in force for the homes and devices that this region does not have, but may get. */
    private void uncoverOwnedDevices(RestrictionStore.ActiveRestriction active, LocalAuditRecord.Builder record) {
        Set<String> homeIds = new HashSet<>();
        for (int deviceIndex : active.devices()) {
            record.addDeviceIds(data.registry.getDeviceId(deviceIndex));
            homeIds.add(data.registry.getHomeId(deviceIndex));
        }
        active.restriction().getHomeIdsList().stream().filter(homeIds::contains).forEach(record::addHomeIds);
        data.restrictions.narrowRestriction(
                active.getSummary().toBuilder()
                        .addAllDeviceIds(record.getDeviceIdsList())
                        .addAllHomeIds(record.getHomeIdsList())
                        .build(),
                active.devices());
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
                    .setIsCancelRampLimited(cancel.getIsRampLimited())
                    .build();
            lifecycle.cancelEvent(spec, true);
        }
        return cancel.toBuilder().clearEventIds().addAllEventIds(eventIds).build();
    }
}
