package io.gridshed.center.topology;

import com.google.common.base.Strings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.ConnectorStatus;
import io.gridshed.server.cell.proto.ConnectedProcesses;
import io.gridshed.server.cell.proto.ConnectedProcessesRequest;
import io.gridshed.server.cell.proto.RegionConnectorServiceGrpc;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the state of the connectors from the regions. */
public record ConnectorService(NodeContext context, CenterReplica replica, CellLinks links) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    private List<ConnectorConfig> listConnectors() {
        return context.config().connectors();
    }

    public Route createRoute() {
        return Route.defineRoute(
                        "GET", ConnectorStatus.PATH, Permission.READ_MONITORING, "List the connectors' processes")
                .respondWithPage(ConnectorStatus.class, request -> listProcesses(request.getPageRequest()));
    }

    private Page<ConnectorStatus> listProcesses(PageRequest page) {
        List<ConnectorConfig> connectors = listConnectors();
        Map<String, ConnectedProcesses> answers = callRegions(
                links.listLinks().stream()
                        .map(CellLink::getRegion)
                        .filter(region -> connectors.stream()
                                .anyMatch(connector ->
                                        !connector.listProcesses(region).isEmpty()))
                        .toList(),
                stub -> stub.listConnectedProcesses(ConnectedProcessesRequest.getDefaultInstance()));
        Stream<ConnectorStatus> statuses = connectors.stream()
                .flatMap(connector -> connector.processes().stream()
                        .map(process -> describeProcess(connector, process, answers.get(process.region()))))
                .filter(status -> status.processId().compareTo(Strings.nullToEmpty(page.cursor())) > 0)
                .sorted(Comparator.comparing(ConnectorStatus::processId));
        return Page.collectPage(statuses, page.limit(), ConnectorStatus::processId, status -> status);
    }

    private static ConnectorStatus describeProcess(
            ConnectorConfig connector, ConnectorProcessConfig process, @Nullable ConnectedProcesses answer) {
        Integer deviceCount = answer == null
                ? null
                : answer.getAttachedDeviceCountByProcessIdMap().get(process.id());
        ConnectorStatus.State state =
                deviceCount == null ? ConnectorStatus.State.DISCONNECTED : ConnectorStatus.State.CONNECTED;
        return new ConnectorStatus(
                process.id(),
                connector.name(),
                connector.kind(),
                connector.getExpiryEnforcer(),
                process.region(),
                process.formatAddress(),
                answer == null ? ConnectorStatus.State.UNKNOWN : state,
                deviceCount);
    }

    public <R> Map<String, R> callRegions(
            List<String> regions, Function<RegionConnectorServiceGrpc.RegionConnectorServiceBlockingStub, R> call) {
        return links.callRegions(
                        regions,
                        link -> context.channels()
                                .getSiteClient(link.getRegion())
                                .callSiteAsync(
                                        CALL_TIMEOUT,
                                        HEDGE_DELAY,
                                        channel -> call.apply(RegionConnectorServiceGrpc.newBlockingStub(channel))))
                .byRegion();
    }
}
