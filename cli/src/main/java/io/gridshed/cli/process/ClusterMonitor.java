package io.gridshed.cli.process;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ClusterHealth.CellState;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.connector.ConnectorMonitor;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.http.NodeRoutes;
import io.gridshed.server.node.LogKind;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks the nodes of a cluster for their state. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
    /** Fifteen JVMs that share two cores need about a minute to start. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private static final int LOG_TAIL_BYTES = 2000;

    private final ClusterConfig config;
    private final Supplier<ConnectorMonitor> connectors;
    private final Map<String, OperatorClient> clients = new LinkedHashMap<>();

    private final Map<String, String> failureByNodeId = new ConcurrentHashMap<>();

    public ClusterMonitor(ClusterDirectory directory, ClusterConfig config) {
        this.config = config;
        connectors = Suppliers.memoize(
                () -> new ConnectorMonitor(directory.getSecrets().getAuthorityCertificateFile()));
        for (NodeConfig node : config.nodes()) {
            clients.put(node.id(), OperatorClient.connectToSite(directory, List.of(node), Duration.ZERO));
        }
    }

    /** Returns the node's replica of its site's control log, or of the center's log. */
    public static NodeInfo.Log getSiteLog(NodeInfo node) {

        return Objects.requireNonNull(node.logs().get(getSiteLogName(node.site())));
    }

    /** Asks the nodes in parallel. A node that does not answer is absent from the result. */
    public Map<String, NodeInfo> getNodes(Collection<String> nodeIds) {
        List<CompletableFuture<Optional<NodeInfo>>> answers = nodeIds.stream()
                .map(id -> CompletableFuture.supplyAsync(() -> findNode(id), Thread::startVirtualThread))
                .toList();
        try {
            return answers.stream()
                    .flatMap(answer -> answer.join().stream())
                    .collect(Collectors.toMap(NodeInfo::nodeId, node -> node));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Returns those of {@code ids} that name a node or connector process which is ready. */
    public List<String> listReadyIds(List<String> ids) {
        Map<String, ProcessState> states = getProcessStates(ids);
        return ids.stream()
                .filter(id -> Objects.requireNonNull(states.get(id)).isReady())
                .toList();
    }

    /** Returns the state of each of {@code ids}, which name nodes or connector processes. */
    public Map<String, ProcessState> getProcessStates(List<String> ids) {
        Map<String, ProcessState> states = new HashMap<>(Maps.toMap(ids, _ -> ProcessState.UNREACHABLE));
        getNodes(ids.stream().filter(clients::containsKey).toList())
                .forEach((id, node) -> states.put(
                        id,
                        new ProcessState(
                                node.isReady(),
                                getSiteLog(node).isReady(),
                                node.logs().values().stream().anyMatch(NodeInfo.Log::isLeader),
                                node.isDraining(),
                                node.startedAt())));
        for (ConnectorProcessConfig process : ConnectorConfig.listRunnableProcesses(config.connectors())) {
            if (ids.contains(process.id())) {
                connectors
                        .get()
                        .findStatus(process)
                        .ifPresent(status -> states.put(
                                process.id(),
                                new ProcessState(
                                        status.isReady(),
                                        status.isReady(),
                                        /* isLeader= */ false,
                                        /* isDraining= */ false,
                                        status.startedAt())));
            }
        }
        return states;
    }

    public ProcessState getProcessState(String id) {
        return Objects.requireNonNull(getProcessStates(List.of(id)).get(id));
    }

    /** Returns why the last failed request to a node failed. */
    public String getLastFailure(String nodeId) {
        return failureByNodeId.getOrDefault(nodeId, "");
    }

    /**
     * Waits until every node and connector process is ready, except for the processes of a region that needs a rebuild.
     *
     * @throws IOException if a node's process has ended, or after a timeout; the message names its log file
     */
    public void waitUntilReady(NodeProcesses processes, Consumer<String> progressListener) throws IOException {
        for (NodeConfig node : config.nodes()) {
            waitForProcess(processes, node.id(), () -> isReady(node.id()));
            if (node.equals(config.getSiteNodes(node.site()).getLast())) {
                progressListener.accept(node.site() + " is ready");
            }
        }

        for (ConnectorProcessConfig process : ConnectorConfig.listRunnableProcesses(config.connectors())) {
            waitForProcess(
                    processes, process.id(), () -> connectors.get().isReady(process) || needsRebuild(process.region()));
            progressListener.accept(
                    needsRebuild(process.region())
                            ? "%s waits for 'gridshed region rebuild %s'".formatted(process.id(), process.region())
                            : process.id() + " is ready");
        }
    }

    private boolean needsRebuild(String region) {
        String centerNodeId =
                config.getSiteNodes(ClusterConfig.CENTER).getFirst().id();
        try {
            return Objects.requireNonNull(clients.get(centerNodeId)).getHealth().listCells().stream()
                    .anyMatch(
                            health -> health.getCellName().equals(region) && health.state() == CellState.NEEDS_REBUILD);
        } catch (ProblemException e) {
            failureByNodeId.put(centerNodeId, e.getProblem().detail());
            return false;
        }
    }

    private void waitForProcess(NodeProcesses processes, String id, BooleanSupplier isReady) throws IOException {
        Polling.waitUntil(START_TIMEOUT, () -> findStoppedNode(processes).isPresent() || isReady.getAsBoolean());
        Optional<String> stoppedNodeId = findStoppedNode(processes);
        if (stoppedNodeId.isPresent()) {
            Path logFile = processes.getLogFile(stoppedNodeId.get());
            throw new IOException("Node %s stopped while starting. See %s, which ends with:%n%s"
                    .formatted(stoppedNodeId.get(), logFile, readLogTail(logFile)));
        }
        if (!Polling.waitUntil(Duration.ofSeconds(30), isReady)) {
            throw new IOException("Node %s is not ready after %d s. See %s"
                    .formatted(id, START_TIMEOUT.toSeconds(), processes.getLogFile(id)));
        }
    }

    @Override
    public void close() {
        clients.values().forEach(OperatorClient::close);
    }

    private static String readLogTail(Path logFile) throws IOException {
        return MoreFiles.asByteSource(logFile)
                .slice(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES), LOG_TAIL_BYTES)
                .asCharSource(StandardCharsets.UTF_8)
                .read();
    }

    private boolean isReady(String nodeId) {
        return findNode(nodeId).filter(NodeInfo::isReady).isPresent();
    }

    private Optional<String> findStoppedNode(NodeProcesses processes) {
        return NodeProcesses.listProcessIds(config).stream()
                .filter(id -> processes.findProcess(id).isEmpty())
                .findFirst();
    }

    private Optional<NodeInfo> findNode(String nodeId) {
        try {
            NodeInfo node = Objects.requireNonNull(clients.get(nodeId)).getNode();
            if (!node.nodeId().equals(nodeId)) {
                throw new InvalidInputException(
                        "cluster.yaml: node %s answers at %s, the address of node %s; correct public_host or base_port"
                                .formatted(node.nodeId(), config.getNode(nodeId).getOperatorUri(), nodeId));
            }
            return Optional.of(node);
        } catch (ProblemException e) {
            if (e.getProblem().status() < 500) {
                throw e;
            }
            failureByNodeId.put(nodeId, e.getProblem().detail());
            return NodeRoutes.NOT_CAUGHT_UP_DETAIL.equals(e.getProblem().detail())
                    ? Optional.of(describeStartingNode(config.getNode(nodeId)))
                    : Optional.empty();
        }
    }

    private static NodeInfo describeStartingNode(NodeConfig node) {
        var log = new NodeInfo.Log(/* isReady= */ false, /* isLeader= */ false, /* leaderId= */ null, 0, 0);
        return new NodeInfo(
                node.id(),
                node.site(),
                /* isReady= */ false,
                /* isDraining= */ false,
                /* startedAt= */ null,
                Map.of(getSiteLogName(node.site()), log));
    }

    private static String getSiteLogName(String site) {
        return (site.equals(ClusterConfig.CENTER) ? LogKind.CENTER : LogKind.CONTROL).getLogName();
    }
}
