package io.gridshed.cli.bench;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.Deployment;
import io.gridshed.simulator.runner.ExistingDeployment;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "overload",
        description =
                "Time emergencies, cancels, medical exemptions, token revocations and device logins on a quiet"
                        + " cluster, and then under an open-loop operator load. Exits with 1 if one of them fails or a node exits.")
final class OverloadCommand implements Callable<Integer> {
    /**
     * Without link outages, so that the device of a medical exemption is online, and without delays between servers,
     * whose proxies would stop during each garbage collection of this process.
     */
    private static final Benchmark FLEET = new Benchmark(
            "overload",
            "peak-event",
            Map.of(
                    "telemetry.history_h",
                    "0",
                    "network.device_outages.rate_per_h",
                    "0",
                    "network.intra_site_round_trip_ms",
                    "0",
                    "network.center_region_round_trip_ms",
                    "{}"));

    @Spec
    private CommandSpec command;

    @Mixin
    private LoadOptions load;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Receives the cluster and its logs (default: a new temporary directory).")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--scenario-dir",
            paramLabel = "DIR",
            description = "Holds peak-event.yaml, which defines the fleet (default: ${DEFAULT-VALUE}).")
    private Path scenarioDirectory = Path.of("scenarios");

    @Option(names = "--device-count", paramLabel = "N", description = "Replaces device_count.")
    private @Nullable Integer deviceCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Replaces any key of the scenario.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Use this running cluster, which must be empty or have a simulated fleet.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--shard-count",
            paramLabel = "N",
            description = "Run only the devices of shard 0/N. Start the others with 'fleet run'.")
    private int shardCount = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        load.checkOptions();
        // Otherwise the client of each center node keeps thousands of descriptors after a burst.
        System.getProperties().putIfAbsent("jdk.httpclient.connectionPoolSize", "1000");
        Checks.checkRange("--shard-count", shardCount, 1, 1000);
        Consumer<String> progress = command.commandLine().getErr()::println;
        ScenarioFiles.Resolved resolved = FLEET.readScenario(scenarioDirectory, deviceCount, valuesByKey);
        Scenario scenario = resolved.scenario();
        Path runDirectory = outputDirectory == null ? Files.createTempDirectory("gridshed-bench-") : outputDirectory;
        ClusterDirectory localCluster = ScenarioRunner.prepareOutput(resolved, runDirectory);
        try (Deployment deployment = dataDirectory == null
                        ? LocalDeployment.startDeployment(scenario, localCluster, progress)
                        : new ExistingDeployment(scenario, ClusterDirectory.locateCluster(dataDirectory));
                var center = OperatorClient.connectToSite(deployment.getDirectory(), ClusterConfig.CENTER);
                var history = HistoryWriter.createDiscarding()) {
            Enrollment.checkClusterIsForSimulation(center);
            try (Fleet fleet = new ScenarioRunner(scenario, deployment, new Shard(0, shardCount), progress)
                    .startFleet(/* shouldEnroll= */ true, history)) {
                var population = new Population(scenario.getFleetDefinition());
                var arrivals = new CommandArrivals(population);
                fleet.setStateListener(arrivals::recordState);
                OverloadReport report = new OverloadBenchmark(
                                deployment.getDirectory(), center, population, load, progress)
                        .runBenchmark(arrivals, runDirectory);
                report.printReport(command.commandLine().getOut());
                return report.listFailures().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
            }
        }
    }
}
