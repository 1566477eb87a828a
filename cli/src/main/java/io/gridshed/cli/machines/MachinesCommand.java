package io.gridshed.cli.machines;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.scenario.ScenarioOverrideOptions;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench machines} command. */
@Command(
        name = "machines",
        description =
                "Run one machine's part of a scenario on many machines. Start it on each, with the same arguments but for --host."
                        + " Use it only on a network that you trust, over which it sends the new cluster's secrets.")
public final class MachinesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The scenario file.")
    private Path file;

    @Option(
            names = "--host",
            required = true,
            paramLabel = "HOST",
            description = "This machine, as the options below name it.")
    private String host;

    @Option(
            names = "--servers",
            required = true,
            arity = "1..*",
            paramLabel = "HOST",
            description = "The nodes, those of the center first, are assigned to these machines in turn.")
    private List<String> serverHosts;

    @Option(
            names = "--fleet",
            required = true,
            arity = "1..*",
            paramLabel = "HOST",
            description =
                    "Each runs an equal part of the fleet. The first also coordinates, acts as the operator and prints the report.")
    private List<String> fleetHosts;

    @Option(
            names = "--archive",
            paramLabel = "HOST",
            description = "Runs SeaweedFS as the cluster's archive (default: the last of --fleet).")
    private @Nullable String archiveHost;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "A new or empty directory for the nodes, the archive and the history.")
    private Path dataDirectory;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Gets the nodes' logs, and on the coordinator the report.")
    private Path outputDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            defaultValue = "7300",
            description = "Use ports from N on: 100, and 7 for each node (default: 7300).")
    private int basePort;

    @Mixin
    private ScenarioOverrideOptions overrides;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var plan = new MachinePlan(
                overrides.readScenario(file),
                serverHosts,
                fleetHosts,
                requireNonNullElse(archiveHost, fleetHosts.getLast()),
                basePort);
        Checks.checkInput(
                plan.listHosts().contains(host), "--host=" + host + " is in none of --servers, --fleet and --archive");
        Path directory = Files.createDirectories(dataDirectory).toAbsolutePath().normalize();
        Checks.checkInput(MoreFiles.listFiles(directory).isEmpty(), "--data-dir=" + dataDirectory + " is not empty");
        Stopwatch stopwatch = Stopwatch.createStarted();
        Consumer<String> progress = line -> command.commandLine()
                .getErr()
                .printf("[%4d s] %s%n", stopwatch.elapsed().toSeconds(), line);
        Path exchangeDirectory = directory.resolve("exchange");
        try (var server =
                host.equals(plan.getCoordinatorHost()) ? new ExchangeServer(host, basePort, exchangeDirectory) : null) {
            var exchange = new ExchangeClient(host, plan.getCoordinatorHost(), basePort, exchangeDirectory, progress);
            return new MachineRun(
                            new Machine(plan, host, directory, exchange, progress),
                            Files.createDirectories(outputDirectory),
                            command.commandLine().getOut())
                    .runMachine(server);
        }
    }
}
