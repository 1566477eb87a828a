package io.gridshed.center.reconciliation;

import com.google.common.collect.Maps;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.RampShares;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Moves the fleet's ramp limit to a region that has been added or has grown, although earlier events hold all of it. One pass lowers
 * the other shares, and a later one raises that region's, once the others have confirmed.
 */
public record RampShareRebalancer(Supplier<ClusterConfig> getConfig, CenterReplica replica) {
    /** A revision that arrives after the end is refused. */
    private static final long END_MARGIN_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Returns each region's share in watts per minute, by its present devices. */
    public Map<String, Long> proposeShares(CenterSettings settings) {
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        return RampShares.splitLimit(
                RegionViews.toWatts(settings.maxRampMwPerMinute()),
                Maps.toMap(getConfig.get().getCellNames(), cell -> (double) directory.countDevices(cell)));
    }

    /** Returns the events that accept a revision, or none unless this node is the leader. */
    static List<EventRecord> listRevisableEvents(CenterReplica replica) {
        if (!replica.isLeader()) {
            return List.of();
        }
        return replica.readState(state -> state.getEvents().listUnsealedEvents()).stream()
                .filter(event ->
                        !event.getIsCancelled() && replica.getEpochMillis() + END_MARGIN_MILLIS < event.getEndMillis())
                .toList();
    }

    void rebalanceShares() {
        List<EventRecord> events = listRevisableEvents(replica);
        if (events.isEmpty()) {
            return;
        }
        Map<String, Long> proposed =
                proposeShares(getConfig.get().getSettings("center", CenterSettings.class, CenterSettings.DEFAULT));
        RebalanceShares request = RebalanceShares.newBuilder()
                .addAllRampEventIds(events.stream().map(EventRecord::getEventId).toList())
                .putAllRampShareWattsPerMinute(proposed)
                .build();
        if (events.stream().anyMatch(event -> RampShares.isOutdated(event, proposed))
                && replica.readState(
                        state -> !state.getEvents().planRampShares(request).isEmpty())) {
            replica.appendEntry(CenterEntry.newBuilder().setRebalanceShares(request));
        }
    }
}
