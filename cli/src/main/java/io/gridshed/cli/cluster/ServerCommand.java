package io.gridshed.cli.cluster;

import com.github.luben.zstd.util.Native;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.region.RegionNode;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code server} command. */
@Command(name = "server", description = "Run one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
    /** Ratis waits for its event loops to be idle, which took up to 20 s while peers kept sending. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's cluster.yaml.")
    private Path configFile;

    @Option(names = "--node", required = true, paramLabel = "ID", description = "The node's identifier in that file.")
    private String nodeId;

    @Option(
            names = NodeProcesses.SUPERVISED_OPTION,
            description = "Exit when standard input closes, so that the node cannot outlive its parent process.")
    private boolean isSupervised;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Virtual threads are not preempted, so the few scans that may run at once each need a carrier of their own.
        System.getProperties()
                .putIfAbsent(
                        "jdk.virtualThreadScheduler.parallelism",
                        Integer.toString(Runtime.getRuntime().availableProcessors() + 6));
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
        if (isSupervised) {
            Thread.ofPlatform().name("parent-monitor").daemon().start(ServerCommand::haltAtEndOfInput);
        }
        // Otherwise a library that cannot be loaded would stop the node at its first use, possibly during an event.
        Native.load();
        var directory = new ClusterDirectory(configFile);
        ClusterConfig config = directory.readConfig();
        NodeConfig nodeConfig = config.getNode(nodeId);
        // The device port is bound first, so that the requests that arrive during the start can be answered.
        StartupListener listener = nodeConfig.isCenter() ? null : StartupListener.startListening(config, nodeConfig);
        NodeContext context = NodeContext.openContext(directory, nodeId);
        AutoCloseable node = listener == null ? CenterNode.startNode(context) : RegionNode.startNode(context, listener);
        ProcessMetrics.registerMetrics(context.metrics());
        Logger logger = LoggerFactory.getLogger(ServerCommand.class);
        logger.info("Started node={} operator_api={}", nodeId, context.node().getOperatorUri());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, logger), "shutdown"));
        Thread.currentThread().join();
        return ExitStatus.SUCCESS;
    }

    /** Stopping early is safe: everything acknowledged is on disk, and every start recovers as after a crash. */
    private static void stopNode(AutoCloseable node, Logger logger) {
        Uninterruptibles.joinUninterruptibly(
                Thread.ofPlatform().name("close").start(() -> closeNode(node, logger)), CLOSE_TIMEOUT);
        logger.info("Stopped");
    }

    private static void closeNode(AutoCloseable node, Logger logger) {
        try {
            node.close();
        } catch (Exception e) {
            logger.warn("The node did not stop cleanly", e);
        }
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().halt(ExitStatus.SUCCESS);
    }
}
