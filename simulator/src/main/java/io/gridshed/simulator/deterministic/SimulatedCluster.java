package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.gridshed.archive.ArchiveLimits;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.node.NodeContext;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.log.SimulatedArchive;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RpcEndpoint;
import io.gridshed.simulator.deterministic.runtime.RpcNetwork;
import io.gridshed.simulator.deterministic.runtime.SimulatedChannels;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The center, and the two or three cells of two regions. */
final class SimulatedCluster implements RpcNetwork {
    static final List<String> REGIONS = List.of("north", "south");

    private static final Pattern READ_METHOD_NAME = Pattern.compile("Read|Get|List|Quote|Query|Subscribe");

    private static final long PLACEMENT_POLL_MICROS = 200 * EventQueue.MILLISECOND;

    private final SimulationContext context;
    private final ClusterConfig config;
    private final ClusterSecrets secrets;
    private final Path root;
    private final SimulatedArchive archive = new SimulatedArchive();
    private final ArchiveLimits archiveLimits;
    private final List<Closer> closers = new ArrayList<>();
    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<String, NodeList> nodeLists;
    private final List<SimulatedServer<CenterProgram>> center = new ArrayList<>();
    private final ListMultimap<String, SimulatedServer<CellProgram>> cells = ArrayListMultimap.create();
    private final Map<String, SimulatedServer<?>> serversById = new HashMap<>();

    /** @param root holds the nodes' files */
    SimulatedCluster(SimulationContext context, Path root, HomeNetwork homeNetwork) throws IOException {
        this.context = context;
        this.root = root;
        archiveLimits = new ArchiveLimits(
                context.random().drawLogUniform(10_000, 1_000_000),
                context.random().nextInt(20, 300),
                Long.MAX_VALUE);
        config = SimulatedConfiguration.createConfig(context.parameters());
        secrets = SimulatedConfiguration.writeSecrets(root.resolve("secrets"));
        metrics.config().meterFilter(MeterFilter.deny());
        nodeLists = Maps.toMap(listCells(), region -> BootstrapNodes.createNodeList(config, region));
        List<Host> centerHosts = createHosts(ClusterConfig.CENTER);
        LogGroup centerLog = createLog("center", centerHosts, root);
        for (Host host : centerHosts) {
            center.add(new SimulatedServer<>(
                    context, host, List.of(centerLog), process -> new CenterProgram(process, centerLog, this)));
        }
        for (String region : listCells()) {
            List<Host> hosts = createHosts(region);
            LogGroup controlLog = createLog(region + "-control", hosts, root);
            controlLog.addCommitListener(
                    new ControlLogObserver(region, context, () -> getCellState(region))::observeEntry);
            LogGroup readingsLog = createLog(region + "-readings", hosts, root);
            for (Host host : hosts) {
                var server = new SimulatedServer<CellProgram>(
                        context,
                        host,
                        List.of(controlLog, readingsLog),
                        process -> new CellProgram(context, process, controlLog, readingsLog, this, homeNetwork));
                cells.put(region, server);
            }
        }
        listServers().forEach(server -> serversById.put(server.host.getId(), server));
    }

    ClusterConfig getConfig() {
        return config;
    }

    List<String> listCells() {
        return context.parameters().listCellNames();
    }

    CellMap getCellMap() {
        return config.getCellMap();
    }

    /** Returns the name under which {@link #getOperatorNodes} finds only the nodes of {@code cell}. */
    String qualifyCell(String cell) {
        return getCellMap().getRegion(cell) + "/" + cell;
    }

    /** @param name the center, a region, or a {@linkplain #qualifyCell qualified cell} */
    List<SimulatedServer<?>> getOperatorNodes(String name) {
        return config.resolveSites(List.of(name)).stream()
                .flatMap(site -> getSite(site).stream())
                .toList();
    }

    /** Runs {@code listener} with the device's first cell, once the center has chosen it. */
    void awaitPlacement(String deviceId, String region, Consumer<String> listener) {
        Optional<String> cell = !getCellMap().isSplit(region)
                ? Optional.of(region)
                : readCenterState(state -> {
                    int index = state.getDirectory().findDeviceIndex(deviceId);
                    return index == DeviceIdTable.NOT_FOUND
                            ? Optional.empty()
                            : state.getDirectory().getOwnershipPeriods(index).findOwner(0);
                });
        cell.ifPresentOrElse(
                listener,
                () -> context.queue()
                        .scheduleTask(PLACEMENT_POLL_MICROS, () -> awaitPlacement(deviceId, region, listener)));
    }

    SimulatedArchive getArchive() {
        return archive;
    }

    ArchiveLimits getArchiveLimits() {
        return archiveLimits;
    }

    Map<String, NodeList> getNodeLists() {
        return nodeLists;
    }

    List<SimulatedServer<CenterProgram>> getCenter() {
        return center;
    }

    List<SimulatedServer<CellProgram>> getCell(String region) {
        return cells.get(region);
    }

    /** Returns the newest program of each node of {@code region}. */
    List<CellProgram> getCellPrograms(String region) {
        return Lists.transform(getCell(region), SimulatedServer::getProgram);
    }

    CellProgram getCellProgram(NodeAddress address) {
        return (CellProgram) requireNonNull(serversById.get(address.host())).getProgram();
    }

    List<SimulatedServer<?>> getSite(String site) {
        return List.copyOf(site.equals(ClusterConfig.CENTER) ? center : getCell(site));
    }

    List<SimulatedServer<?>> listServers() {
        return config.getSiteNames().stream()
                .flatMap(site -> getSite(site).stream())
                .toList();
    }

    /** Reads the state of the center node that has applied the most entries. */
    <T> T readCenterState(Function<CenterState, T> reader) {
        return Collections.max(
                        center,
                        Comparator.comparingLong(server ->
                                server.getProgram().getMainLog().getStatus().appliedIndex()))
                .getProgram()
                .readState(reader);
    }

    /** Returns the state of the node of {@code region} that has applied the most entries. */
    CellStateMachine getCellState(String region) {
        return Collections.max(
                Lists.transform(getCellPrograms(region), CellProgram::getState),
                Comparator.comparingLong(CellStateMachine::getAppliedIndex));
    }

    NodeContext createNodeContext(NodeProgram program) {
        Host host = program.process.getHost();
        return new NodeContext(
                config,
                config.getNode(host.getId()),
                secrets,
                root.resolve(host.getId()),
                host,
                new SimulatedChannels(program.process, this),
                metrics,
                program);
    }

    /** Returns a closer that {@link #closeNodes} closes. */
    Closer createCloser() {
        closers.add(Closer.create());
        return closers.getLast();
    }

    /** Ends the real threads of the subsystems. A simulated thread closes each node, because closing may block. */
    void closeNodes() {
        context.queue().clearTasks();
        listServers().forEach(server -> server.getProgram().process.killProcess());
        var process = new SimulatedProcess(center.getFirst().host);
        closers.forEach(closer -> process.startThread(() -> {
            try {
                closer.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        context.queue().runFor(0);
    }

    @Override
    public List<String> listNodeIds(String site) {
        return Lists.transform(config.getSiteNodes(site), NodeConfig::id);
    }

    @Override
    public RpcEndpoint getEndpoint(String nodeId) {
        return requireNonNull(serversById.get(nodeId)).getProgram().endpoint;
    }

    /** The pause can last until the faults stop, and so outlast a failover, a cancel or a rebuild. */
    @Override
    public long drawSenderPauseMicros(String methodName) {
        context.observer().countCaseIf(methodName.equals("ForwardReadings"), Coverage.READINGS_FORWARDED);
        if (!context.hasFaults()
                || READ_METHOD_NAME.matcher(methodName).lookingAt()
                || !context.random().drawBoolean(context.parameters().senderPauseProbability())) {
            return 0;
        }
        long pauseMicros = context.random().nextLong(context.getRemainingFaultMicros());
        context.observer().countCase(Coverage.SENDER_PAUSED);
        context.observer()
                .writeTrace(() -> "The sender of method=" + methodName + " pauses for pause_us=" + pauseMicros);
        return pauseMicros;
    }

    private List<Host> createHosts(String site) {
        return config.getSiteNodes(site).stream()
                .map(node -> new Host(
                        node.id(), site, context.parameters().serverLatencyMicros(), context.queue(), context.random()))
                .toList();
    }

    private LogGroup createLog(String name, List<Host> hosts, Path root) {
        return new LogGroup(name, hosts, context.parameters().snapshotIntervalCount(), root, context.observer());
    }
}
