package io.gridshed.cli.scenario;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.cli.fleet.ShardConverter;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodePort;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.runner.Deployment;
import io.gridshed.simulator.runner.ExistingDeployment;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioConnectors;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.runner.SimulatorWarmUp;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    private ScenarioOverrideOptions overrides;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Use this running cluster instead of starting one. Steps on servers are skipped.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description =
                    "Use ports from N on: 7 for each node, 2 for each connector process, and 14 for a large fleet's warm-up (default: a free range).")
    private int basePort;

    @Option(
            names = "--previous-release",
            paramLabel = "DIR",
            description = "Start the cluster from this unpacked distribution, for a timeline with change_release.")
    private @Nullable Path previousInstallation;

    @Option(
            names = "--shard",
            converter = ShardConverter.class,
            paramLabel = "I/N",
            description = "Run only part I of N of the fleet. Shard 0 enrolls the fleet and acts as the operator.")
    private Shard shard = Shard.WHOLE_FLEET;

    @Option(
            names = "--start-at",
            paramLabel = "ISO",
            description =
                    "The timeline's time 0, the same for all shards (default: when the fleet is ready; a shard then reads it from standard input).")
    private @Nullable Instant startTime;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ScenarioFiles.Resolved resolved = overrides.readScenario(file);
        Consumer<String> progress = command.commandLine().getErr()::println;
        checkShard();
        checkPreviousRelease(resolved.scenario());
        int warmUpPort = basePort == 0
                ? 0
                : basePort
                        + NodePort.COUNT * resolved.scenario().countServers()
                        + new ScenarioConnectors(resolved.scenario()).countPorts();
        Checks.checkInput(
                basePort >= 0 && Math.max(basePort, warmUpPort + 2 * NodePort.COUNT) <= NodeAddress.MAX_PORT,
                "--base-port=" + basePort + " must leave the ports of all nodes between 1 and " + NodeAddress.MAX_PORT);
        ClusterDirectory localDirectory = ScenarioRunner.prepareOutput(resolved, outputDirectory);
        var warmUp = SimulatorWarmUp.startWarmUp(
                resolved,
                shard,
                (scenario, directory, listener) ->
                        LocalDeployment.startDeployment(scenario, directory, warmUpPort, listener),
                outputDirectory,
                progress);
        try (Deployment deployment = dataDirectory == null
                ? LocalDeployment.startDeployment(
                        resolved.scenario(),
                        localDirectory,
                        basePort,
                        previousInstallation == null ? null : previousInstallation.toRealPath(),
                        progress)
                : new ExistingDeployment(resolved.scenario(), ClusterDirectory.locateCluster(dataDirectory))) {
            new ScenarioRunner(resolved.scenario(), deployment, shard, progress).recordHistory(outputDirectory, () -> {
                warmUp.awaitCompletion();
                return getStartTime();
            });
        }
        if (shard.count() > 1) {
            progress.accept(
                    "Copy the output of all shards into one directory, and run 'gridshed scenario report' on it.");
            return ExitStatus.SUCCESS;
        }
        return RunSummary.printReport(
                RunResult.evaluateHistory(outputDirectory, progress),
                command.commandLine().getOut());
    }

    private @Nullable Instant getStartTime() {
        if (startTime != null || shard.count() == 1) {
            return startTime;
        }
        command.commandLine().getErr().println("Ready. When all shards are, enter the same start time on each.");
        String line = Objects.requireNonNullElse(IO.readln(), "").strip();
        try {
            return Instant.parse(line);
        } catch (DateTimeParseException e) {
            throw new InvalidInputException("The start time '" + line + "' is not like 2027-07-01T16:00:00Z", e);
        }
    }

    private void checkPreviousRelease(Scenario scenario) {
        if (previousInstallation == null) {
            Checks.checkInput(
                    dataDirectory != null
                            || scenario.timeline().stream()
                                    .noneMatch(step ->
                                            step.action() instanceof Step.OnServers(ServerStep.ChangeRelease _)),
                    "The action change_release needs --previous-release");
            return;
        }
        Checks.checkInput(dataDirectory == null, "--previous-release cannot be used with --data-dir");
        Checks.checkInput(
                Files.exists(previousInstallation.resolve("bin/run-server.sh")),
                "--previous-release=" + previousInstallation
                        + " is no unpacked distribution, since it lacks bin/run-server.sh");
    }

    private void checkShard() {
        if (shard.count() > 1 && dataDirectory == null) {
            throw new InvalidInputException("--shard needs --data-dir");
        }
    }
}
