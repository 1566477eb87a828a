package io.gridshed.center.topology;

import com.google.common.collect.ImmutableMap;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.ClusterHealth.CellState;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.ScheduledEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Refusal;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.CellSums;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.settlement.results.RegionalManifest;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reports the health of the regions, and rebuilds a region's cell. */
public final class RegionService {
    /** So many fit in one log entry. A cell that has an event's earlier versions can lack only the ones published last. */
    private static final int MAX_LISTED_RESULT_COUNT = 15_000;

    private final NodeContext context;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final CellLinks links;
    private final RequestRunner runner;

    public RegionService(NodeContext context, CenterSettings settings, CenterReplica replica, CellLinks links) {
        this.context = context;
        this.settings = settings;
        this.replica = replica;
        this.links = links;
        runner = new RequestRunner(replica);
    }

    public CellMap getCellMap() {
        return replica.getCellMap();
    }

    /** Answers from this node's own state, so that it works without a quorum and never waits for a region. */
    public ClusterHealth getHealth() {
        CellMap cellMap = context.config().getCellMap();
        return new ClusterHealth(
                context.node().id(),
                replica.getLogStatus().leaderId(),
                cellMap.listRegions().stream()
                        .map(region -> CellSums.sumHealth(cellMap.listCells(region).stream()
                                .map(this::getCellHealth)
                                .toList()))
                        .toList());
    }

    /** Returns the devices that the center has placed in {@code cell}, delivered or not. */
    public int countPlacedDevices(String cell) {
        return replica.readState(CenterState::getDirectory).countDevices(cell);
    }

    public ClusterHealth.Region getCellHealth(String cell) {
        ClusterConfig config = context.config();
        RegionConfig parent = config.getRegionOfCell(cell);
        String visibleName = config.getCellMap().findVisibleName(cell);
        CellLink link = links.getLink(cell);
        Optional<CellLink.Contact> contact = link.getLastContact();
        Optional<RegionStatus> status = contact.map(CellLink.Contact::status);
        return replica.readState(state -> {
            CellState regionState = status.filter(_ -> !link.isCutOff())
                    .map(present -> replica.conflictsWithArchive()
                            ? CellState.CENTER_ROLLED_BACK
                            : classifyCell(present, state.getCells().getCell(cell)))
                    .orElse(CellState.UNREACHABLE);
            return new ClusterHealth.Region(
                    parent.name(),
                    parent.timeZone(),
                    regionState,
                    explainState(regionState, state.getDirectory().countDevices(cell)),
                    contact.map(present -> Instant.ofEpochMilli(present.timeMillis()))
                            .orElse(null),
                    status.map(RegionStatus::getEpoch).orElse(null),
                    status.map(RegionStatus::getDeviceCount).orElse(null),
                    status.map(RegionStatus::getOnlineCount).orElse(null),
                    status.map(RegionStatus::getExemptCount).orElse(null),
                    status.map(RegionStatus::getOptedOutCount).orElse(null),
                    state.getOutbox().countChanges(List.of(cell), Long.MAX_VALUE),
                    state.getEvents().listUndeliveredEventIds(cell),
                    visibleName,
                    List.of());
        });
    }

    /**
     * Gives the region's new cell, empty or restored, a new epoch and the center's copy of its registry. The caller
     * asserts that every node of the previous cell is retired.
     *
     * @param areExemptionsReconciled the caller's statement that the center has every exemption that the archive may lack
     * @param scheduledEvents what becomes of the unfinished events, whose cancels the archive may lack too
     * @param listedResults for each event, the region's newest result version at the center
     */
    public OperationResponse rebuildCell(
            Caller caller,
            String region,
            boolean areExemptionsReconciled,
            @Nullable ScheduledEvents scheduledEvents,
            List<RegionalManifest> listedResults) {
        CellLink link = links.getLink(replica.getCellMap().requireCell(region));
        Decision decision = runner.commitRequest(caller, "rebuild_cell", region, operation -> {
            RegionStatus status = link.fetchStatus();
            boolean lacksLaterChanges = status.getIsRestored()
                    || replica.readState(
                            state -> state.getCells().getCell(region).getWasLostWithCenter());
            boolean needsConfirmation = status.getEpoch() == 0 && lacksLaterChanges;
            List<String> unconfirmedIds =
                    needsConfirmation && scheduledEvents == null ? listResumingEvents(link, status) : List.of();
            if (needsConfirmation && !areExemptionsReconciled) {
                operation.setRefusal(
                        RequestRunner.createRefusal(
                                Refusal.Reason.REASON_CONFLICT,
                                "region=" + region
                                        + " may have lost its last exemptions. Add each one that 'gridshed exemption list' lacks, then pass --exemptions-reconciled"));
            } else if (!unconfirmedIds.isEmpty()) {
                operation.setRefusal(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFLICT,
                        "region=%s may have lost its last cancels, and would run event_ids=%s. Cancel each one that was cancelled, then pass --scheduled-events keep. Or pass --scheduled-events cancel."
                                .formatted(region, unconfirmedIds)));
            } else if (status.getEpoch() == 0) {
                CellIdentity.Builder cell = operation
                        .getRebuildCellBuilder()
                        .setRegion(region)
                        .setCellId(status.getCellId())
                        .setCancelsEvents(scheduledEvents == ScheduledEvents.CANCEL);
                long mergedSequence = replica.readState(
                        state -> state.getCells().getCell(region).getLocalActionSequence());
                if (status.getLastLocalActionSequence() > mergedSequence) {
                    cell.addAllUnmergedCancels(link.fetchLocalCancels(mergedSequence));
                }
                cell.putAllListedResultVersions(selectListedVersions(listedResults));
            } else {
                operation.setRefusal(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFLICT,
                        "Only an empty or restored cell can be rebuilt, but the cell of region=%s has epoch=%d"
                                .formatted(region, status.getEpoch())));
            }
        });
        return markUnreadySiblings(region, runner.awaitDelivery(decision, settings.exemptionTimeout()));
    }

    /** A rebuild concerns one cell, so {@code response} names its region as effective only if the region's other cells are ready. */
    private OperationResponse markUnreadySiblings(String rebuiltCell, OperationResponse response) {
        CellMap cellMap = replica.getCellMap();
        String region = cellMap.getRegion(rebuiltCell);
        List<String> unreadyCells = cellMap.listCells(region).stream()
                .filter(cell -> !cell.equals(rebuiltCell) && getCellHealth(cell).state() != CellState.READY)
                .toList();
        if (unreadyCells.isEmpty()) {
            return response;
        }
        return response.withoutEffectiveRegions()
                .withAddedDetail(
                        "This rebuild concerns only cell=%s. cells=%s of region=%s are not ready; see 'gridshed region status'."
                                .formatted(rebuiltCell, unreadyCells, region));
    }

    static Map<String, Integer> selectListedVersions(List<RegionalManifest> listedResults) {
        return listedResults.stream()
                .sorted(Comparator.comparing(RegionalManifest::publishedAt).reversed())
                .limit(MAX_LISTED_RESULT_COUNT)
                .collect(ImmutableMap.toImmutableMap(RegionalManifest::eventId, RegionalManifest::version));
    }

    /** Returns the unfinished events that the cell has open or lacks. Its restore has cancelled the others. */
    private List<String> listResumingEvents(CellLink link, RegionStatus status) {
        long nowMillis = replica.getEarliestEpochMillis();
        return replica.readCurrentState(state -> state.getEvents().listUnsealedEvents()).stream()
                .filter(event -> !event.getIsCancelled()
                        && nowMillis < event.getEndMillis()
                        && event.containsShares(link.getRegion())
                        && !EventTable.isClosed(event.getSharesOrThrow(link.getRegion())))
                .map(EventRecord::getEventId)
                .filter(eventId -> status.containsRunningEventRevisions(eventId)
                        || link.fetchEventStatus(eventId, Integer.MAX_VALUE)
                                .handle((_, failure) -> failure != null)
                                .join())
                .toList();
    }

    private static CellState classifyCell(RegionStatus status, CellRecord cell) {
        boolean isFirstCell = cell.getCellId().isEmpty() && status.getEpoch() == 0 && !status.getIsRestored();
        if (!isFirstCell && !status.getCellId().equals(cell.getCellId())) {
            return CellState.NEEDS_REBUILD;
        }
        return switch (cell.getRollback()) {
            case ROLLBACK_CELL -> CellState.CELL_ROLLED_BACK;
            case ROLLBACK_CENTER -> CellState.CENTER_ROLLED_BACK;
            case ROLLBACK_NONE, UNRECOGNIZED -> RegionViews.classifyCell(status);
        };
    }

    private static @Nullable String explainState(CellState state, int deviceCount) {
        return switch (state) {
            case READY ->
                deviceCount <= CellMap.MAX_CELL_DEVICE_COUNT
                        ? null
                        : "The cell has %d devices, and is sized for %d. Add a cell with 'gridshed region add-cell'."
                                .formatted(deviceCount, CellMap.MAX_CELL_DEVICE_COUNT);
            case UNREACHABLE ->
                "The region is cut off or has no quorum. New events leave it out, and changes stay pending.";
            case STARTING -> "The cell is waiting for its epoch.";
            case NEEDS_REBUILD ->
                "The cell is not the registered one. Retire every old node, then run 'gridshed region rebuild'.";
            case REBUILDING ->
                "The cell is receiving its devices and exemptions, and dispatches nothing until it has all.";
            case CELL_ROLLED_BACK ->
                "The cell has lost confirmed changes, as after a start from old disks. Restore it from the archive.";
            case CENTER_ROLLED_BACK ->
                "The center has lost delivered changes, as after a start from old disks. It confirms no request."
                        + " Cancel and exempt at the region's own API, and restore the center from the archive.";
        };
    }
}
