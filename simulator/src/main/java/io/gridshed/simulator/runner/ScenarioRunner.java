package io.gridshed.simulator.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.FleetProgress;
import io.gridshed.simulator.fleet.PremisesExport;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.SimulatedFleet;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.ConnectionCounts;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays a scenario against a cluster and records its history. A fleet on several machines runs one of these per shard,
 * with a common start time. Shard 0 also enrolls the fleet and acts as the operator.
 */
public final class ScenarioRunner {
    static final String SCENARIO_FILE = "scenario.yaml";

    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration ENROLLMENT_TIMEOUT = Duration.ofMinutes(30);
    private static final double PROGRESS_LINES_PER_SECOND = 0.2;

    private final Scenario scenario;
    private final Population population;
    private final Deployment deployment;
    private final Shard shard;
    private final Consumer<String> progressListener;

    public ScenarioRunner(Scenario scenario, Deployment deployment, Shard shard, Consumer<String> progressListener) {
        this.scenario = scenario;
        population = new Population(scenario.getFleetDefinition());
        this.deployment = deployment;
        this.shard = shard;
        this.progressListener = progressListener;
    }

    /** Creates the output directory with the scenario as it runs, and returns where a local cluster belongs. */
    public static ClusterDirectory prepareOutput(ScenarioFiles.Resolved resolved, Path outputDirectory)
            throws IOException {
        try (Stream<Path> entries = Files.list(Files.createDirectories(outputDirectory))) {
            if (entries.findAny().isPresent()) {
                throw new InvalidInputException("The output directory " + outputDirectory + " is not empty");
            }
        }
        Mappers.YAML.writeValue(outputDirectory.resolve(SCENARIO_FILE).toFile(), resolved.document());
        return ClusterDirectory.locateCluster(outputDirectory.resolve("cluster"));
    }

    /** @param startTimeSupplier called when the fleet is ready; returns time 0 of the timeline, or null for now */
    public void recordHistory(Path outputDirectory, Supplier<@Nullable Instant> startTimeSupplier)
            throws IOException, InterruptedException {
        boolean isOperator = shard.index() == 0;
        int processCount = new ConnectionCounts(population.getDefinition())
                .countFleetProcesses(shard.count(), ConnectionBudget.readOpenFileLimit());
        List<Shard> parts = IntStream.range(0, processCount)
                .mapToObj(index -> new Shard(shard.index(), shard.count(), index, processCount))
                .toList();
        try (HistoryWriter history = isOperator
                        ? HistoryWriter.createWriter(outputDirectory)
                        : HistoryWriter.createForShard(outputDirectory, shard.index());
                Fleet fleet = startProcesses(parts, prepareCredentials(isOperator), history, outputDirectory)) {
            waitUntilReady(fleet);
            RunLog log = new RunLog(progressListener);
            Deployment.ServerStepExecutor serverSteps =
                    deployment.prepareTimeline(scenario, history, log::printProgress);
            log.setStartMicros(getStartMicros(startTimeSupplier.get()));
            try (var run = new TimelineRun(
                    scenario,
                    deployment.getDirectory(),
                    fleet,
                    history,
                    log,
                    serverSteps,
                    parts.getFirst(),
                    new PremisesExport(population, outputDirectory))) {
                run.runTimeline();
                if (isOperator) {
                    deployment.recoverCluster().forEach(log::addViolation);
                    try (var serverRows = new ServerRowWriter(history, population, shard.count())) {
                        run.recordServerState(serverRows, deployment);
                    }
                    Files.write(outputDirectory.resolve(RunResult.VIOLATIONS_FILE), log.getViolations());
                }
            }
        }
    }

    /** Starts this shard's devices in this process, with credentials from the operator API. */
    public Fleet startFleet(boolean shouldEnroll, HistoryWriter history) throws IOException {
        return startLocalFleet(
                scenario, population, shard, deployment.getDirectory(), prepareCredentials(shouldEnroll), history);
    }

    private Fleet startProcesses(List<Shard> parts, Path credentialsFile, HistoryWriter history, Path outputDirectory)
            throws IOException {
        ClusterDirectory directory = deployment.getDirectory();
        if (parts.size() > 1) {
            progressListener.accept("Running the fleet in " + parts.size() + " processes");
        }
        return MultiProcessFleet.startWorkers(
                startLocalFleet(scenario, population, parts.getFirst(), directory, credentialsFile, history),
                parts.stream()
                        .skip(1)
                        .map(part ->
                                new FleetWorker.Options(outputDirectory, directory.configFile(), credentialsFile, part))
                        .toList());
    }

    private Path prepareCredentials(boolean shouldEnroll) throws IOException {
        ClusterDirectory directory = deployment.getDirectory();
        Path workDirectory = Files.createDirectories(directory.resolvePath("fleet"));
        Path credentialsFile;
        try (var center = OperatorClient.connectToSite(directory, ClusterConfig.CENTER)) {
            if (shouldEnroll) {
                Duration importTime =
                        Enrollment.enrollFleet(population, center, workDirectory, throttleProgress(progressListener));
                progressListener.accept(
                        String.format(Locale.ROOT, "The import took %.1f s", importTime.toMillis() / 1e3));
            } else {
                waitUntilEnrolled(center);
            }
            progressListener.accept("Exporting device credentials");
            credentialsFile = Enrollment.exportCredentials(population, shard, center, workDirectory);
        }
        return credentialsFile;
    }

    static Fleet startLocalFleet(
            Scenario scenario,
            Population population,
            Shard shard,
            ClusterDirectory directory,
            Path credentialsFile,
            HistoryWriter history)
            throws IOException {
        return SimulatedFleet.startFleet(new FleetOptions(
                population,
                shard,
                credentialsFile,
                directory.getSecrets().getAuthorityCertificateFile(),
                history,
                /* threadCount= */ 0,
                scenario.timeline().stream()
                        .anyMatch(step -> step.action() instanceof Step.OnDevices(DeviceStep.InjectReadingFaults _)),
                directory.readConfig().connectors()));
    }

    static Consumer<String> throttleProgress(Consumer<String> listener) {
        RateLimiter limiter = RateLimiter.create(PROGRESS_LINES_PER_SECOND);
        return line -> {
            if (limiter.tryAcquire()) {
                listener.accept(line);
            }
        };
    }

    /** An import commits its rows in order, so the last device is the last to appear. */
    private void waitUntilEnrolled(OperatorClient center) throws IOException {
        String lastDeviceId = Population.formatDeviceId(scenario.deviceCount() - 1);
        boolean isEnrolled = Polling.waitUntil(ENROLLMENT_TIMEOUT, () -> {
            try {
                center.sendRequest(ApiRequest.createRequest("GET", "/v1/devices/{}", lastDeviceId), JsonNode.class);
                return true;
            } catch (ProblemException _) {
                // A hundred shards must not slow the import down.
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                return false;
            }
        });
        if (!isEnrolled) {
            throw new IOException("Device " + lastDeviceId + " is not enrolled. Is shard 0 running?");
        }
    }

    private void waitUntilReady(Fleet fleet) throws IOException, InterruptedException {
        Consumer<String> listener = throttleProgress(progressListener);
        FleetProgress progress = fleet.awaitReady(STALL_TIMEOUT, state -> listener.accept(state.toString()));
        if (!progress.isReady()) {
            throw new IOException("The fleet stopped making progress: " + progress);
        }
        progressListener.accept(progress.toString());
    }

    private static long getStartMicros(@Nullable Instant startTime) throws IOException {
        long nowMicros = ReferenceClock.getMicros();
        long startMicros = startTime == null ? nowMicros : ReferenceClock.toMicros(startTime);
        if (startMicros < nowMicros) {
            throw new IOException("The fleet was ready %d s after the start time %s. Choose a later one."
                    .formatted(Math.ceilDiv(nowMicros - startMicros, 1_000_000), startTime));
        }
        return startMicros;
    }
}
