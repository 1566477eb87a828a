package io.gridshed.cli.bench;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.cli.machines.MachinesCommand;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.runner.SimulatorWarmUp;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        subcommands = {OverloadCommand.class, MachinesCommand.class},
        description = "Run scenarios on this machine, and print reach times, server CPU and memory. Exits with 1 on any"
                + " violation.")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "NAME",
            description = "reach (the default: peak-event without its hold), or a scenario, such as reconnect-storm.")
    private List<String> names = List.of(Benchmark.REACH);

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Receives a directory per NAME (default: a new temporary directory).")
    private @Nullable Path outputDirectory;

    @Option(names = "--scenario-dir", paramLabel = "DIR", description = "Holds NAME.yaml (default: ${DEFAULT-VALUE}).")
    private Path scenarioDirectory = Path.of("scenarios");

    @Option(names = "--device-count", paramLabel = "N", description = "Replaces device_count, and scales target_mw.")
    private @Nullable Integer deviceCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Replaces any key of each scenario.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Read every file first, so that a wrong name does not fail after minutes.
        Map<String, ScenarioFiles.Resolved> scenarios = new LinkedHashMap<>();
        for (String name : names) {
            scenarios.put(name, Benchmark.fromName(name).readScenario(scenarioDirectory, deviceCount, valuesByKey));
        }
        Path parentDirectory = outputDirectory == null ? Files.createTempDirectory("gridshed-bench-") : outputDirectory;
        long violationCount = 0;
        for (Map.Entry<String, ScenarioFiles.Resolved> entry : scenarios.entrySet()) {
            BenchmarkResult result = runBenchmark(entry.getValue(), parentDirectory.resolve(entry.getKey()));
            command.commandLine().getOut().println(result.formatTable(entry.getKey()));
            violationCount += result.report().violationCount();
        }
        command.commandLine().getErr().println("The histories and reports are in " + parentDirectory);
        return violationCount == 0 ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private BenchmarkResult runBenchmark(ScenarioFiles.Resolved resolved, Path runDirectory)
            throws IOException, InterruptedException {
        Consumer<String> progress = command.commandLine().getErr()::println;
        Scenario scenario = resolved.scenario();
        ClusterDirectory clusterDirectory = ScenarioRunner.prepareOutput(resolved, runDirectory);
        var warmUp = SimulatorWarmUp.startWarmUp(
                resolved, Shard.WHOLE_FLEET, LocalDeployment::startDeployment, runDirectory, progress);
        long heapBytes;
        try (var deployment = LocalDeployment.startDeployment(scenario, clusterDirectory, progress);
                var meter = new ServerMeter(clusterDirectory)) {
            new ScenarioRunner(scenario, deployment, Shard.WHOLE_FLEET, progress).recordHistory(runDirectory, () -> {
                warmUp.awaitCompletion();
                return null;
            });
            heapBytes = meter.measureRegionHeapBytes();
        }
        Report report = RunResult.evaluateHistory(runDirectory, progress).report();
        int nodesPerRegion =
                scenario.cluster().nodesPerRegion() + scenario.cluster().nonVotersPerRegion();
        return new BenchmarkResult(report, (double) heapBytes / scenario.deviceCount() / nodesPerRegion);
    }
}
