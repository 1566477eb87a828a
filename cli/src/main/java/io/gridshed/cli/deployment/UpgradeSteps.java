package io.gridshed.cli.deployment;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cli.cluster.NodeDrainer;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.UpgradeClient;
import io.gridshed.client.operator.UpgradeStatus;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LogKind;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Performs the steps of a rolling upgrade on a local cluster, as an operator would. Thread-safe. */
record UpgradeSteps(FaultyCluster cluster, ClusterMonitor monitor, Consumer<String> progressListener) {
    private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(30);

    /** Starts a process that has been stopped, and records that in the history. */
    @FunctionalInterface
    interface ProcessStarter {
        void startProcess(String processId, long stoppedMicros) throws IOException;
    }

    /** Returns when every process of {@code processIds} is ready on its new release. */
    void changeRelease(List<String> processIds, ServerStep.ChangeRelease change, ProcessStarter starter) {
        ClusterConfig config = cluster.getConfig();
        Multimaps.index(
                        processIds,
                        id -> ServerFaultRecord.Server.describeProcess(config, id)
                                .site())
                .asMap()
                .values()
                .stream()
                .map(siteIds -> CompletableFuture.runAsync(
                        () -> siteIds.forEach(id -> restartProcess(id, change, starter)),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList()
                .forEach(Futures::awaitResult);
    }

    void finalizeUpgrade(boolean isRefusalExpected) throws IOException {
        try (var client = OperatorClient.connectToSite(cluster.getDirectory(), ClusterConfig.CENTER)) {
            var upgrade = new UpgradeClient(client);
            // After a partition, the center reconnects to a node only when its last handshake has timed out.
            Polling.waitUntil(
                    RECONNECT_TIMEOUT,
                    () -> isRefusalExpected || upgrade.getStatus().state() != UpgradeStatus.State.NOT_READY);
            UpgradeStatus status = upgrade.finalizeUpgrade();
            if (isRefusalExpected) {
                throw new IOException("finalize_upgrade has is_refusal_expected, but gave " + status);
            }
            progressListener.accept("finalize_upgrade "
                    + status.sites().stream()
                            .map(site -> site.name() + "=" + site.clusterVersion())
                            .collect(Collectors.joining(", ", "{", "}")));
        } catch (ProblemException e) {
            if (!isRefusalExpected || !e.getProblem().hasType(ProblemType.REFUSED)) {
                throw new IOException("finalize_upgrade failed: " + e.getMessage(), e);
            }
            progressListener.accept(
                    "finalize_upgrade was refused: " + e.getProblem().detail());
        }
    }

    void compareReplicas(List<String> processIds) throws IOException {
        var comparison = new ReplicaComparison(cluster.getDirectory());
        for (String site : cluster.getConfig().getSiteNames()) {
            List<NodeConfig> voters = cluster.getConfig().getVoters(site).stream()
                    .filter(voter -> processIds.contains(voter.id()))
                    .toList();
            for (LogKind log : voters.isEmpty() ? List.<LogKind>of() : LogKind.getKinds(voters.getFirst())) {
                progressListener.accept("compare_replicas: " + comparison.compareReplicas(voters, log));
            }
        }
    }

    private void restartProcess(String processId, ServerStep.ChangeRelease change, ProcessStarter starter) {
        Optional<NodeConfig> node = cluster.getConfig().findNode(processId);
        try {
            if (node.isPresent()) {
                Uninterruptibles.sleepUninterruptibly(
                        Duration.ofMillis(node.get().isCenter() ? 0 : Math.round(1000 * change.pauseSeconds())));
                awaitReadiness(Lists.transform(
                        cluster.getConfig().getSiteNodes(node.get().site()), NodeConfig::id));
                if (change.shouldDrain()) {
                    NodeDrainer.drainWithDefaults(cluster.getDirectory(), node.get(), monitor, progressListener);
                } else {
                    transferLeadership(node.get());
                }
            }
            long stoppedMicros = ReferenceClock.getMicros();
            cluster.getProcesses().stopNodes(List.of(processId));
            cluster.setRelease(processId, change.release());
            starter.startProcess(processId, stoppedMicros);
            awaitReadiness(List.of(processId));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void transferLeadership(NodeConfig node) {
        try (var client = OperatorClient.connectToSite(
                cluster.getDirectory(), List.of(node), OperatorClient.DEFAULT_RETRY_TIMEOUT)) {
            if (node.isVoter()) {
                var _ = client.sendRequest(
                        ApiRequest.createRequest("POST", LogRoutes.LEADERSHIP_TRANSFER_PATH), LogRoutes.Members.class);
            }
        }
    }

    private void awaitReadiness(List<String> processIds) throws IOException {
        if (!Polling.waitUntil(
                READINESS_TIMEOUT,
                () -> !cluster.describeCrashes().isEmpty()
                        || monitor.listReadyIds(processIds).size() == processIds.size())) {
            throw new IOException(
                    "processes=%s are not all ready after %d s".formatted(processIds, READINESS_TIMEOUT.toSeconds()));
        }
        if (!cluster.describeCrashes().isEmpty()) {
            throw new IOException(String.join("; ", cluster.describeCrashes()));
        }
    }
}
