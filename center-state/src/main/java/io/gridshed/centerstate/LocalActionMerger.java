package io.gridshed.centerstate;

import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.MergeLocalAction;

/** Merges the actions that operators took at a region's own API, each once and in order. */
final class LocalActionMerger {
    private final CenterState center;

    LocalActionMerger(CenterState center) {
        this.center = center;
    }

    void mergeAction(MergeLocalAction merge) {
        String region = merge.getCell().getRegion();
        CellTable cells = center.getCells();
        CellRecord.Builder cell = cells.getCell(region).toBuilder();
        LocalAuditRecord part = merge.getRecord();
        if (!cells.isCurrentCell(region, merge.getCell().getCellId())
                || part.getSequence() != cell.getLocalActionSequence() + 1
                || merge.getDeviceOffset() != cell.getStagedDeviceIdsCount()) {
            return;
        }
        cell.addAllStagedDeviceIds(part.getDeviceIdsList());
        if (!merge.getHasMoreDevices()) {
            applyRecord(
                    region,
                    part.toBuilder()
                            .clearDeviceIds()
                            .addAllDeviceIds(cell.getStagedDeviceIdsList())
                            .build());
            cell.clearStagedDeviceIds().setLocalActionSequence(part.getSequence());
        }
        cells.putCell(cell.build());
    }

    private void applyRecord(String region, LocalAuditRecord record) {
        AuditRecord.Builder audit = describeAction(region, record);
        String reason = record.getAction().hasAddRestriction()
                ? record.getAction().getAddRestriction().getReason()
                : record.getAction().getReason();
        if (!reason.isEmpty()) {
            audit.setDetail(audit.getDetail() + AuditLog.REASON_SEPARATOR + reason);
        }
        // A cell that was restored from a backup lists the actions of its predecessor again.
        if (center.getAuditLog().containsAction(audit)) {
            return;
        }
        center.getAuditLog().appendRecord(audit);
        LocalAction action = record.getAction();
        RestrictionTable restrictions = center.getRestrictions();
        switch (action.getActionCase()) {
            case CANCEL -> mergeCancel(region, record);
            case ADD_RESTRICTION ->
                restrictions.mergeRestriction(
                        CenterState.createRestrictionRecord(
                                action.getAddRestriction(), action.getPrincipal(), region, record.getTimeMillis()),
                        record.getDeviceIdsList());
            case REMOVE_RESTRICTIONS ->
                action.getRemoveRestrictions()
                        .getRestrictionIdsList()
                        .forEach(restrictionId -> restrictions.removeRestriction("", restrictionId));
            case NARROW_RESTRICTION_ID ->
                restrictions.narrowRestriction(
                        region,
                        Restriction.newBuilder()
                                .setRestrictionId(action.getNarrowRestrictionId())
                                .addAllDeviceIds(record.getDeviceIdsList())
                                .addAllHomeIds(record.getHomeIdsList())
                                .build());
            case RECORDED_ACTION, REFUSED_ACTION, ACTION_NOT_SET -> {}
        }
    }

    /** Merging a cancel again changes nothing. */
    void mergeCancel(String region, LocalAuditRecord record) {
        LocalCancel cancel = record.getAction().getCancel();
        EventTable events = center.getEvents();
        for (int index = 0; index < cancel.getEventIdsCount(); index++) {
            events.recordLocalCancel(
                    cancel.getEventIds(index),
                    region,
                    index < record.getCancelHardEndsMillisCount()
                            ? record.getCancelHardEndsMillis(index)
                            : record.getTimeMillis() + cancel.getRampMillis());
        }
        for (int index = 0; index < Math.min(record.getCancelledRevisionsCount(), cancel.getEventIdsCount()); index++) {
            events.recordAppliedRevision(cancel.getEventIds(index), region, record.getCancelledRevisions(index));
        }
    }

    private static AuditRecord.Builder describeAction(String region, LocalAuditRecord record) {
        LocalAction action = record.getAction();
        AuditRecord.Builder audit = AuditRecord.newBuilder()
                .setTimeMillis(record.getTimeMillis())
                .setSite(region)
                .setPrincipal(action.getPrincipal())
                .setRequestId(action.getRequestId());
        return switch (action.getActionCase()) {
            case CANCEL ->
                audit.setAction("cancel_event")
                        .setDetail(String.join(" ", action.getCancel().getEventIdsList()));
            case ADD_RESTRICTION ->
                audit.setAction("add_exemption")
                        .setDetail(action.getAddRestriction().getRestrictionId());
            case REMOVE_RESTRICTIONS ->
                audit.setAction("remove_exemption")
                        .setDetail(
                                String.join(" ", action.getRemoveRestrictions().getRestrictionIdsList()));
            case NARROW_RESTRICTION_ID ->
                audit.setAction("remove_exemption").setDetail(action.getNarrowRestrictionId());
            case RECORDED_ACTION ->
                audit.setAction(action.getRecordedAction().getName())
                        .setDetail(action.getRecordedAction().getDetail());
            case REFUSED_ACTION ->
                audit.setAction(action.getRefusedAction().getName())
                        .setRefusal(action.getRefusedAction().getDetail());
            case ACTION_NOT_SET -> audit.setAction("unknown");
        };
    }
}
