package io.gridshed.cli.deployment;

import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Performs the server steps of a timeline on the nodes of this machine, and records them in the history. Thread-safe. */
public final class ServerStepRunner {

    private final FaultyCluster cluster;
    private final ClusterConfig config;
    private final ClusterMonitor monitor;
    private final HistoryWriter history;
    private final UpgradeSteps upgradeSteps;
    private final Consumer<String> progressListener;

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
    public void runStep(ServerStep step, ServerSelections.Selection selection, Runnable startedCallback)
            throws IOException, InterruptedException {
        switch (step) {
            case ServerStep.OnServers onServers -> {
                List<String> nodeIds = listOwnIds(selection.nodeIds());
                if (!nodeIds.isEmpty() || cluster.ownsAllNodes()) {
                    runOnServers(onServers, nodeIds, startedCallback);
                }
            }
            case ServerStep.OnLinks onLinks ->
                runOnLinks(
                        onLinks,
                        new Links(selection.nodeIds(), selection.peerIds(), onLinks.direction()),
                        startedCallback);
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

    /** Of several machines, each blocks and records what its own nodes receive. */
    private void setPartitioned(Links links, boolean isPartitioned) {
        if (cluster.ownsAllNodes()) {
            applyPartition(links, isPartitioned);
            return;
        }
        applyIncomingPartition(links.sourceIds(), links.destinationIds(), isPartitioned);
        if (links.direction() == ServerStep.Direction.BOTH) {
            applyIncomingPartition(links.destinationIds(), links.sourceIds(), isPartitioned);
        }
    }

    private void applyIncomingPartition(List<String> sourceIds, List<String> destinationIds, boolean isPartitioned) {
        if (!listOwnIds(destinationIds).isEmpty()) {
            applyPartition(
                    new Links(sourceIds, listOwnIds(destinationIds), ServerStep.Direction.ONE_WAY), isPartitioned);
        }
    }

    private List<String> listOwnIds(List<String> ids) {
        return ids.stream().filter(cluster.getOwnIds()::contains).toList();
    }

    private void applyPartition(Links links, boolean isPartitioned) {
        long startedMicros = ReferenceClock.getMicros();
        cluster.getNetwork().setPartitioned(links.sourceIds(), links.destinationIds(), isPartitioned);
        if (links.direction() == ServerStep.Direction.BOTH) {
            cluster.getNetwork().setPartitioned(links.destinationIds(), links.sourceIds(), isPartitioned);
        }
        recordFault(
                startedMicros,
                isPartitioned ? ServerStep.PARTITION_LINK : ServerStep.HEAL_LINK,
                links.sourceIds(),
                links.destinationIds(),
                EnumNames.formatConstant(links.direction()));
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
