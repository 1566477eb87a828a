package io.gridshed.cli.deployment;

import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.fault.ServerSelector;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Performs the server steps of a timeline on a local cluster, and records them in the history. Thread-safe. */
public final class ServerStepRunner {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

    private final FaultyCluster cluster;
    private final ClusterConfig config;
    private final ClusterMonitor monitor;
    private final HistoryWriter history;
    private final UpgradeSteps upgradeSteps;
    private final Consumer<String> progressListener;
    private final Map<String, List<String>> nodeIdsBySavedName = new ConcurrentHashMap<>();

    public ServerStepRunner(
            FaultyCluster cluster, ClusterMonitor monitor, HistoryWriter history, Consumer<String> progressListener) {
        this.cluster = cluster;
        this.config = cluster.getConfig();
        this.monitor = monitor;
        this.history = history;
        upgradeSteps = new UpgradeSteps(cluster, monitor, progressListener);
        this.progressListener = progressListener;
    }

    /** Runs {@code startedCallback} once a step with a duration has taken effect. */
    public void runStep(ServerStep step, @Nullable String saveAs, Runnable startedCallback)
            throws IOException, InterruptedException {
        List<String> nodeIds = selectNodeIds(step.getSelectors().getFirst());
        if (saveAs != null) {
            nodeIdsBySavedName.put(saveAs, nodeIds);
        }
        switch (step) {
            case ServerStep.OnServers onServers -> runOnServers(onServers, nodeIds, startedCallback);
            case ServerStep.OnLinks onLinks ->
                runOnLinks(
                        onLinks, new Links(nodeIds, selectNodeIds(onLinks.to()), onLinks.direction()), startedCallback);
        }
    }

    private record Links(List<String> sourceIds, List<String> destinationIds, ServerStep.Direction direction) {}

    private void runOnServers(ServerStep.OnServers step, List<String> nodeIds, Runnable startedCallback)
            throws IOException, InterruptedException {
        long startedMicros = ReferenceClock.getMicros();
        switch (step) {
            case ServerStep.CutPower _ -> {
                cluster.cutPower(nodeIds);
                recordFault(startedMicros, ServerStep.CUT_POWER, nodeIds, List.of(), null);
            }
            case ServerStep.Pause _ -> {
                cluster.pauseNodes(nodeIds);
                recordFault(startedMicros, ServerStep.PAUSE, nodeIds, List.of(), null);
            }
            case ServerStep.Resume _ -> {
                cluster.resumeNodes(nodeIds);
                recordFault(startedMicros, ServerStep.RESUME, nodeIds, List.of(), null);
            }
            case ServerStep.Restart restart -> {
                cluster.restartNodes(nodeIds, restart.disk());
                recordFault(
                        startedMicros,
                        ServerStep.RESTART,
                        nodeIds,
                        List.of(),
                        EnumNames.formatConstant(restart.disk()));
                startedCallback.run();
                recordReadiness(nodeIds);
            }
            case ServerStep.ChangeRelease change ->
                upgradeSteps.changeRelease(nodeIds, change, (id, stoppedMicros) -> {
                    recordFault(stoppedMicros, ServerStep.CUT_POWER, List.of(id), List.of(), "sigterm");
                    long restartedMicros = ReferenceClock.getMicros();
                    cluster.startNode(id);
                    recordFault(
                            restartedMicros,
                            ServerStep.RESTART,
                            List.of(id),
                            List.of(),
                            EnumNames.formatConstant(change.release()));
                    recordReadiness(List.of(id));
                });
            case ServerStep.FinalizeUpgrade(boolean isRefusalExpected) ->
                upgradeSteps.finalizeUpgrade(isRefusalExpected);
            case ServerStep.CompareReplicas _ -> upgradeSteps.compareReplicas(nodeIds);
            case ServerStep.StepClock(var _, double offsetSeconds) -> {
                nodeIds.forEach(id -> cluster.getClocks().stepClock(id, Math.round(offsetSeconds * 1000)));
                recordFault(startedMicros, ServerStep.STEP_CLOCK, nodeIds, List.of(), Double.toString(offsetSeconds));
            }
        }
    }

    /** Lets the checkers demand progress from the time at which each restarted node is ready. */
    private void recordReadiness(List<String> nodeIds) {
        List<String> startingNodeIds = new ArrayList<>(nodeIds);
        Polling.waitUntil(Duration.ofSeconds(ServerStep.Restart.MAX_STARTUP_SECONDS), () -> {
            long polledMicros = ReferenceClock.getMicros();
            List<String> readyNodeIds = monitor.listReadyIds(startingNodeIds);
            if (!readyNodeIds.isEmpty()) {
                recordFault(polledMicros, ServerFaultRecord.SERVER_READY, readyNodeIds, List.of(), null);
                startingNodeIds.removeAll(readyNodeIds);
            }
            return startingNodeIds.isEmpty();
        });
    }

    private void runOnLinks(ServerStep.OnLinks step, Links links, Runnable startedCallback)
            throws InterruptedException {
        switch (step) {
            case ServerStep.HealLink _ -> setPartitioned(links, false);
            case ServerStep.PartitionLink partition -> {
                setPartitioned(links, true);
                startedCallback.run();
                if (partition.durationSeconds() > 0) {
                    sleepSeconds(partition.durationSeconds());
                    setPartitioned(links, false);
                }
            }
            case ServerStep.FlapLink flap -> {
                double periodSeconds = flap.downSeconds() + flap.upSeconds();
                for (double remaining = flap.durationSeconds(); remaining > 0; remaining -= periodSeconds) {
                    setPartitioned(links, true);
                    startedCallback.run();
                    sleepSeconds(Math.min(flap.downSeconds(), remaining));
                    setPartitioned(links, false);
                    sleepSeconds(Math.min(flap.upSeconds(), remaining - flap.downSeconds()));
                }
            }
        }
    }

    private void setPartitioned(Links links, boolean isPartitioned) {
        long startedMicros = ReferenceClock.getMicros();
        for (String sourceId : links.sourceIds()) {
            for (String destinationId : links.destinationIds()) {
                cluster.getNetwork().setPartitioned(sourceId, destinationId, isPartitioned);
                if (links.direction() == ServerStep.Direction.BOTH) {
                    cluster.getNetwork().setPartitioned(destinationId, sourceId, isPartitioned);
                }
            }
        }
        recordFault(
                startedMicros,
                isPartitioned ? ServerStep.PARTITION_LINK : ServerStep.HEAL_LINK,
                links.sourceIds(),
                links.destinationIds(),
                EnumNames.formatConstant(links.direction()));
    }

    private List<String> selectNodeIds(ServerSelector selector) {
        List<String> savedNodeIds = selector.subsetOf() == null
                ? NodeProcesses.listProcessIds(config)
                : Objects.requireNonNull(nodeIdsBySavedName.get(selector.subsetOf()));
        List<String> selected = new ArrayList<>();
        for (String site : selector.listSites(config)) {
            if (selector.connector() != null
                    || (selector.subsetOf() != null && !config.getNodeIds().containsAll(savedNodeIds))) {
                selected.addAll(selectConnectorProcessIds(selector, site, savedNodeIds));
                continue;
            }
            List<String> matching = config.getSiteNodes(site).stream()
                    .filter(createZoneFilter(site, selector.zone()))
                    .map(NodeConfig::id)
                    .filter(savedNodeIds::contains)
                    .filter(id -> selector.node() == null || id.equals(selector.node()))
                    .toList();
            if (selector.role() == ServerSelector.Role.ALL || matching.isEmpty()) {
                selected.addAll(matching);
                continue;
            }
            // A site without a leader has no node in that role; the step then skips it, and the history shows that.
            Optional<String> leaderId = waitForLeader(site);
            boolean isLeaderExpected = selector.role() == ServerSelector.Role.LEADER;
            matching.stream()
                    .filter(id -> leaderId.equals(Optional.of(id)) == isLeaderExpected && isRunning(id))
                    .findFirst()
                    .ifPresent(selected::add);
        }
        return selected;
    }

    private List<String> selectConnectorProcessIds(ServerSelector selector, String region, List<String> savedIds) {
        String name = Objects.requireNonNullElse(selector.connector(), ServerSelector.ALL_CONNECTORS);
        return config.connectors().stream()
                .filter(connector -> name.equals(ServerSelector.ALL_CONNECTORS) || name.equals(connector.name()))
                .flatMap(connector -> connector.listProcesses(region).stream()
                        .skip(selector.role() == ServerSelector.Role.FOLLOWER ? 1 : 0)
                        .limit(selector.role() == ServerSelector.Role.ALL ? Long.MAX_VALUE : 1))
                .map(ConnectorProcessConfig::id)
                .filter(id -> savedIds.contains(id) && (selector.node() == null || id.equals(selector.node())))
                .toList();
    }

    private Predicate<NodeConfig> createZoneFilter(String site, @Nullable String zone) {
        if (!ServerSelector.LEADER_ZONE.equals(zone)) {
            return node -> zone == null || zone.equals(node.zone());
        }
        Optional<NodeConfig> leader = waitForLeader(site).map(config::getNode);
        return node -> leader.filter(node::sharesZoneWith).isPresent();
    }

    private Optional<String> waitForLeader(String site) {
        List<String> leaderIds = new ArrayList<>();
        Polling.waitUntil(ELECTION_TIMEOUT, () -> {
            List<String> runningNodeIds = config.getVoters(site).stream()
                    .map(NodeConfig::id)
                    .filter(this::isRunning)
                    .toList();
            monitor.getNodes(runningNodeIds).values().stream()
                    .filter(node -> ClusterMonitor.getSiteLog(node).isLeader())
                    .max(Comparator.comparingLong(
                            node -> ClusterMonitor.getSiteLog(node).term()))
                    .map(NodeInfo::nodeId)
                    .ifPresent(leaderIds::add);
            return !leaderIds.isEmpty();
        });
        return leaderIds.stream().findFirst();
    }

    private boolean isRunning(String nodeId) {
        return !cluster.getPausedNodeIds().contains(nodeId)
                && !cluster.getUnpoweredNodeIds().contains(nodeId);
    }

    private void recordFault(
            long startedMicros, String action, List<String> nodeIds, List<String> peerIds, @Nullable String detail) {
        history.appendRecord(
                HistoryFile.SERVER_FAULTS,
                new ServerFaultRecord(
                        startedMicros,
                        ReferenceClock.getMicros(),
                        action,
                        describeServers(nodeIds),
                        describeServers(peerIds),
                        detail));
        progressListener.accept(action + " " + nodeIds + (peerIds.isEmpty() ? "" : " to " + peerIds)
                + (detail == null ? "" : " " + detail));
    }

    private List<ServerFaultRecord.Server> describeServers(List<String> nodeIds) {
        return nodeIds.stream()
                .map(id -> ServerFaultRecord.Server.describeProcess(config, id))
                .toList();
    }

    private static void sleepSeconds(double seconds) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(Math.round(seconds * 1e6));
    }
}
