package io.gridshed.cli.cluster;

import io.gridshed.cli.cluster.StepWaiter.StoppedException;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.DrainStatus;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.server.log.LogRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Drains one node through its API, while its site can spare it. */
public final class NodeDrainer implements AutoCloseable {
    /** Outlasts an election, during which no node is ready. */
    private static final Duration SHORTFALL_TIMEOUT = Duration.ofSeconds(10);

    private final NodeConfig node;
    private final ClusterMonitor monitor;
    private final SiteMargin margin;
    private final StepWaiter waiter;
    private final OperatorClient client;

    /** When the site could last spare the node. */
    private long marginNanos;

    NodeDrainer(
            ClusterDirectory directory, NodeConfig node, ClusterMonitor monitor, SiteMargin margin, StepWaiter waiter) {
        this.node = node;
        this.monitor = monitor;
        this.margin = margin;
        this.waiter = waiter;
        client = OperatorClient.connectToSite(directory, List.of(node), OperatorClient.DEFAULT_RETRY_TIMEOUT);
    }

    /** Returns once {@code node} has drained, as {@code cluster restart} does by default. The caller stops the node. */
    public static void drainWithDefaults(
            ClusterDirectory directory, NodeConfig node, ClusterMonitor monitor, Consumer<String> progressListener)
            throws IOException {
        var options = new DrainOptions();
        try (var drainer = new NodeDrainer(
                directory, node, monitor, options.margin, options.createWaiter(node.id(), progressListener))) {
            drainer.drainNode(directory.readConfig(), () -> false);
        } catch (StoppedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Waits until the site can spare the node. {@code config} is as in {@link SiteMargin#findShortfall}. */
    void awaitMargin(ClusterConfig config, BooleanSupplier isStopped) throws StoppedException {
        waiter.waitUntilNoObstacle(() -> margin.findShortfall(config, node, monitor), isStopped);
    }

    /**
     * Returns once the node has drained and its site can still spare it. A failure ends the drain. A node of 0.3.0 hands
     * over only its leadership.
     */
    void drainNode(ClusterConfig config, BooleanSupplier isStopped) throws StoppedException {
        awaitMargin(config, isStopped);
        marginNanos = System.nanoTime();
        try {
            waiter.waitUntilNoObstacle(() -> renewDrain(config), isStopped);
            return;
        } catch (StoppedException e) {
            endDrain();
            throw e;
        } catch (ProblemException e) {
            if (!e.getProblem().hasType(ProblemType.NOT_FOUND)) {
                throw e;
            }
        }
        if (node.isVoter() && config.getVoters(node.site()).size() > 1) {
            var _ = client.sendRequest(
                    ApiRequest.createRequest("POST", LogRoutes.LEADERSHIP_TRANSFER_PATH), LogRoutes.Members.class);
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** A site that has lost another node needs this one, so the drain ends until that node is back. */
    private Optional<String> renewDrain(ClusterConfig config) {
        Optional<String> shortfall = margin.findShortfall(config, node, monitor);
        if (shortfall.isEmpty()) {
            marginNanos = System.nanoTime();
        } else if (System.nanoTime() - marginNanos > SHORTFALL_TIMEOUT.toNanos()) {
            endDrain();
            return shortfall;
        }
        List<DrainStatus.Work> pendingWork = client.sendRequest(
                        ApiRequest.createRequest("PUT", DrainStatus.PATH), DrainStatus.class)
                .pendingWork();
        return pendingWork.isEmpty()
                ? shortfall
                : Optional.of("Handing over: "
                        + String.join(
                                ", ",
                                pendingWork.stream()
                                        .map(EnumNames::formatConstant)
                                        .toList())
                        + ".");
    }

    private void endDrain() {
        try {
            var _ = client.sendRequest(ApiRequest.createRequest("DELETE", DrainStatus.PATH), DrainStatus.class);
        } catch (ProblemException e) {
            waiter.reportProgress(
                    "The drain ends within 30 s. " + e.getProblem().detail());
        }
    }
}
