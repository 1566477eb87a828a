package io.gridshed.cli.bench;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.simulator.runner.MetricsPage;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The resources that one node uses.
 *
 * @param oldHeapBytes of G1's old generation, which includes garbage
 * @param maxPauseSeconds the longest garbage collection of about the last two minutes
 */
record NodeUsage(
        double startSeconds,
        double uptimeSeconds,
        double cpuSeconds,
        double oldHeapBytes,
        double residentBytes,
        double maxPauseSeconds,
        double openFileCount,
        double logLineCount) {
    /** Returns the usage of each node that answers, by its identifier. */
    static Map<String, NodeUsage> measureNodes(ClusterDirectory directory) throws IOException {
        ClusterConfig config = directory.readConfig();

        Map<String, NodeUsage> usageByNodeId = new LinkedHashMap<>();
        for (NodeConfig node : config.nodes()) {
            try (var client = OperatorClient.connectToSite(directory, List.of(node), Duration.ofSeconds(5))) {
                MetricsPage metrics = MetricsPage.fetchPage(client);

                usageByNodeId.put(
                        node.id(),
                        new NodeUsage(
                                metrics.getSum("process_start_time_seconds"),
                                metrics.getSum("process_uptime_seconds"),
                                metrics.getSum("process_cpu_time") / 1e9,
                                metrics.findSum("jvm_memory_used_bytes{area=\"heap\",id=\"G1 Old Gen\"")
                                        .orElse(0.0),
                                metrics.findSum("process_resident_memory_bytes").orElse(0.0),
                                metrics.findMaximum("jvm_gc_pause_seconds_max").orElse(0.0),
                                metrics.getSum("process_files_open_files"),
                                metrics.findSum("gridshed_logged_messages_total")
                                        .orElse(0.0)));
            } catch (ProblemException _) {
                // The report lists a node without figures as a failure.
            }
        }
        return usageByNodeId;
    }
}
