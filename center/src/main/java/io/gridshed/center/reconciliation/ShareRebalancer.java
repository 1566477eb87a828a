package io.gridshed.center.reconciliation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import io.gridshed.center.events.ApprovalSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CellShares;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.node.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Moves share between the reachable regions of each running event as their capacity changes. */
final class ShareRebalancer {
    /** This many events are reviewed in one round trip. It is well below the reads that a region's node queues. */
    private static final int CONCURRENT_EVENT_COUNT = 32;

    private final Supplier<ClusterConfig> getConfig;
    private final CenterReplica replica;
    private final CellLinks links;

    ShareRebalancer(Supplier<ClusterConfig> getConfig, CenterReplica replica, CellLinks links) {
        this.getConfig = getConfig;
        this.replica = replica;
        this.links = links;
    }

    void rebalanceEvents() {
        if (!replica.isLeader()) {
            return;
        }
        List<EventRecord> events = replica.readState(state -> state.getEvents().listUnsealedEvents()).stream()
                .filter(event -> !event.getIsCancelled()
                        && replica.getEpochMillis() < event.getEndMillis()
                        && event.getSharesCount() > 1)
                .sorted(Comparator.comparingInt(EventRecord::getPriority).reversed())
                .toList();
        Lists.partition(events, CONCURRENT_EVENT_COUNT).forEach(this::rebalanceConcurrently);
    }

    private void rebalanceConcurrently(List<EventRecord> events) {
        Table<String, String, CompletableFuture<RegionEventStatus>> calls = HashBasedTable.create();
        for (EventRecord event : events) {
            for (String region : event.getSharesMap().keySet()) {
                var _ = calls.put(
                        event.getEventId(),
                        region,
                        links.getLink(region).fetchEventStatus(event.getEventId(), Integer.MAX_VALUE));
            }
        }
        List<CompletableFuture<?>> appends = new ArrayList<>();
        for (EventRecord event : events) {
            Map<String, RegionEventStatus> statuses = links.callRegions(
                            event.getSharesMap().keySet(),
                            link -> requireNonNull(calls.get(event.getEventId(), link.getRegion())))
                    .byRegion();
            planShares(event, statuses)
                    .ifPresent(shares -> appends.add(
                            replica.appendEntryAsync(CenterEntry.newBuilder().setRebalanceShares(shares))));
        }
        appends.forEach(Futures::awaitResult);
    }

    private Optional<RebalanceShares> planShares(EventRecord event, Map<String, RegionEventStatus> statuses) {
        Map<String, CellShares.RegionLoad> loads = new TreeMap<>();
        event.getSharesMap().forEach((region, share) -> {
            RegionEventStatus status = statuses.getOrDefault(region, RegionEventStatus.getDefaultInstance());
            boolean isAdjustable = status.hasPlan()
                    && status.getPhase() == EventPhase.EVENT_PHASE_RUNNING
                    && !EventTable.isUndelivered(share)
                    && !EventTable.isClosed(share)
                    && !share.getIsOutOfScope();
            RoundMeasurement measurement = status.getLastRound().getMeasurement();
            loads.put(
                    region,
                    CellShares.RegionLoad.fromRound(
                            share.getWatts(), status.getSpec(), measurement, status.getPlan(), isAdjustable));
        });
        RebalanceShares.Builder request =
                RebalanceShares.newBuilder().setEventId(event.getEventId()).setBaseRevision(event.getRevision());
        ApprovalSettings.readSettings(getConfig.get()).findThresholdWatts().ifPresent(request::setThresholdWatts);
        return CellShares.rebalanceShares(loads)
                .map(shares -> request.putAllShareWatts(shares).build());
    }
}
