package io.gridshed.cli;

import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.NodeContext;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/**
 * The workload from which {@code run-server.sh} creates the JDK's AOT cache: a small cluster and a fleet in one JVM, on
 * loopback. The cache holds the classes that this loads, already linked, and the profiles of its hot methods.
 */
public final class TrainingRun {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);
    private static final String FLEET_COMMAND =
            "fleet run --device-count=3000 --set=telemetry.history_h=0 --set=fleet.mqtt_fraction=0.01";

    private final Path dataDirectory;

    private TrainingRun(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    /** The only argument is a new directory for the cluster. */
    public static void main(String[] arguments) throws IOException {
        Main.configureLogging();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
        new TrainingRun(Path.of(arguments[0])).runWorkload();
        System.exit(ExitStatus.SUCCESS);
    }

    /** Runs an event, restarts every node from a snapshot, and cancels the event. */
    private void runWorkload() throws IOException {
        runUntilSuccess("cluster init --base-port=0 --regions=north --center-nodes=1 --reading-interval=5");
        List<Closer> nodes = startNodes();
        startFleet("--duration-s=0 --enroll").join();
        CompletableFuture<Void> fleet = startFleet("--duration-s=8");
        runUntilSuccess("event create --event-id=first --target-mw=0.3 --duration=1h --confirm");
        runUntilSuccess("event create --event-id=second --target-mw=0.3 --duration=1h --confirm");
        runUntilSuccess("event status first");
        runUntilSuccess("event cancel first");
        fleet.join();
        // A backup makes each log take a snapshot.
        runUntilSuccess("backup create", dataDirectory.resolve("backup").toString());
        stopNodes(nodes);
        startNodes();
        runUntilSuccess("event cancel second");
    }

    /** The command interrupts its thread when the JVM exits, so it gets a thread of its own. */
    private CompletableFuture<Void> startFleet(String options) {
        return CompletableFuture.runAsync(
                () -> runUntilSuccess(FLEET_COMMAND + " " + options), Thread.ofPlatform()::start);
    }

    private List<Closer> startNodes() throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        List<Closer> nodes = new ArrayList<>();
        for (String nodeId : directory.readConfig().getNodeIds()) {
            Closer closer = Closer.create();
            NodeContext context = NodeContext.openContext(directory, nodeId);
            closer.register(context::close);
            closer.register(context.node().isCenter() ? CenterNode.startNode(context) : CellNode.startNode(context));
            nodes.add(closer);
        }
        runUntilSuccess("cluster status");
        runUntilSuccess("region status");
        return nodes;
    }

    /** A node that fails to stop keeps its ports, and so fails the next start. */
    private static void stopNodes(List<Closer> nodes) {
        try (var executor = Executors.newCachedThreadPool()) {
            for (Closer node : nodes) {
                var _ = executor.submit(() -> {
                    node.close();
                    return node;
                });
            }
        }
    }

    /** The run has the lowest priority, so on a busy machine any command can time out. */
    private void runUntilSuccess(String command, String... moreArguments) {
        List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(command));
        arguments.addAll(List.of(moreArguments));
        arguments.add("--data-dir=" + dataDirectory);
        if (!Polling.waitUntil(
                COMMAND_TIMEOUT, () -> Main.runCommand(arguments.toArray(String[]::new)) == ExitStatus.SUCCESS)) {
            throw new IllegalStateException("command=\"" + command + "\" failed for timeout=" + COMMAND_TIMEOUT);
        }
    }
}
