package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.cli.process.ProcessState;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "restart",
        description = {
            "Drain and restart the nodes, and then the connector processes, one of each site at a time. Exits with 1 at"
                    + " the first that does not return.",
            "A process exits with status 75, and its supervisor must start it again. This command does so for those of"
                    + " 'cluster up'."
        })
final class RestartCommand implements Callable<Integer> {
    private static final String PLAN_FILE_NAME = "restart-plan.yaml";

    /** The processes to replace. One that has been replaced by now, by whatever means, needs no restart. */
    record Plan(List<PlannedProcess> processes) {}

    /** @param startedAt null for a process of 0.3.0, or one that did not answer */
    record PlannedProcess(String id, @Nullable Instant startedAt) {}

    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NodeSelection selection;

    @Mixin
    private DrainOptions options;

    @Option(names = "--resume", description = "Restart only the processes that the last restart has left.")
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
            List<String> processIds = selectProcessIds(config);
            Map<String, ProcessState> states = monitor.getProcessStates(processIds);
            if (shouldResume) {
                processIds.retainAll(listRemainingIds(states, planFile));
            }
            config.nodes().stream()
                    .filter(node -> processIds.contains(node.id()))
                    .forEach(node -> options.margin.checkSiteSize(config, node));
            if (!shouldResume) {
                writePlan(states, planFile);
            }
            report = new RollingRestart(directory, config, monitor, options, progress::println)
                    .restartProcesses(processIds);
        }
        printReport(report);
        return report.failures().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    /** A process of the kind {@code external} is the user's own program, and is left out. */
    private List<String> selectProcessIds(ClusterConfig config) {
        return Stream.concat(
                        selection.selectNodes(config).stream().map(NodeConfig::id),
                        selection.selectConnectorProcesses(config).keySet().stream()
                                .map(ConnectorProcessConfig::id))
                .filter(NodeProcesses.listProcessIds(config)::contains)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static void writePlan(Map<String, ProcessState> states, Path planFile) throws IOException {
        List<PlannedProcess> processes = new ArrayList<>();
        states.forEach((id, state) -> processes.add(new PlannedProcess(id, state.startedAt())));
        DurableFiles.replaceFile(planFile, Mappers.YAML.writeValueAsBytes(new Plan(processes)));
    }

    private static List<String> listRemainingIds(Map<String, ProcessState> states, Path planFile) {
        Checks.checkInput(Files.exists(planFile), "--resume needs an earlier restart, but " + planFile + " is missing");
        return Mappers.readYamlFile(planFile, Plan.class).processes().stream()
                .filter(planned -> {
                    ProcessState state = states.getOrDefault(planned.id(), ProcessState.UNREACHABLE);
                    return !state.isReady() || Objects.equals(state.startedAt(), planned.startedAt());
                })
                .map(PlannedProcess::id)
                .toList();
    }

    private void printReport(RollingRestart.Report report) throws IOException {
        PrintWriter output = command.commandLine().getOut();
        if (isJson) {
            output.println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(report));
            return;
        }
        report.failures().forEach(output::println);
        output.println("Restarted " + report.restartedProcesses().size() + " processes.");
        if (!report.remainingIds().isEmpty()) {
            output.println("Remaining: " + String.join(", ", report.remainingIds())
                    + ". Continue with 'gridshed cluster restart --resume'.");
        }
    }
}
