package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "restart",
        description = {
            "Drain and restart the nodes, one of each site at a time. Exits with 1 at the first that does not return.",
            "A node exits with status 75, and its supervisor must start it again. This command does so for those of"
                    + " 'cluster up'."
        })
final class RestartCommand implements Callable<Integer> {
    private static final String PLAN_FILE_NAME = "restart-plan.yaml";

    /** The processes to replace. One that has been replaced by now, by whatever means, needs no restart. */
    record Plan(List<PlannedNode> nodes) {}

    /** @param startedAt null for a node of 0.3.0, or one that did not answer */
    record PlannedNode(String nodeId, @Nullable Instant startedAt) {}

    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NodeSelection selection;

    @Mixin
    private DrainOptions options;

    @Option(names = "--resume", description = "Restart only the nodes that the last restart has left.")
    private boolean shouldResume;

    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        Path planFile = directory.resolvePath(PLAN_FILE_NAME);
        PrintWriter progress = command.commandLine().getErr();
        RollingRestart.Report report;
        try (var monitor = new ClusterMonitor(directory, config)) {
            List<NodeConfig> nodes = selection.selectNodes(config);
            Map<String, NodeInfo> answers =
                    monitor.getNodes(nodes.stream().map(NodeConfig::id).toList());
            if (shouldResume) {
                nodes = selectRemainingNodes(nodes, answers, planFile);
            }
            for (NodeConfig node : nodes) {
                options.margin.checkSiteSize(config, node);
            }
            if (!shouldResume) {
                writePlan(nodes, answers, planFile);
            }
            report = new RollingRestart(directory, config, monitor, options, progress::println).restartNodes(nodes);
        }
        printReport(report);
        return report.failures().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static void writePlan(List<NodeConfig> nodes, Map<String, NodeInfo> answers, Path planFile)
            throws IOException {
        var plan = new Plan(nodes.stream()
                .map(node -> new PlannedNode(
                        node.id(),
                        answers.containsKey(node.id()) ? answers.get(node.id()).startedAt() : null))
                .toList());
        DurableFiles.replaceFile(planFile, Mappers.YAML.writeValueAsBytes(plan));
    }

    private static List<NodeConfig> selectRemainingNodes(
            List<NodeConfig> nodes, Map<String, NodeInfo> answers, Path planFile) {
        Checks.checkInput(Files.exists(planFile), "--resume needs an earlier restart, but " + planFile + " is missing");
        List<String> remainingIds = Mappers.readYamlFile(planFile, Plan.class).nodes().stream()
                .filter(planned -> {
                    NodeInfo answer = answers.get(planned.nodeId());
                    return answer == null
                            || !answer.isReady()
                            || Objects.equals(answer.startedAt(), planned.startedAt());
                })
                .map(PlannedNode::nodeId)
                .toList();
        return nodes.stream().filter(node -> remainingIds.contains(node.id())).toList();
    }

    private void printReport(RollingRestart.Report report) throws IOException {
        PrintWriter output = command.commandLine().getOut();
        if (isJson) {
            output.println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(report));
            return;
        }
        report.failures().forEach(output::println);
        output.println("Restarted " + report.restartedNodes().size() + " nodes.");
        if (!report.remainingNodeIds().isEmpty()) {
            output.println("Remaining: " + String.join(", ", report.remainingNodeIds())
                    + ". Continue with 'gridshed cluster restart --resume'.");
        }
    }
}
