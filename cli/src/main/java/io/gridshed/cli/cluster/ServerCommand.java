package io.gridshed.cli.cluster;

import com.github.luben.zstd.util.Native;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.server.RunningNode;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code server} command. */
@Command(name = "server", description = "Run one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's cluster.yaml.")
    private Path configFile;

    @Option(names = "--node", required = true, paramLabel = "ID", description = "The node's identifier in that file.")
    private String nodeId;

    @Mixin
    private ServerProcess server;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Virtual threads are not preempted, so the few scans that may run at once each need a carrier of their own.
        System.getProperties()
                .putIfAbsent(
                        "jdk.virtualThreadScheduler.parallelism",
                        Integer.toString(Runtime.getRuntime().availableProcessors() + 6));
        server.installFailureHandlers();
        // Otherwise a library that cannot be loaded would stop the node at its first use, possibly during an event.
        Native.load();
        var directory = new ClusterDirectory(configFile);
        ClusterConfig config = directory.readConfig();
        NodeConfig nodeConfig = config.getNode(nodeId);
        // The device port is bound first, so that the requests that arrive during the start can be answered.
        StartupListener listener = nodeConfig.isCenter() ? null : StartupListener.startListening(config, nodeConfig);
        NodeContext context = NodeContext.openContext(directory, nodeId);
        RunningNode node = listener == null ? CenterNode.startNode(context) : CellNode.startNode(context, listener);
        return server.runUntilStopped(
                node,
                node.getExitReason(),
                context.metrics(),
                "node=" + nodeId + " operator_api=" + context.node().getOperatorUri());
    }
}
