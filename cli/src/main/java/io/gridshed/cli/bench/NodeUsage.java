package io.gridshed.cli.bench;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.cluster.NodeProcesses;
import io.gridshed.simulator.runner.MetricsPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The resources that one node uses.
 *
 * @param heapBytes includes garbage
 * @param logBytes null unless the node's log is in the cluster's directory
 */
record NodeUsage(
        double startSeconds,
        double heapBytes,
        double openFileCount,
        @Nullable Long logBytes) {
    /** Returns the usage of each node that answers, by its identifier. */
    static Map<String, NodeUsage> measureNodes(ClusterDirectory directory) throws IOException {
        ClusterConfig config = directory.readConfig();
        var processes = new NodeProcesses(directory, config.nodes().size());
        Map<String, NodeUsage> usageByNodeId = new LinkedHashMap<>();
        for (NodeConfig node : config.nodes()) {
            try (var client = OperatorClient.connectToSite(directory, List.of(node), Duration.ofSeconds(5))) {
                MetricsPage metrics = MetricsPage.fetchPage(client);
                Path logFile = processes.getLogFile(node.id());
                usageByNodeId.put(
                        node.id(),
                        new NodeUsage(
                                metrics.getSum("process_start_time_seconds"),
                                metrics.getSum("jvm_memory_used_bytes{area=\"heap\""),
                                metrics.getSum("process_files_open_files"),
                                Files.exists(logFile) ? Files.size(logFile) : null));
            } catch (ProblemException _) {
                // The report lists a node without figures as a failure.
            }
        }
        return usageByNodeId;
    }
}
