package io.gridshed.migration;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.migration.v4.proto.CenterLogV4;
import io.gridshed.migration.v4.proto.OpenAdrV4;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.SnapshotRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves the steps of each unfinished OpenADR event into its newest dispatch event, as an amend that the regions then receive. The
 * opt-outs of the events that it replaced move to it.
 */
final class OpenAdrEventStep implements MigrationStep<CenterStateV4, SnapshotRecord> {
    @Override
    public void convertState(CenterStateV4 released, List<SnapshotRecord> records) {
        Map<String, OpenAdrV4.EventLink> linksByEventId = new HashMap<>();
        long lastRequestMillis = 0;
        for (CenterLogV4.SnapshotRecord record : (Iterable<CenterLogV4.SnapshotRecord>)
                () -> released.captureSnapshot().iterator()) {
            OpenAdrV4.EventLink link = record.getOpenadrObject().getLink();
            link.getEventIdsList().forEach(eventId -> linksByEventId.put(eventId, link));
            lastRequestMillis =
                    record.hasAuditRecord() ? record.getAuditRecord().getTimeMillis() : lastRequestMillis;
        }
        long nowMillis = lastRequestMillis;
        records.replaceAll(record -> {
            OpenAdrV4.EventLink link = linksByEventId.get(
                    record.hasEvent()
                            ? record.getEvent().getEventId()
                            : record.getRestriction().getRestriction().getEventId());
            if (link == null) {
                return record;
            }
            SnapshotRecord.Builder converted = record.toBuilder();
            if (record.hasRestriction()) {
                converted
                        .getRestrictionBuilder()
                        .getRestrictionBuilder()
                        .setEventId(link.getEventIdsList().getLast());
            } else if (record.getEvent().getEventId().equals(link.getActiveEventId())
                    && !record.getEvent().getIsCancelled()) {
                addSteps(converted.getEventBuilder(), link, nowMillis);
            }
            return converted.build();
        });
    }

    private static void addSteps(EventRecord.Builder event, OpenAdrV4.EventLink link, long nowMillis) {
        // A region that has not received a replacement cannot move its predecessors' opt-outs and cancels to it.
        new TreeMap<>(event.getSharesMap()).forEach((region, share) -> {
            if (link.getEventIdsCount() > 1 && share.getDeliveredRevision() == 0) {
                event.putShares(
                        region,
                        share.toBuilder()
                                .setDeliveredRevision(share.getRevision())
                                .setIsCancelledLocally(true)
                                .build());
            }
        });
        long limitMillis = event.getStartMillis() + EventTable.MAX_DURATION_MILLIS;
        // The event has the target of the step that was last applied, or an operator's amend of it.
        long appliedMillis = Math.max(event.getStartMillis(), link.getOperatorAmendMillis());
        List<EventStep> steps = new ArrayList<>();
        for (OpenAdrV4.TargetStep step : link.getStepsList()) {
            if (appliedMillis < step.getEndMillis() && step.getStartMillis() < limitMillis) {
                boolean isAmended = link.getOperatorAmendMillis() != 0 && step.getStartMillis() <= appliedMillis;
                steps.add(EventSteps.createStep(
                        step.getStartMillis(),
                        Math.min(step.getEndMillis(), isAmended ? event.getEndMillis() : limitMillis),
                        isAmended ? event.getTargetWatts() : step.getWatts()));
            }
        }
        if (steps.size() < 2 || steps.getLast().getEndMillis() <= nowMillis) {
            return;
        }
        event.setRevision(event.getRevision() + 1)
                .setEndMillis(steps.getLast().getEndMillis())
                .setRevisedMillis(nowMillis);
        long previousWatts = event.getTargetWatts();
        EventSchedules.setSteps(event, EventSchedules.fillGaps(steps), /* hasBegun= */ true, nowMillis);
        new TreeMap<>(event.getSharesMap())
                .forEach((region, share) -> event.putShares(
                        region,
                        share.toBuilder()
                                .setWatts(
                                        Math.round((double) share.getWatts() / previousWatts * event.getTargetWatts()))
                                .setRevision(EventTable.isClosed(share) ? share.getRevision() : event.getRevision())
                                .build()));
    }
}
