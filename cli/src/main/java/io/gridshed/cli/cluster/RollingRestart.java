package io.gridshed.cli.cluster;

import io.gridshed.cli.cluster.NodeDrainer.StoppedException;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.client.http.ProblemException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restarts the nodes of each site one at a time, and all sites in parallel. After a failure, no further node exits. */
final class RollingRestart {
    /** @param downSeconds from the request to exit until the node was ready */
    record RestartedNode(String nodeId, String site, long drainSeconds, long downSeconds) {}

    /** @param failures is empty if every node has restarted */
    record Report(List<RestartedNode> restartedNodes, List<String> remainingNodeIds, List<String> failures) {}

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final ClusterMonitor monitor;
    private final DrainOptions options;
    private final Consumer<String> progressListener;
    private final NodeProcesses processes;
    private final List<RestartedNode> restartedNodes = new CopyOnWriteArrayList<>();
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

    Report restartNodes(List<NodeConfig> nodes) {
        nodes.stream()
                .collect(Collectors.groupingBy(NodeConfig::site, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(siteNodes -> CompletableFuture.runAsync(
                        () -> restartSite(siteNodes, nodes.size()), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        List<String> remainingIds = nodes.stream().map(NodeConfig::id).collect(Collectors.toList());
        restartedNodes.forEach(node -> remainingIds.remove(node.nodeId()));
        return new Report(restartedNodes, remainingIds, failures);
    }

    private void restartSite(List<NodeConfig> nodes, int totalCount) {
        List<NodeConfig> remainingNodes = new ArrayList<>(nodes);
        try {
            while (!remainingNodes.isEmpty()) {
                NodeConfig node = selectNextNode(remainingNodes);
                RestartedNode result = restartNode(node);
                remainingNodes.remove(node);
                synchronized (restartedNodes) {
                    restartedNodes.add(result);
                    progressListener.accept("%s: Restarted, %d of %d. It drained for %d s and was down for %d s."
                            .formatted(
                                    node.id(),
                                    restartedNodes.size(),
                                    totalCount,
                                    result.drainSeconds(),
                                    result.downSeconds()));
                }
            }
        } catch (StoppedException e) {
            failures.add(String.valueOf(e.getMessage()));
        } catch (ProblemException | IOException e) {
            failures.add(nodes.getFirst().site() + ": " + e.getMessage());
        } catch (RuntimeException e) {
            failures.add(e.toString());
            throw e;
        }
    }

    /** Leaders come last, so that leadership moves seldom. A node that is down comes after them, since it cannot drain. */
    private NodeConfig selectNextNode(List<NodeConfig> nodes) {
        Map<String, NodeInfo> answers =
                monitor.getNodes(nodes.stream().map(NodeConfig::id).toList());
        return nodes.stream()
                .min(Comparator.comparing((NodeConfig node) -> !hasCaughtUp(answers.get(node.id())))
                        .thenComparing(node -> Optional.ofNullable(answers.get(node.id()))
                                .map(answer -> ClusterMonitor.getSiteLog(answer).isLeader())
                                .orElse(false))
                        .thenComparing(node -> !isDraining(answers.get(node.id()))))
                .orElseThrow();
    }

    private RestartedNode restartNode(NodeConfig node) throws StoppedException, IOException {
        try (var drainer = new NodeDrainer(directory, node, monitor, options, progressListener)) {
            drainer.waitUntilNoObstacle(
                    () -> hasCaughtUp(findNode(node)) ? Optional.empty() : Optional.of("Waiting until it is ready."),
                    this::isStopped);
            NodeInfo previous = findNode(node);
            boolean isLocal = processes.findProcess(node.id()).isPresent();
            long startNanos = System.nanoTime();
            boolean isDrained = drainer.drainNode(config, this::isStopped);
            long exitNanos = System.nanoTime();
            if (isDrained) {
                drainer.requestRestart();
            } else if (isLocal) {
                processes.stopNodes(List.of(node.id()));
            } else {
                progressListener.accept(node.id() + ": Release 0.3.0 cannot restart itself. Restart its process now.");
            }
            if (isLocal) {
                drainer.waitUntilNoObstacle(
                        () -> processes.findProcess(node.id()).map(_ -> "Exiting."), () -> false);
                processes.startNode(node.id(), /* isSupervised= */ false, List.of());
            }
            awaitReturn(node, previous, isLocal, drainer);
            return new RestartedNode(
                    node.id(),
                    node.site(),
                    Duration.ofNanos(exitNanos - startNanos).toSeconds(),
                    Duration.ofNanos(System.nanoTime() - exitNanos).toSeconds());
        }
    }

    private void awaitReturn(NodeConfig node, @Nullable NodeInfo previous, boolean isLocal, NodeDrainer drainer)
            throws StoppedException {
        // A node of 0.3.0 does not say when it started.
        var wasDown = new AtomicBoolean();
        BooleanSupplier hasCrashed =
                () -> isLocal && processes.findProcess(node.id()).isEmpty();
        drainer.waitUntilNoObstacle(
                () -> {
                    NodeInfo answer = findNode(node);
                    wasDown.compareAndSet(false, !hasCaughtUp(answer));
                    boolean hasReturned = answer != null
                            && answer.isReady()
                            && (!Objects.equals(answer.startedAt(), previous == null ? null : previous.startedAt())
                                    || (answer.startedAt() == null && wasDown.get()));
                    return hasReturned || hasCrashed.getAsBoolean()
                            ? Optional.empty()
                            : Optional.of("Waiting for its return.");
                },
                () -> false);
        if (hasCrashed.getAsBoolean()) {
            throw new StoppedException("%s: Stopped while starting. See %s, and then run 'gridshed cluster up'."
                    .formatted(node.id(), processes.getLogFile(node.id())));
        }
    }

    private @Nullable NodeInfo findNode(NodeConfig node) {
        return monitor.getNodes(List.of(node.id())).get(node.id());
    }

    private boolean isStopped() {
        return !failures.isEmpty();
    }

    private static boolean hasCaughtUp(@Nullable NodeInfo node) {
        return node != null && ClusterMonitor.getSiteLog(node).isReady();
    }

    private static boolean isDraining(@Nullable NodeInfo node) {
        return node != null && node.isDraining();
    }
}
