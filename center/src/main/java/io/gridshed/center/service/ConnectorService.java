package io.gridshed.center.service;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.RegionLink;
import io.gridshed.center.reconciliation.RegionLinks;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.ConnectorStatus;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.ExpiryEnforcer;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.region.proto.ConnectedProcesses;
import io.gridshed.server.region.proto.ConnectedProcessesRequest;
import io.gridshed.server.region.proto.RegionConnectorServiceGrpc;
import io.gridshed.server.region.proto.UnreleasedEquipment;
import io.gridshed.server.region.proto.UnreleasedEquipmentRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the state of the connectors, and of their equipment, from the regions. */
public record ConnectorService(NodeContext context, CenterReplica replica, RegionLinks links) {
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

    /** Returns {@code response} with each region pending in which the equipment of {@code restriction} may still hold or apply a curtailment. */
    OperationResponse checkEquipmentReleases(OperationResponse response, Restriction restriction) {
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(restriction.getDeviceIdsList()),
                directory.findHomeDevices(restriction.getHomeIdsList()));
        if (devices.stream()
                .allMatch(index -> directory.getRecord(index).getExpiryEnforcer() == ExpiryEnforcer.DEVICE.ordinal())) {
            return response;
        }
        return response.withUnreleasedEquipment(
                findUnreleasedRegions(response.effectiveRegions(), requireNonNull(response.exemptionId())));
    }

    /**
     * Returns those of {@code regions} that have unreleased equipment, or do not answer.
     *
     * @param restrictionId empty for every restriction
     */
    List<String> findUnreleasedRegions(List<String> regions, String restrictionId) {
        var request = UnreleasedEquipmentRequest.newBuilder()
                .setRestrictionId(restrictionId)
                .build();
        if (restrictionId.isEmpty()
                && listConnectors().stream()
                        .allMatch(connector -> connector.getExpiryEnforcer() == ExpiryEnforcer.DEVICE)) {
            return List.of();
        }
        Map<String, UnreleasedEquipment> answers = callRegions(regions, stub -> stub.findUnreleasedEquipment(request));
        return regions.stream()
                .filter(region ->
                        !answers.containsKey(region) || answers.get(region).getDeviceCount() > 0)
                .toList();
    }

    private Page<ConnectorStatus> listProcesses(PageRequest page) {
        List<ConnectorConfig> connectors = listConnectors();
        Map<String, ConnectedProcesses> answers = callRegions(
                links.listLinks().stream()
                        .map(RegionLink::getRegion)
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

    private <R> Map<String, R> callRegions(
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
