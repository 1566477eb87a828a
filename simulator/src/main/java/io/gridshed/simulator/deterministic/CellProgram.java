package io.gridshed.simulator.deterministic;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.gridshed.cell.CellAdapters;
import io.gridshed.cell.CellNode;
import io.gridshed.cell.control.CapacityQuoter;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.readings.ReadingsStorage;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.log.SimulatedLog;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cell node, whose sockets and segment store are simulated. */
final class CellProgram extends NodeProgram implements CellAdapters {
    private static final double PLANNER_PAUSE_PROBABILITY = 0.15;

    private final SimulationContext context;

    private final HomeNetwork homeNetwork;
    private final List<Route> routes;
    private @Nullable ControlPlane control;
    private @Nullable GatewayDependencies dependencies;
    private @Nullable GatewayDriver gateway;
    private @Nullable CellObservations observations;

    CellProgram(
            SimulationContext context,
            SimulatedProcess process,
            LogGroup controlGroup,
            LogGroup readingsGroup,
            SimulatedCluster cluster,
            HomeNetwork homeNetwork)
            throws IOException {
        super(process, cluster, Map.of(LogKind.CONTROL, controlGroup, LogKind.READINGS, readingsGroup));
        this.context = context;

        this.homeNetwork = homeNetwork;
        routes = CellNode.startSubsystems(cluster.createNodeContext(this), this, cluster.createCloser())
                .routes();
    }

    ControlPlane getControl() {
        return requireNonNull(control);
    }

    DigestExchange getDigests() {
        return requireNonNull(dependencies).digests();
    }

    CellObservations getObservations() {
        return requireNonNull(observations);
    }

    CellStateMachine getState() {
        return (CellStateMachine) getControl().getState();
    }

    ReadingsStateMachine getReadings() {
        return (ReadingsStateMachine) getLog(LogKind.READINGS).getStateMachine();
    }

    GatewayDriver getGateway() {
        return requireNonNull(gateway);
    }

    @Override
    List<Route> getRoutes() {
        return routes;
    }

    @Override
    SimulatedLog getMainLog() {
        return getLog(LogKind.CONTROL);
    }

    @Override
    public ReadingsStorage openReadingsStorage(NodeContext node, ReplicatedLog controlLog) {
        return new ReadingsStorage(
                new MemoryReadingStore(context.observer(), context.model().readings),
                stateMachine -> node.startLog(LogKind.READINGS, stateMachine));
    }

    /** Each round is appended after a delay, in which it can become stale. */
    @Override
    public CapacityQuoter startRounds(
            NodeContext node, CellControl control, CellObservations observations, Closer closer) {
        this.observations = observations;
        getMainLog()
                .setProposalDelay(entry -> parseMessage(ControlEntry.parser(), entry, "The proposed entry")
                                .hasRound()
                        ? drawRoundDelayMicros()
                        : 0);
        if (!context.parameters().hasRandomRounds()) {
            return CellAdapters.super.startRounds(node, control, observations, closer);
        }
        var rounds = new RandomRounds(context.parameters(), process, control);
        process.repeatTask(rounds::startDueRound);
        return rounds;
    }

    /** P3 judges only a round that commits more than the server skew after a response, which takes a paused leader. */
    private long drawRoundDelayMicros() {
        return context.hasFaults() && context.random().drawBoolean(PLANNER_PAUSE_PROBABILITY)
                ? context.random().nextLong(3 * EventQueue.SECOND, 10 * EventQueue.SECOND)
                : context.random().nextLong(context.parameters().maxPlanningMicros());
    }

    @Override
    public ConnectorHub startGateway(
            NodeContext node,
            CellControl control,
            DigestExchange digests,
            ReadingSink readingSink,
            RegisterStore registers,
            Closer closer) {
        this.control = control;
        Host host = process.getHost();
        dependencies =
                new GatewayDependencies(control, digests, readingSink, host, host.getSite(), cluster.getNodeLists());
        gateway = new GatewayDriver(
                process,
                dependencies,
                homeNetwork,
                registers,
                node.secrets().readDeviceSecrets(node.config(), host.getSite()),
                () -> node.config().nodes());
        return gateway.getConnectorHub();
    }

    @Override
    public void startRpcServer(
            NodeContext node, ConnectorHub connectorHub, List<BindableService> services, Closer closer) {
        services.forEach(endpoint::addService);
    }
}
