package io.gridshed.cli.scenario;

import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.simulator.runner.LocalDeployment;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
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
        name = "run",
        description = "Run a scenario on real processes, write the history and report.json, and exit with 1 on any"
                + " violation.")
final class RunCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The scenario file.")
    private Path file;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path outputDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--device-count",
            paramLabel = "N",
            description = "Replaces the file's device_count, and scales every target_mw in proportion.")
    private @Nullable Integer deviceCount;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replaces any key of the file, for example fleet.load_model=statistical.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ScenarioFiles.Resolved resolved =
                ScenarioFiles.readScenario(file, new ScenarioFiles.Overrides(seed, deviceCount, valuesByKey));
        Consumer<String> progress = command.commandLine().getErr()::println;
        ClusterDirectory directory = ScenarioRunner.prepareOutput(resolved, outputDirectory);
        ScenarioRunner.RunResult result;
        try (var deployment = LocalDeployment.start(resolved.scenario(), directory, progress)) {
            result = new ScenarioRunner(resolved.scenario(), deployment, outputDirectory, progress).runScenario();
        }
        return RunSummary.printSummary(result, command.commandLine().getOut());
    }
}
