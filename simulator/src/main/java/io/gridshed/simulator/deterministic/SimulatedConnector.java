package io.gridshed.simulator.deterministic;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.link.ConnectorLink;
import io.gridshed.connector.link.LinkTransport;
import io.gridshed.connector.link.ProcessProbe.Readiness;
import io.gridshed.gateway.link.ConnectorSession;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.server.rpc.ConnectorIdentity;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process of a connector, with the production link, on a host of its own. */
final class SimulatedConnector implements LinkTransport {
    private static final long RUN_INTERVAL_MICROS = 100 * EventQueue.MILLISECOND;
    private static final long PROBE_TIMEOUT_MICROS = 2 * EventQueue.SECOND;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final ConnectorIdentity identity;
    private final Host host;
    private final Supplier<List<SimulatedConnector>> getRegionProcesses;

    private record SentCommand(String region, boolean isRelease) {}

    /** By device and sequence number. */
    private final Table<String, SequenceNumber, SentCommand> sentCommands = HashBasedTable.create();

    private SimulatedProcess process;
    private ConnectorLink link;
    private MqttBackend backend;
    private boolean hasFault;

    SimulatedConnector(
            SimulationContext context,
            SimulatedCluster cluster,
            String connectorName,
            ConnectorProcessConfig config,
            Supplier<List<SimulatedConnector>> getRegionProcesses) {
        this.getRegionProcesses = getRegionProcesses;
        this.context = context;
        this.cluster = cluster;
        identity = new ConnectorIdentity(connectorName, config.id());
        host = new Host(
                config.id(),
                config.region(),
                context.parameters().serverLatencyMicros(),
                context.queue(),
                context.random());
        startProcess();
    }

    SimulatedProcess getProcess() {
        return process;
    }

    CellLink getLink() {
        return link;
    }

    MqttBackend getBackend() {
        return backend;
    }

    String getSendingRegion(String deviceId, SequenceNumber number) {
        return requireNonNull(sentCommands.get(deviceId, number)).region();
    }

    boolean isRelease(String deviceId, SequenceNumber number) {
        return requireNonNull(sentCommands.get(deviceId, number)).isRelease();
    }

    /** Kills the process, pauses it or cuts it off from some nodes, unless it has a fault already. */
    void injectFault() {
        if (hasFault) {
            return;
        }
        hasFault = true;
        Runnable recovery = context.random()
                .<Supplier<Runnable>>chooseItem(List.of(this::killProcess, this::pauseProcess, this::blockLinks))
                .get();
        context.scheduleRecovery(EventQueue.SECOND, context.getMaxOutageMicros(), () -> {
            recovery.run();
            hasFault = false;
        });
    }

    /** Unlike a real stream, this one also loses and reorders single batches. */
    @Override
    public LinkStream<ConnectorBatch> openStream(
            CellNode node, Lane lane, Consumer<NodeBatch> batchListener, Runnable closeListener) {
        SimulatedProcess client = process;
        ConnectorLink clientLink = link;
        CellProgram server = cluster.getCellProgram(NodeAddress.parseAddress(node.getDeviceAddress()));
        Map<Long, String> deviceIdsByRequestId = new HashMap<>();
        Supplier<ConnectorSession> session = Suppliers.memoize(() -> server.getGateway()
                .getConnectorHub()
                .openSession(identity, createStream(server.getProcess(), client, closeListener, batch -> {
                    batch.getResponsesList()
                            .forEach(response -> recordSender(
                                    response.getRequestId() == 0
                                            ? response.getDeviceId()
                                            : requireNonNull(deviceIdsByRequestId.get(response.getRequestId())),
                                    response,
                                    node.getRegion()));
                    batchListener.accept(batch);
                    if (batch.getResponsesCount() > 0) {
                        clientLink.runOnce();
                    }
                })));
        return createStream(client, server.getProcess(), () -> session.get().closeSession(), batch -> {
            batch.getRequestsList()
                    .forEach(request -> deviceIdsByRequestId.put(request.getRequestId(), request.getDeviceId()));
            session.get().receiveBatch(batch);
            if (batch.getRequestsCount() > 0) {
                server.getGateway().runWorkers();
            }
        });
    }

    private CompletableFuture<Readiness> probeOtherProcesses() {
        var result = new CompletableFuture<Readiness>();
        SimulatedProcess client = process;
        List<SimulatedConnector> unansweredProcesses = new ArrayList<>(getRegionProcesses.get());
        for (SimulatedConnector other : getRegionProcesses.get()) {
            client.sendMessage(other.process, () -> {
                boolean isReady = !equals(other) && other.link.getServingNodeCount() > 0;
                other.process.sendMessage(client, () -> {
                    unansweredProcesses.remove(other);
                    if (isReady || unansweredProcesses.isEmpty()) {
                        result.complete(isReady ? Readiness.READY : Readiness.NOT_READY);
                    }
                });
            });
        }
        client.scheduleTask(PROBE_TIMEOUT_MICROS, () -> result.complete(Readiness.UNREACHABLE));
        return result;
    }

    private void startProcess() {
        process = new SimulatedProcess(host);
        var metrics = new SimpleMeterRegistry();
        var startedLink =
                new ConnectorLink(cluster.getConfig(), host.getSite(), this, this::probeOtherProcesses, host, metrics);
        Counter failures = metrics.get("gridshed.connector.tasks.failed").counter();
        link = startedLink;
        backend = startedLink.createMqttBackend(
                _ -> requireNonNull(cluster.getNodeLists().get(host.getSite())));
        process.repeatTask(() -> {
            startedLink.runOnce();
            checkState(failures.count() == 0, "A task of process=%s failed; its exception is logged", host.getId());
            return RUN_INTERVAL_MICROS;
        });
    }

    private Runnable killProcess() {
        process.killProcess();
        recordFault(ServerStep.CUT_POWER, List.of());
        return () -> {
            startProcess();
            recordFault(ServerStep.RESTART, List.of());
            recordFault(ServerFaultRecord.SERVER_READY, List.of());
        };
    }

    private Runnable pauseProcess() {
        process.pauseProcess();
        recordFault(ServerStep.PAUSE, List.of());
        return () -> {
            process.resumeProcess();
            recordFault(ServerStep.RESUME, List.of());
        };
    }

    private Runnable blockLinks() {
        List<SimulatedServer<CellProgram>> nodes = cluster.getCell(host.getSite()).stream()
                .filter(_ -> context.random().drawBoolean(0.7))
                .toList();
        Consumer<Boolean> setBlocked = isBlocked -> {
            for (SimulatedServer<CellProgram> node : nodes) {
                host.setLinkBlocked(node.host, isBlocked);
                node.host.setLinkBlocked(host, isBlocked);
            }
            recordFault(
                    isBlocked ? ServerStep.PARTITION_LINK : ServerStep.HEAL_LINK,
                    nodes.stream().map(SimulatedServer::describeServer).toList());
        };
        setBlocked.accept(true);
        return () -> setBlocked.accept(false);
    }

    private void recordFault(String action, List<ServerFaultRecord.Server> peers) {
        var server = new ServerFaultRecord.Server(
                host.getId(), ServerFaultRecord.Server.formatConnectorSite(identity.connectorName(), host.getSite()));
        context.history()
                .appendRecord(
                        HistoryFile.SERVER_FAULTS,
                        new ServerFaultRecord(
                                context.getNowMicros(), context.getNowMicros(), action, List.of(server), peers, null));
    }

    private void recordSender(String deviceId, DeviceResponse response, String region) {
        LinkCommand command =
                response.hasPush() ? response.getPush() : response.getCurrent().getCommand();
        sentCommands.put(
                deviceId,
                new SequenceNumber(command.getEpoch(), command.getIndex()),
                new SentCommand(region, command.hasReleaseAtMs()));
    }

    private static <T> LinkStream<T> createStream(
            SimulatedProcess sender, SimulatedProcess receiver, Runnable closeListener, Consumer<T> batchListener) {
        return new LinkStream<>() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void sendBatch(T batch) {
                sender.sendMessage(receiver, () -> batchListener.accept(batch));
            }

            @Override
            public void closeStream() {
                sender.sendMessage(receiver, closeListener);
            }
        };
    }
}
