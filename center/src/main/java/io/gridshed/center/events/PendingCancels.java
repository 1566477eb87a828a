package io.gridshed.center.events;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.server.cell.proto.RegionStatus;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells an operator what the regions that have not confirmed a cancel are doing. */
record PendingCancels(Supplier<ClusterConfig> getConfig, CenterReplica replica, CellLinks links) {
    /** Asks each pending region that is not known to be cut off whether it still runs a cancelled event. */
    OperationResponse explainResponse(OperationResponse response) {
        CellMap cellMap = replica.getCellMap();
        List<String> pendingCells = response.listPendingCells(cellMap);
        List<String> connected = pendingCells.stream()
                .filter(region -> !links.getLink(region).isCutOff())
                .toList();
        Set<String> stopped = new TreeSet<>(Maps.filterValues(
                        links.callRegions(connected, CellLink::queryStatus).byRegion(),
                        status -> !runsCancelledEvent(status))
                .keySet());
        List<String> running = pendingCells.stream()
                .filter(region -> !stopped.contains(region))
                .toList();
        OperationResponse explained = stopped.isEmpty()
                ? response
                : response.withAddedDetail(
                        "%s run no cancelled event, but have yet to confirm that no earlier command can be sent, as while a connector's process is silent."
                                .formatted(cellMap.describeCells(stopped)));
        return running.isEmpty()
                ? explained
                : explained.withAddedDetail(
                        "Until the cancel arrives, each of %s follows the whole schedule, also after a gap. To stop it now, send the cancel to its own API: %s."
                                .formatted(
                                        cellMap.describeCells(running),
                                        running.stream().map(this::describeApi).collect(Collectors.joining("; "))));
    }

    private boolean runsCancelledEvent(RegionStatus status) {
        return replica.readState(state -> status.getRunningEventRevisionsMap().keySet().stream()
                .flatMap(eventId -> state.getEvents().findEvent(eventId).stream())
                .anyMatch(EventRecord::getIsCancelled));
    }

    private String describeApi(String region) {
        return "--site %s, or %s"
                .formatted(region, Lists.transform(getConfig.get().getSiteNodes(region), NodeConfig::getOperatorUri));
    }
}
