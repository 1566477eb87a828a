package io.gridshed.cell;

import com.google.common.io.Closer;
import io.gridshed.cell.control.BurstReporter;
import io.gridshed.cell.control.CellConnectorService;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.control.CellRevocations;
import io.gridshed.cell.control.ConnectorFence;
import io.gridshed.cell.control.ConnectorRestartRoute;
import io.gridshed.cell.control.EquipmentReleases;
import io.gridshed.cell.dispatch.RoundScheduler;
import io.gridshed.cell.observation.CellQueryExecutor;
import io.gridshed.cell.observation.ReachMonitor;
import io.gridshed.cell.readings.CellReadings;
import io.gridshed.cell.readings.ReadingsArchiveRules;
import io.gridshed.cell.readings.UploadRelay;
import io.gridshed.cell.region.RegionApi;
import io.gridshed.cell.results.CellResults;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestStreams;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.RunningNode;
import io.gridshed.server.http.Route;
import io.gridshed.server.log.TopologyFollower;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeMetrics;
import io.gridshed.server.upgrade.NodeVersionService;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One node of a region's cell. It starts the subsystems and connects them. */
public final class CellNode {

    private CellNode() {}

    public static RunningNode startNode(NodeContext context) throws IOException {
        return startNode(context, StartupListener.startListening(context.config(), context.node()));
    }

    /** @param listener holds the node's UDP ports, which are closed if the start fails */
    public static RunningNode startNode(NodeContext context, StartupListener listener) throws IOException {
        try (listener) {
            return RunningNode.startNode(
                    context, (_, closer) -> startSubsystems(context, new SystemAdapters(listener), closer));
        }
    }

    /** Starts all but the HTTPS server, and registers each subsystem with {@code closer}. */
    public static RunningNode.OperatorApi startSubsystems(NodeContext context, CellAdapters adapters, Closer closer)
            throws IOException {

        var state = new CellStateMachine();
        state.addListener(new BurstReporter(context.runtime().getCommandBursts()));
        DigestExchange digests = DigestExchange.createExchange(context, state.getRegistry());
        var queries = new CellQueryExecutor(context, state, digests, RoundScheduler.readSettings(context));
        var observations = new CellObservations(state, digests.getObservations(), queries);
        CellControl control = CellControl.startControl(context, state, observations);
        closer.register(control::close);
        control.getLog().addLeaderHealthCheck("observations", queries::hasSynchronizedMajority);
        DigestStreams digestStreams = DigestStreams.startStreams(context, digests, control.getLog()::readBarrier);
        closer.register(digestStreams::close);
        List<BindableService> services =
                new ArrayList<>(List.of(digestStreams, queries.createService(control.getLog()::readBarrier)));
        Map<String, ReplicatedLog> logs = new HashMap<>(Map.of(LogKind.CONTROL.getLogName(), control.getLog()));
        List<Route> routes = new ArrayList<>(CellResults.createRoutes(context));
        ReadingSink readingSink;
        RegisterStore registers;
        if (context.node().isVoter()) {

            ResultStore resultStore = ResultStore.openStore(context);
            closer.register(resultStore::close);

            CellReadings readings = CellReadings.startReadings(
                    context,
                    control,
                    observations,
                    resultStore,
                    resultStore,
                    adapters.openReadingsStorage(context, control.getLog())
                            .withArchive(context, ReadingsArchiveRules.createRules(control.getLog())));
            closer.register(readings::close);
            control.addDependentLog(readings.getLog());
            // Only this log's leader computes the results that the center requests.
            readings.getLog()
                    .addLeaderHealthCheck(
                            "center",
                            () -> context.config().getVoters(ClusterConfig.CENTER).stream()
                                    .anyMatch(voter -> context.channels().isConnected(voter.id())));
            CellResults results = CellResults.startResults(
                    context,
                    control,
                    readings.getSource(),
                    readings.getPremisesSource(),
                    readings.getLog(),
                    resultStore);
            closer.register(results::close);
            closer.register(ReachMonitor.startMonitor(context, control, observations)::close);
            services.addAll(readings.createServices());
            services.add(results.getService());
            logs.put(LogKind.READINGS.getLogName(), readings.getLog());

            readingSink = readings.getSink();
            registers = readings.createRegisterStore();
        } else {
            var relay = new UploadRelay(context, control);
            closer.register(relay::close);
            readingSink = relay.getSink();
            registers = relay.createRegisterStore();
        }

        services.addAll(control.createServices(adapters.startRounds(context, control, observations, closer)));
        ConnectorHub connectorHub = adapters.startGateway(
                context,
                control,
                digests,
                readingSink,
                registers.ignoreImpossibleBoundaries(context.config().readingIntervalS(), readingSink::getMaxEndMillis),
                closer);
        control.setSendFence(new ConnectorFence(context, state, connectorHub)::startFence);
        services.add(new CellConnectorService(
                connectorHub,
                new EquipmentReleases(
                        state, observations, control, EquipmentReleases.createConnectorKindLookup(context))));
        services.add(new NodeVersionService(connectorHub::listProcessVersions));
        NodeMetrics.registerClusterVersion(context, LogKind.CONTROL, state::getClusterVersion);
        var regionApi = new RegionApi(context, control.createChanges(), control.createRoutes());
        services.add(regionApi.createService());
        adapters.startRpcServer(context, connectorHub, services, closer);

        routes.addAll(regionApi.createRoutes());
        routes.add(ConnectorRestartRoute.createRoute(connectorHub, control.getAuditRecorder()));
        closer.register(
                TopologyFollower.startFollower(context, () -> state.getHeader().getTopology(), logs)::close);
        return new RunningNode.OperatorApi(
                routes, logs, control.getAuditRecorder(), new CellRevocations(state, context.channels()), digests);
    }
}
