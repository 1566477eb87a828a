package io.gridshed.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.function.Supplier;

/** Drains one node through its API, while its site can spare it. */
public final class NodeDrainer implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Outlasts an election, during which no node is ready. */
    private static final Duration SHORTFALL_TIMEOUT = Duration.ofSeconds(10);

    /** A node could not be drained or has not returned, or the command has stopped for another node. */
    static final class StoppedException extends Exception {
        StoppedException(String message) {
            super(message);
        }
    }

    private final NodeConfig node;
    private final ClusterMonitor monitor;
    private final DrainOptions options;
    private final Consumer<String> progressListener;
    private final OperatorClient client;

    /** When the site could last spare the node. */
    private long marginNanos;

    NodeDrainer(
            ClusterDirectory directory,
            NodeConfig node,
            ClusterMonitor monitor,
            DrainOptions options,
            Consumer<String> progressListener) {
        this.node = node;
        this.monitor = monitor;
        this.options = options;
        this.progressListener = progressListener;
        client = OperatorClient.connectToSite(directory, List.of(node), OperatorClient.DEFAULT_RETRY_TIMEOUT);
    }

    /** Returns once {@code node} has drained, as {@code cluster restart} does by default. The caller stops the node. */
    public static void drainWithDefaults(
            ClusterDirectory directory, NodeConfig node, ClusterMonitor monitor, Consumer<String> progressListener)
            throws IOException {
        try (var drainer = new NodeDrainer(directory, node, monitor, new DrainOptions(), progressListener)) {
            var _ = drainer.drainNode(directory.readConfig(), () -> false);
        } catch (StoppedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Waits until the site can spare the node. {@code config} is as in {@link SiteMargin#findShortfall}. */
    void awaitMargin(ClusterConfig config, BooleanSupplier isStopped) throws StoppedException {
        waitUntilNoObstacle(() -> options.margin.findShortfall(config, node, monitor), isStopped);
    }

    /**
     * Returns once the node has drained and its site can still spare it. A failure ends the drain.
     *
     * @return false for a node of 0.3.0, which has handed over only its leadership
     */
    boolean drainNode(ClusterConfig config, BooleanSupplier isStopped) throws StoppedException {
        awaitMargin(config, isStopped);
        marginNanos = System.nanoTime();
        try {
            waitUntilNoObstacle(() -> renewDrain(config), isStopped);
            return true;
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
        return false;
    }

    /** Has the drained node exit. Only its return shows whether a request without an answer has arrived. */
    void requestRestart() {
        try {
            var _ = client.sendRequest(ApiRequest.createRequest("POST", DrainStatus.RESTART_PATH), DrainStatus.class);
        } catch (ProblemException e) {
            if (e.getProblem().status() < 500) {
                throw e;
            }
            progressListener.accept(node.id() + ": " + e.getProblem().detail());
        }
    }

    /** Polls {@code findObstacle} until it is empty, and reports each new obstacle. */
    void waitUntilNoObstacle(Supplier<Optional<String>> findObstacle, BooleanSupplier isStopped)
            throws StoppedException {
        long deadlineNanos =
                System.nanoTime() + Duration.ofSeconds(options.timeoutSeconds).toNanos();
        String reportedObstacle = "";
        for (; !isStopped.getAsBoolean(); Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
            Optional<String> obstacle = findObstacle.get();
            if (obstacle.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new StoppedException(
                        "%s: Timed out after %d s. %s".formatted(node.id(), options.timeoutSeconds, obstacle.get()));
            }
            if (!obstacle.get().equals(reportedObstacle)) {
                reportedObstacle = obstacle.get();
                progressListener.accept(node.id() + ": " + reportedObstacle);
            }
        }
        throw new StoppedException(node.id() + ": Left running.");
    }

    @Override
    public void close() {
        client.close();
    }

    /** A site that has lost another node needs this one, so the drain ends until that node is back. */
    private Optional<String> renewDrain(ClusterConfig config) {
        Optional<String> shortfall = options.margin.findShortfall(config, node, monitor);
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
            progressListener.accept(node.id() + ": The drain ends within 30 s. "
                    + e.getProblem().detail());
        }
    }
}
