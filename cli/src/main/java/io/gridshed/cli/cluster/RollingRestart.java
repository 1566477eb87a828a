package io.gridshed.cli.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Functions;
import com.google.common.collect.Multimaps;
import io.gridshed.cell.control.ConnectorRestartRoute;
import io.gridshed.cli.cluster.StepWaiter.StoppedException;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.cli.process.ProcessState;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.DrainStatus;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Restarts the processes of each site one at a time, and all sites in parallel. After a failure, no further one exits. */
final class RollingRestart {
    /** A device notices a lost session within a keepalive interval of 50 s, and reopens that of a standby 25 s later. */
    private static final Duration SESSION_RECOVERY_DURATION = Duration.ofSeconds(75);

    /** @param downSeconds from the request to exit until the process was ready */
    record RestartedProcess(
            String id,
            @JsonProperty("drain_s") long drainSeconds,
            @JsonProperty("down_s") long downSeconds) {}

    /** @param failures is empty if every process has restarted */
    record Report(List<RestartedProcess> restartedProcesses, List<String> remainingIds, List<String> failures) {}

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final ClusterMonitor monitor;
    private final DrainOptions options;
    private final Consumer<String> progressListener;
    private final NodeProcesses processes;
    private final List<RestartedProcess> restartedProcesses = new CopyOnWriteArrayList<>();
    private final List<String> failures = new CopyOnWriteArrayList<>();

    RollingRestart(
            ClusterDirectory directory,
            ClusterConfig config,
            ClusterMonitor monitor,
            DrainOptions options,
            Consumer<String> progressListener) {
        this.directory = directory;
        this.config = config;
        this.monitor = monitor;
        this.options = options;
        this.progressListener = progressListener;
        processes = new NodeProcesses(directory, config.nodes().size());
    }

    /** @param processIds those of nodes and of connector processes */
    Report restartProcesses(List<String> processIds) {
        Multimaps.index(processIds, this::getSite).asMap().values().stream()
                .map(siteIds -> CompletableFuture.runAsync(
                        () -> restartSite(new ArrayList<>(siteIds), processIds.size()), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        List<String> remainingIds = new ArrayList<>(processIds);
        restartedProcesses.forEach(process -> remainingIds.remove(process.id()));
        return new Report(restartedProcesses, remainingIds, failures);
    }

    private void restartSite(List<String> remainingIds, int totalCount) {
        String id = remainingIds.getFirst();
        try {
            while (!remainingIds.isEmpty()) {
                id = selectNextProcess(remainingIds);
                StepWaiter waiter = options.createWaiter(id, progressListener);
                RestartedProcess result = restartProcess(id, waiter);
                remainingIds.remove(id);
                synchronized (restartedProcesses) {
                    restartedProcesses.add(result);
                    waiter.reportProgress("Restarted, %d of %d. It drained for %d s and was down for %d s."
                            .formatted(
                                    restartedProcesses.size(),
                                    totalCount,
                                    result.drainSeconds(),
                                    result.downSeconds()));
                }
            }
        } catch (StoppedException e) {
            failures.add(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            failures.add(id + ": " + e.getMessage());
        }
    }

    /**
     * Nodes precede connector processes. One that is down cannot drain, and comes last. Leaders follow the others, so
     * that leadership moves seldom, and a node that is already draining precedes them.
     */
    private String selectNextProcess(List<String> ids) {
        Function<String, ProcessState> getState = Functions.forMap(monitor.getProcessStates(ids));
        return ids.stream()
                .min(Comparator.comparing((String id) -> config.findNode(id).isEmpty())
                        .thenComparing(id -> !getState.apply(id).hasCaughtUp())
                        .thenComparing(id -> !getState.apply(id).isDraining())
                        .thenComparing(id -> getState.apply(id).isLeader()))
                .orElseThrow();
    }

    private RestartedProcess restartProcess(String id, StepWaiter waiter) throws StoppedException, IOException {
        var previous = new AtomicReference<>(ProcessState.UNREACHABLE);
        waiter.waitUntilNoObstacle(
                () -> {
                    previous.set(monitor.getProcessState(id));
                    return previous.get().hasCaughtUp() ? Optional.empty() : Optional.of("Waiting until it is ready.");
                },
                this::isStopped);
        boolean isLocal = processes.findProcess(id).isPresent();
        long startNanos = System.nanoTime();
        if (previous.get().startedAt() == null) {
            awaitSessions(id, waiter);
        }
        prepareExit(id, waiter);
        long exitNanos = System.nanoTime();
        if (previous.get().startedAt() != null) {
            requestExit(id, waiter);
        } else if (isLocal) {
            processes.stopNodes(List.of(id));
        } else {
            waiter.reportProgress("Release 0.3.0 cannot restart itself. Restart its process now.");
        }
        if (isLocal) {
            waiter.waitUntilNoObstacle(() -> processes.findProcess(id).map(_ -> "Exiting."), () -> false);
            processes.startNode(id, /* isSupervised= */ false, List.of());
        }
        awaitReturn(id, previous.get(), isLocal, waiter);
        return new RestartedProcess(
                id,
                Duration.ofNanos(exitNanos - startNanos).toSeconds(),
                Duration.ofNanos(System.nanoTime() - exitNanos).toSeconds());
    }

    /** A node of 0.3.0 cannot drain, so its devices first need their sessions with the node that was upgraded before it. */
    private void awaitSessions(String id, StepWaiter waiter) throws StoppedException {
        List<String> cellNodeIds = config.findNode(id).filter(node -> !node.isCenter()).stream()
                .flatMap(node -> config.getSiteNodes(node.site()).stream())
                .map(NodeConfig::id)
                .toList();
        if (monitor.getProcessStates(cellNodeIds).values().stream().anyMatch(state -> state.startedAt() != null)) {
            waiter.waitFor(
                    SESSION_RECOVERY_DURATION,
                    "Waiting until devices have reconnected to the others.",
                    this::isStopped);
        }
    }

    private void prepareExit(String id, StepWaiter waiter) throws StoppedException {
        Optional<NodeConfig> node = config.findNode(id);
        if (node.isEmpty()) {
            waiter.waitUntilNoObstacle(
                    () -> options.margin.findConnectorShortfall(config, id, monitor), this::isStopped);
            return;
        }
        try (var drainer = new NodeDrainer(directory, node.get(), monitor, options.margin, waiter)) {
            drainer.drainNode(config, this::isStopped);
        }
    }

    /** Only the process's return shows whether a request without an answer has arrived. */
    private void requestExit(String id, StepWaiter waiter) {
        Optional<NodeConfig> node = config.findNode(id);
        // A repeated request could reach the node's next process, which would refuse it.
        try (var client = node.isPresent()
                ? OperatorClient.connectToSite(directory, List.of(node.get()), Duration.ZERO)
                : OperatorClient.connectToSite(directory, getSite(id))) {
            String path = node.isPresent()
                    ? DrainStatus.RESTART_PATH
                    : ConnectorRestartRoute.PATH.replace("{process_id}", id);
            var _ = client.sendRequest(ApiRequest.createRequest("POST", path), JsonNode.class);
        } catch (ProblemException e) {
            if (e.getProblem().status() < 500) {
                throw e;
            }
            waiter.reportProgress(e.getProblem().detail());
        }
    }

    private void awaitReturn(String id, ProcessState previous, boolean isLocal, StepWaiter waiter)
            throws StoppedException {
        var wasDown = new AtomicBoolean(isLocal);
        BooleanSupplier hasCrashed = () -> isLocal && processes.findProcess(id).isEmpty();
        waiter.waitUntilNoObstacle(
                () -> {
                    ProcessState state = monitor.getProcessState(id);
                    wasDown.compareAndSet(false, !state.hasCaughtUp());
                    boolean isNewProcess = !Objects.equals(state.startedAt(), previous.startedAt())
                            || (state.startedAt() == null && wasDown.get());
                    return (state.isReady() && isNewProcess) || hasCrashed.getAsBoolean()
                            ? Optional.empty()
                            : Optional.of("Waiting for its return.");
                },
                () -> false);
        if (hasCrashed.getAsBoolean()) {
            throw new StoppedException("%s: Stopped while starting. See %s, and then run 'gridshed cluster up'."
                    .formatted(id, processes.getLogFile(id)));
        }
    }

    private String getSite(String id) {
        return config.findNode(id)
                .map(NodeConfig::site)
                .orElseGet(() -> ConnectorConfig.getByProcess(config.connectors(), id)
                        .findProcess(id)
                        .orElseThrow()
                        .region());
    }

    private boolean isStopped() {
        return !failures.isEmpty();
    }
}
