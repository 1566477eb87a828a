package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.AuditRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.CellRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.MergeLocalAction;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAction;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAuditRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalCancel;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;

/** Merges the actions that operators took at a region's own API, each once and in order. */
final class LocalActionMergerV4 {
    private final CenterStateV4 center;
    private final int entryVersion;

    LocalActionMergerV4(CenterStateV4 center, int entryVersion) {
        this.center = center;
        this.entryVersion = entryVersion;
    }

    void mergeAction(MergeLocalAction merge) {
        String region = merge.getCell().getRegion();
        CellTableV4 cells = center.getCells();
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
        if (entryVersion >= 4 && !reason.isEmpty()) {
            audit.setDetail(audit.getDetail() + AuditLogV4.REASON_SEPARATOR + reason);
        }
        // A cell that was restored from a backup lists the actions of its predecessor again.
        if (!center.getAuditLog().containsAction(audit)) {
            center.getAuditLog().appendRecord(audit);
        } else if (entryVersion > 1) {
            return;
        }
        LocalAction action = record.getAction();
        RestrictionTableV4 restrictions = center.getRestrictions();
        switch (action.getActionCase()) {
            case CANCEL -> mergeCancel(region, record);
            case ADD_RESTRICTION ->
                restrictions.mergeRestriction(
                        CenterStateV4.createRestrictionRecord(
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

    private void mergeCancel(String region, LocalAuditRecord record) {
        LocalCancel cancel = record.getAction().getCancel();
        EventTableV4 events = center.getEvents();
        long hardEndMillis = entryVersion > 1 ? record.getTimeMillis() + cancel.getRampMillis() : 0;
        cancel.getEventIdsList().forEach(eventId -> events.recordLocalCancel(eventId, region, hardEndMillis));
        for (int index = 0; index < record.getCancelledRevisionsCount(); index++) {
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
