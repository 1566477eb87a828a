package io.gridshed.simulator.runner;

import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.api.format.InvalidInputException;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.operator.OperatorClient;
import io.gridshed.simulator.check.CheckReport;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.fault.ServerStepRunner;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.FleetProgress;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.SimulatedFleet;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.report.ReportBuilder;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a scenario on a local cluster: enrolls the fleet, runs the timeline, checks the history and reports. */
public final class ScenarioRunner {
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
    private static final double PROGRESS_LINES_PER_SECOND = 0.2;

    /** @param violations one description per unexpected response or crashed node */
    public record RunResult(Report report, CheckReport check, List<String> violations) {}

    private final Scenario scenario;
    private final Population population;
    private final LocalDeployment deployment;
    private final Path outputDirectory;
    private final Consumer<String> progressListener;

    /** @param outputDirectory receives the history and {@code report.json} */
    public ScenarioRunner(
            Scenario scenario, LocalDeployment deployment, Path outputDirectory, Consumer<String> progressListener) {
        this.scenario = scenario;
        population = new Population(scenario.getFleetDefinition());
        this.deployment = deployment;
        this.outputDirectory = outputDirectory;
        this.progressListener = progressListener;
    }

    /** Creates the output directory with the scenario as it runs, and returns where its cluster belongs. */
    public static ClusterDirectory prepareOutput(ScenarioFiles.Resolved resolved, Path outputDirectory)
            throws IOException {
        try (Stream<Path> entries = Files.list(Files.createDirectories(outputDirectory))) {
            if (entries.findAny().isPresent()) {
                throw new InvalidInputException("The output directory " + outputDirectory + " is not empty");
            }
        }
        Mappers.YAML.writeValue(outputDirectory.resolve("scenario.yaml").toFile(), resolved.document());
        return ClusterDirectory.at(outputDirectory.resolve("cluster"));
    }

    public RunResult runScenario() throws IOException, InterruptedException {
        List<String> violations = recordHistory();
        progressListener.accept("Checking the history");
        var history = new HistoryReader(outputDirectory);
        CheckReport check = HistoryChecker.checkHistory(history, throttleProgress());
        Files.writeString(outputDirectory.resolve("check.txt"), check.formatSummary());
        Report report = ReportBuilder.buildReport(history, check.getViolationCount() + violations.size());
        Mappers.JSON
                .writerWithDefaultPrettyPrinter()
                .writeValue(outputDirectory.resolve("report.json").toFile(), report);
        return new RunResult(report, check, violations);
    }

    /** Starts the scenario's devices again after {@link #runScenario}, with no timeline. */
    public Fleet restartFleet(HistoryWriter history) throws IOException {
        try (var center = OperatorClient.connect(deployment.getDirectory(), ClusterConfig.CENTER)) {
            return startFleet(Enrollment.exportCredentials(center, getFleetDirectory()), history);
        }
    }

    private Consumer<String> throttleProgress() {
        RateLimiter limiter = RateLimiter.create(PROGRESS_LINES_PER_SECOND);
        return line -> {
            if (limiter.tryAcquire()) {
                progressListener.accept(line);
            }
        };
    }

    private Path getFleetDirectory() {
        return deployment.getDirectory().resolve("fleet");
    }

    /** Enrolls the fleet through the operator API, and returns its credentials file. */
    private Path enrollFleet() throws IOException {
        try (var center = OperatorClient.connect(deployment.getDirectory(), ClusterConfig.CENTER)) {
            return Enrollment.enrollFleet(population, center, getFleetDirectory(), throttleProgress());
        }
    }

    private Fleet startFleet(Path credentialsFile, HistoryWriter history) throws IOException {
        ClusterDirectory directory = deployment.getDirectory();
        return SimulatedFleet.start(new FleetOptions(
                population,
                Shard.WHOLE_FLEET,
                credentialsFile,
                directory.getSecrets().getAuthorityCertificateFile(),
                history,
                /* threadCount= */ 0,
                scenario.timeline().stream()
                        .anyMatch(step -> step.action() instanceof Step.OnDevices(DeviceStep.InjectReadingFaults _))));
    }

    private List<String> recordHistory() throws IOException, InterruptedException {
        try (var history = HistoryWriter.create(outputDirectory);
                Fleet fleet = startFleet(enrollFleet(), history)) {
            Consumer<String> connectionListener = throttleProgress();
            FleetProgress progress =
                    fleet.awaitReady(STALL_TIMEOUT, state -> connectionListener.accept(state.toString()));
            if (!progress.isReady()) {
                throw new IOException("The fleet stopped making progress: " + progress);
            }
            deployment.prepareTimeline(scenario);
            var log = new RunLog(ReferenceClock.getMicros(), progressListener);
            var serverSteps =
                    new ServerStepRunner(deployment.getCluster(), deployment.getMonitor(), history, log::printProgress);
            try (var run = new TimelineRun(scenario, deployment.getDirectory(), fleet, history, log, serverSteps)) {
                run.runTimeline();
                for (String nodeId : deployment.getCluster().findCrashedNodeIds()) {
                    Path logFile = deployment.getCluster().getProcesses().getLogFile(nodeId);
                    log.addViolation("node " + nodeId + " stopped without an injected fault; see " + logFile);
                }
                deployment.recoverCluster();
                run.recordServerState();
            }
            return log.getViolations();
        }
    }
}
