package io.gridshed.center.reconciliation;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.RebalanceShares;
import io.gridshed.core.dispatch.RegionShares;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.server.region.proto.RegionEventStatus;
import java.util.Map;
import java.util.TreeMap;

/** Moves share between the reachable regions of each running event as their capacity changes. */
final class ShareRebalancer {
    private final CenterReplica replica;
    private final RegionLinks links;

    ShareRebalancer(CenterReplica replica, RegionLinks links) {
        this.replica = replica;
        this.links = links;
    }

    void rebalanceEvents() {
        if (!replica.isLeader()) {
            return;
        }
        for (EventRecord event : replica.readState(state -> state.getEvents().listEvents())) {
            if (!event.getIsCancelled()
                    && replica.getEpochMillis() < event.getEndMillis()
                    && event.getSharesCount() > 1) {
                rebalanceEvent(event);
            }
        }
    }

    private void rebalanceEvent(EventRecord event) {
        Map<String, RegionEventStatus> statuses = links.callRegions(
                        event.getSharesMap().keySet(),
                        link -> link.fetchEventStatus(event.getEventId(), Integer.MAX_VALUE))
                .byRegion();
        Map<String, RegionShares.RegionLoad> loads = new TreeMap<>();
        event.getSharesMap().forEach((region, share) -> {
            RegionEventStatus status = statuses.getOrDefault(region, RegionEventStatus.getDefaultInstance());
            boolean isAdjustable = status.hasLastRound()
                    && status.getPhase() == EventPhase.EVENT_PHASE_RUNNING
                    && !EventTable.isUndelivered(share)
                    && !EventTable.isClosed(share);
            double capacityWatts = status.getLastRound().getMeasurement().getCapacityWatts();
            loads.put(region, new RegionShares.RegionLoad(share.getWatts(), capacityWatts, isAdjustable));
        });
        RegionShares.rebalanceShares(loads)
                .ifPresent(shares -> replica.appendEntry(CenterEntry.newBuilder()
                        .setRebalanceShares(RebalanceShares.newBuilder()
                                .setEventId(event.getEventId())
                                .setBaseRevision(event.getRevision())
                                .putAllShareWatts(shares))));
    }
}
