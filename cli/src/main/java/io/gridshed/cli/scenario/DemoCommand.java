package io.gridshed.cli.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.gridshed.cli.common.ClusterAccess;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(name = "demo", description = "Start a local cluster and a fleet, run one event, verify it, and stop.")
public final class DemoCommand implements Callable<Integer> {
    /** On 8 cores, 15 JVMs need over a minute to start and leave too little CPU for the devices. */
    private static final int MIN_REPLICATED_CORE_COUNT = 12;

    private static final int SMALL_DEVICE_COUNT = 20_000;

    @Spec
    private CommandSpec command;

    @Option(
            names = "--device-count",
            paramLabel = "N",
            description = "The size of the fleet (default: 40000, or 20000 on fewer than 12 cores).")
    private @Nullable Integer deviceCount;

    @Option(names = "--keep", description = "Leave the cluster and the fleet running afterwards, until Ctrl-C.")
    private boolean isKept;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replaces any key of the demo's scenario, as in 'scenario run'.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = command.commandLine().getOut();
        ObjectNode document = Mappers.YAML.readValue(
                Resources.toByteArray(Resources.getResource(DemoCommand.class, "demo.yaml")), ObjectNode.class);
        ScenarioFiles.Resolved resolved = ScenarioFiles.resolveScenario(document, chooseSize(output));
        Path outputDirectory = Files.createTempDirectory("gridshed-demo-");
        // Either a failure keeps the directory, or the exit deletes it, whichever comes first.
        var isDirectoryClaimed = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!isDirectoryClaimed.getAndSet(true)) {
                deleteOutput(outputDirectory);
            }
        }));
        int exitStatus = ExitStatus.FAILURE;
        try {
            exitStatus = runDemo(resolved, outputDirectory, output);
            return exitStatus;
        } finally {
            if (exitStatus != ExitStatus.SUCCESS && !isDirectoryClaimed.getAndSet(true)) {
                output.println("The history and the servers' logs are in " + outputDirectory);
            }
        }
    }

    private ScenarioFiles.Overrides chooseSize(PrintWriter output) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (coreCount >= MIN_REPLICATED_CORE_COUNT) {
            return new ScenarioFiles.Overrides(null, deviceCount, valuesByKey);
        }
        output.printf(
                "With %d cores the demo runs one node per site. It needs %d cores for three.%n",
                coreCount, MIN_REPLICATED_CORE_COUNT);
        valuesByKey.putIfAbsent("cluster.nodes_per_region", "1");
        valuesByKey.putIfAbsent("cluster.center_nodes", "1");
        return new ScenarioFiles.Overrides(
                null, Objects.requireNonNullElse(deviceCount, SMALL_DEVICE_COUNT), valuesByKey);
    }

    private int runDemo(ScenarioFiles.Resolved resolved, Path outputDirectory, PrintWriter output)
            throws IOException, InterruptedException {
        ClusterDirectory directory = ScenarioRunner.prepareOutput(resolved, outputDirectory);
        try (var deployment = LocalDeployment.startDeployment(resolved.scenario(), directory, output::println)) {
            var runner = new ScenarioRunner(resolved.scenario(), deployment, Shard.WHOLE_FLEET, output::println);
            runner.recordHistory(outputDirectory, /* startTimeSupplier= */ () -> null);
            int exitStatus =
                    RunSummary.printSummary(RunResult.evaluateHistory(outputDirectory, output::println), output);
            if (isKept) {
                try (var history = HistoryWriter.createWriter(outputDirectory.resolve("kept-fleet"));
                        var _ = runner.startFleet(/* shouldEnroll= */ false, history)) {
                    output.println();
                    ClusterAccess.printAccess(output, directory);
                    output.println("The cluster and the fleet keep running. Press Ctrl-C to stop them.");
                    Thread.currentThread().join();
                }
            }
            return exitStatus;
        }
    }

    /** Kills the servers first, because after Ctrl-C they may still be writing. */
    private static void deleteOutput(Path outputDirectory) {
        List<ProcessHandle> servers = ProcessHandle.current().children().toList();
        servers.forEach(ProcessHandle::destroyForcibly);
        servers.forEach(server -> server.onExit().join());
        try {
            MoreFiles.deleteRecursively(outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
