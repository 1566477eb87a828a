package io.gridshed.center.reconciliation;

import com.google.common.collect.Lists;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CellTable;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventReconciliation;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventsFinished;
import io.gridshed.proto.center.MergeLocalAction;
import io.gridshed.proto.center.RecordRollback;
import io.gridshed.proto.center.Rollback;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cell.proto.ListLocalActionsResponse;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.node.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches one region's cell. Every node fetches its status, which also keeps the connections open. The leader gives a new
 * cell its epoch, detects a site that has started from old disks, compares the cell's events with the center's,
 * and merges the actions that operators took at the region's own API.
 */
final class CellSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(CellSupervisor.class);

    /** So many identifiers fit in one log entry. */
    private static final int MAX_MERGED_DEVICE_COUNT = 10_000;

    /** So many identifiers fit in one response besides the largest requests. */
    private static final int MAX_PAGE_DEVICE_COUNT = 100_000;

    /** Leaves room for the other fields of the entry. */
    private static final int MAX_WHOLE_RECORD_BYTES = ReplicatedLog.MAX_ENTRY_BYTES / 2;

    /** Bounds the size of one log entry. */
    private static final int MAX_FINISHED_EVENT_COUNT = 1000;

    private record KnownState(CellRecord cell, List<String> unfinishedEventIds) {}

    private final CenterReplica replica;
    private final CellLink link;
    private boolean wasReachable;

    CellSupervisor(CenterReplica replica, CellLink link) {
        this.replica = replica;
        this.link = link;
    }

    void inspectCell() {
        KnownState known = replica.readState(state -> new KnownState(
                state.getCells().getCell(link.getRegion()),
                state.getEvents().listUnfinishedEventIds(link.getRegion())));
        CellRecord cellBeforeCall = known.cell();
        RegionStatus status = fetchStatus();
        if (replica.isLeader()) {
            detectRollback(cellBeforeCall, status);
        }
        // A cell that was added or restored after the finalization gets the center's version before its epoch.
        if (replica.isLeader()
                && Math.max(status.getClusterVersion(), ClusterVersion.PREVIOUS) < replica.getClusterVersion()) {
            Futures.awaitResult(link.raiseClusterVersion(replica.getClusterVersion()));
        }
        if (replica.isLeader() && status.getEpoch() == 0 && !status.getCellId().isEmpty()) {
            assignEpoch(status.getCellId(), status.getIsRestored());
        }
        replica.signalChange();
        CellRecord cell = getCell();
        if (replica.isLeader() && status.getCellId().equals(cell.getCellId())) {
            if (status.getLastLocalActionSequence() > cell.getLocalActionSequence()) {
                mergeLocalActions(link.getCallTimeout());
            }
            correctEvents(status);
            if (cellBeforeCall.getCellId().equals(cell.getCellId())
                    && cell.getRollback() == Rollback.ROLLBACK_NONE
                    && !status.getIsRebuilding()) {
                recordFinishes(known.unfinishedEventIds(), status);
            }
        }
    }

    /** @param unfinishedIds the events that the cell had confirmed before the call that returned {@code status} */
    private void recordFinishes(List<String> unfinishedIds, RegionStatus status) {
        Set<String> listedIds = Set.copyOf(status.getUnfinishedEventIdsList());
        List<String> finishedIds = unfinishedIds.stream()
                .filter(eventId -> !listedIds.contains(eventId))
                .limit(MAX_FINISHED_EVENT_COUNT)
                .toList();
        if (!finishedIds.isEmpty()) {
            replica.appendEntry(CenterEntry.newBuilder()
                    .setEventsFinished(EventsFinished.newBuilder()
                            .setCell(identifyCell(status.getCellId()))
                            .setRegionTimeMillis(status.getRegionTimeMillis())
                            .addAllEventIds(finishedIds)));
        }
    }

    /** Delivers a confirmed state again if the cell reports another. */
    private void correctEvents(RegionStatus status) {
        List<EventSpec> corrections = replica.readState(state ->
                EventReconciliation.findCorrections(state, link.getRegion(), status.getRunningEventRevisionsMap()));
        if (corrections.isEmpty()) {
            return;
        }
        // A confirmation may be newer than the status, so only a second status proves the difference.
        Map<String, Integer> runningRevisions = link.fetchStatus().getRunningEventRevisionsMap();
        for (EventSpec spec : corrections) {
            int reportedRevision = status.getRunningEventRevisionsOrThrow(spec.getEventId());
            if (runningRevisions.getOrDefault(spec.getEventId(), 0) == reportedRevision) {
                LOG.warn(
                        "region={} runs event_id={} at revision={}; delivering revision={} is_cancelled={} again",
                        link.getRegion(),
                        spec.getEventId(),
                        reportedRevision,
                        spec.getRevision(),
                        spec.getIsCancelled());
                RejectedChangeException.checkAccepted(
                        link.getRegion(),
                        link.deliverEvent(spec, link.getCallTimeout()).getResult());
            }
        }
    }

    /**
     * Returns whether the cell that answered last is the registered one, and has its epoch. After a rollback of the
     * center, the cell would confirm new changes as repetitions of the lost ones, without applying them.
     */
    boolean canDeliverChanges(CenterState state) {
        CellRecord cell = state.getCells().getCell(link.getRegion());
        return cell.getRollback() != Rollback.ROLLBACK_CENTER
                && !replica.conflictsWithArchive()
                && link.getLastContact()
                        .map(CellLink.Contact::status)
                        .filter(status -> status.getEpoch() > 0
                                && status.getCellId().equals(cell.getCellId())
                                && !isCellAhead(status, state))
                        .isPresent();
    }

    /** Returns once every action that the region committed before this call is in the center's log. */
    void mergeLocalActions(Duration callTimeout) {
        while (true) {
            CellRecord cell = getCell();
            ListLocalActionsResponse page = link.fetchLocalActions(
                    cell.getLocalActionSequence(), cell.getStagedDeviceIdsCount(), MAX_PAGE_DEVICE_COUNT, callTimeout);
            if (page.getRecordsCount() == 0 || !page.getCellId().equals(cell.getCellId())) {
                return;
            }
            for (int position = 0; position < page.getRecordsCount(); position++) {
                mergeRecord(
                        cell.getCellId(),
                        page.getRecords(position),
                        position == 0 ? page.getDeviceOffset() : 0,
                        position == page.getRecordsCount() - 1 && page.getHasMoreDevices());
            }
        }
    }

    /** Stages the devices of a large record in entries of their own, because its request may fill the last one. */
    private void mergeRecord(String cellId, LocalAuditRecord record, int deviceOffset, boolean hasMoreDevices) {
        if (!hasMoreDevices && record.getSerializedSize() <= MAX_WHOLE_RECORD_BYTES) {
            appendPart(cellId, record, deviceOffset, /* hasMoreDevices= */ false);
            return;
        }
        int offset = deviceOffset;
        for (List<String> deviceIds : Lists.partition(record.getDeviceIdsList(), MAX_MERGED_DEVICE_COUNT)) {
            LocalAuditRecord part = LocalAuditRecord.newBuilder()
                    .setSequence(record.getSequence())
                    .addAllDeviceIds(deviceIds)
                    .build();
            appendPart(cellId, part, offset, /* hasMoreDevices= */ true);
            offset += deviceIds.size();
        }
        if (!hasMoreDevices) {
            appendPart(cellId, record.toBuilder().clearDeviceIds().build(), offset, /* hasMoreDevices= */ false);
        }
    }

    private void appendPart(String cellId, LocalAuditRecord part, int deviceOffset, boolean hasMoreDevices) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setMergeLocalAction(MergeLocalAction.newBuilder()
                        .setCell(identifyCell(cellId))
                        .setRecord(part)
                        .setDeviceOffset(deviceOffset)
                        .setHasMoreDevices(hasMoreDevices)));
    }

    /** @param cell read before the call that returned {@code status}, whose barrier covers all that it names */
    private void detectRollback(CellRecord cell, RegionStatus status) {
        if (!status.getCellId().equals(cell.getCellId()) || cell.getRollback() != Rollback.ROLLBACK_NONE) {
            return;
        }
        Function<CenterState, Boolean> isAhead = state -> isCellAhead(status, state);
        if (status.getConflictsWithArchive()
                || status.getAppliedIndex() < cell.getConfirmedLogIndex()
                || status.getLastLocalActionSequence() < cell.getLocalActionSequence()) {
            recordRollback(cell, status, Rollback.ROLLBACK_CELL);
        } else if (replica.readState(isAhead) && replica.readCurrentState(isAhead)) {
            recordRollback(cell, status, Rollback.ROLLBACK_CENTER);
        }
    }

    private static boolean isCellAhead(RegionStatus status, CenterState state) {
        return status.getLastCenterSequence() > state.getOutbox().getLastSequence();
    }

    private void recordRollback(CellRecord cell, RegionStatus status, Rollback rollback) {
        LOG.error(
                "A site has lost committed entries: rollback={} region={} applied_index={} confirmed_log_index={}"
                        + " last_center_sequence={}",
                rollback,
                link.getRegion(),
                status.getAppliedIndex(),
                cell.getConfirmedLogIndex(),
                status.getLastCenterSequence());
        replica.appendEntry(CenterEntry.newBuilder()
                .setRecordRollback(RecordRollback.newBuilder()
                        .setCell(identifyCell(cell.getCellId()))
                        .setRollback(rollback)));
    }

    private RegionStatus fetchStatus() {
        try {
            return link.fetchStatus();
        } finally {
            if (wasReachable == link.isCutOff()) {
                wasReachable = !wasReachable;
                LOG.info("region={} is {}", link.getRegion(), wasReachable ? "reachable" : "cut off or has no quorum");
            }
        }
    }

    /** Does nothing for a cell that replaces another, until an operator has requested the rebuild. */
    private void assignEpoch(String cellId, boolean isRestored) {
        if (getCell().getCellId().isEmpty() && !isRestored) {
            replica.appendEntry(CenterEntry.newBuilder().setRegisterCell(identifyCell(cellId)));
        }
        CellRecord cell = getCell();
        if (cell.getCellId().equals(cellId)) {
            replica.awaitArchived(ArchiveScope.GATED_ENTRIES);
            ControlResult result = Futures.awaitResult(link.applyChange(CellTable.createEpochChange(cell)));
            RejectedChangeException.checkAccepted(link.getRegion(), result);
            LOG.info("region={} has epoch={} (cell_id={})", link.getRegion(), cell.getInitialEpoch(), cellId);
            link.fetchStatus();
        }
    }

    private CellRecord getCell() {
        return replica.readState(state -> state.getCells().getCell(link.getRegion()));
    }

    private CellIdentity identifyCell(String cellId) {
        return CellIdentity.newBuilder()
                .setRegion(link.getRegion())
                .setCellId(cellId)
                .build();
    }
}
