package io.gridshed.cli.cluster;

import com.google.common.collect.Maps;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Show every node's state. Exits with 1 unless all are ready.")
final class StatusCommand implements Callable<Integer> {
    private static final String READY = "ready";
    private static final String ROW_FORMAT = "%-14s %-12s %-10s %-8s %-12s %s%n";

    /**
     * @param processId known only for a node that was started on this machine by {@code cluster up}
     * @param siteTolerance that of the site's ready voters; null unless all its voters are selected
     */
    record NodeStatus(
            String nodeId,
            String site,
            @Nullable String zone,
            String state,
            @Nullable String role,
            @Nullable Long processId,
            URI address,
            @Nullable FaultTolerance siteTolerance) {}

    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NodeSelection selection;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Wait this long for the nodes to be ready.")
    private int waitSeconds;

    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        var processes = new NodeProcesses(directory, config.nodes().size());
        List<NodeStatus> statuses;
        Map<String, FaultTolerance> tolerancesBySite = new LinkedHashMap<>();
        try (var monitor = new ClusterMonitor(directory, config)) {
            List<NodeConfig> nodes = selection.selectNodes(config);
            List<String> nodeIds = nodes.stream().map(NodeConfig::id).toList();
            Map<String, NodeInfo> answers =
                    awaitReadyNodes(() -> monitor.getNodes(nodeIds), nodeIds.size(), Duration.ofSeconds(waitSeconds));
            nodeIds.stream()
                    .filter(nodeId -> !answers.containsKey(nodeId))
                    .forEach(nodeId ->
                            command.commandLine().getErr().println(nodeId + ": " + monitor.getLastFailure(nodeId)));
            Set<String> readyNodeIds =
                    Maps.filterValues(answers, NodeInfo::isReady).keySet();
            for (String site : config.getSiteNames()) {
                if (nodes.containsAll(config.getVoters(site))) {
                    tolerancesBySite.put(
                            site,
                            FaultTolerance.computeTolerance(
                                    config.getVoters(site), voter -> readyNodeIds.contains(voter.id())));
                }
            }
            statuses = nodes.stream()
                    .map(node ->
                            createStatus(node, answers.get(node.id()), processes, tolerancesBySite.get(node.site())))
                    .toList();
        }
        PrintWriter output = command.commandLine().getOut();
        if (isJson) {
            output.println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(statuses));
        } else {
            output.printf(ROW_FORMAT, "NODE", "STATE", "ROLE", "PID", "ZONE", "ADDRESS");
            for (NodeStatus node : statuses) {
                output.printf(
                        ROW_FORMAT,
                        node.nodeId(),
                        node.state(),
                        Objects.toString(node.role(), "-"),
                        Objects.toString(node.processId(), "-"),
                        Objects.toString(node.zone(), "-"),
                        node.address());
            }
            tolerancesBySite.forEach((site, tolerance) -> output.println(tolerance.formatSummary(site)));
        }
        return statuses.stream().allMatch(node -> node.state().equals(READY)) ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static NodeStatus createStatus(
            NodeConfig node, @Nullable NodeInfo answer, NodeProcesses processes, @Nullable FaultTolerance tolerance) {
        Long processId =
                processes.findProcess(node.id()).map(ProcessHandle::pid).orElse(null);
        if (answer == null) {
            return new NodeStatus(
                    node.id(),
                    node.site(),
                    node.zone(),
                    "unreachable",
                    null,
                    processId,
                    node.getOperatorUri(),
                    tolerance);
        }
        String role =
                ClusterMonitor.getSiteLog(answer).isLeader() ? "leader" : node.isVoter() ? "follower" : "non_voter";
        String state = answer.isReady() ? READY : answer.isDraining() ? "draining" : "not_ready";
        return new NodeStatus(
                node.id(), node.site(), node.zone(), state, role, processId, node.getOperatorUri(), tolerance);
    }

    /** Returns the first answers in which {@code nodeCount} nodes are ready, or the last ones within {@code timeout}. */
    static Map<String, NodeInfo> awaitReadyNodes(
            Supplier<Map<String, NodeInfo>> getNodes, int nodeCount, Duration timeout) {
        Map<String, NodeInfo> answers = new HashMap<>();
        Polling.waitUntil(timeout, () -> {
            answers.clear();
            answers.putAll(getNodes.get());
            return Maps.filterValues(answers, NodeInfo::isReady).size() == nodeCount;
        });
        return answers;
    }
}
