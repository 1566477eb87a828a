package io.gridshed.cli.fleet;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.FleetProgress;
import io.gridshed.simulator.fleet.PremisesExport;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.SimulatedFleet;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Run simulated devices against a running cluster, until Ctrl-C.")
final class RunCommand implements Callable<Integer> {
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private FleetDefinitionOptions definition;

    @Option(names = "--enroll", description = "First import the whole fleet, with its exemptions and opt-outs.")
    private boolean shouldEnroll;

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "The output of 'device credentials' (default: export it through the operator API).")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--shard",
            converter = ShardConverter.class,
            paramLabel = "I/N",
            description = "Run only part I of N, where I counts from 0.")
    private Shard shard = Shard.WHOLE_FLEET;

    @Option(names = "--output", paramLabel = "DIR", description = "Write this shard's part of the history.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--export-meters",
            paramLabel = "DIR",
            description =
                    "Keep meters.csv and meter-readings.csv there up to date. Needs fleet.premises_meters in the scenario.")
    private @Nullable Path meterDirectory;

    @Option(names = "--duration-s", paramLabel = "SECONDS", description = "Stop this long after connecting.")
    private long durationSeconds = Long.MAX_VALUE;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops (default: by devices and processors).")
    private int threadCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        var population =
                new Population(definition.readScenario(directory.readConfig()).getFleetDefinition());
        PremisesExport premises = meterDirectory == null ? null : new PremisesExport(population, meterDirectory);
        if (premises != null && (premises.findSettings() == null || shard.count() > 1)) {
            throw new InvalidInputException(
                    "--export-meters needs fleet.premises_meters in the scenario, and excludes --shard");
        }
        Path credentials = credentialsFile != null ? credentialsFile : fetchCredentials(population, directory);
        var stopped = new CountDownLatch(1);
        try (HistoryWriter history = outputDirectory == null
                        ? HistoryWriter.createDiscarding()
                        : HistoryWriter.createForShard(outputDirectory, shard.index());
                Fleet fleet = SimulatedFleet.startFleet(new FleetOptions(
                        population,
                        shard,
                        credentials,
                        directory.getSecrets().getAuthorityCertificateFile(),
                        history,
                        threadCount))) {
            Thread caller = Thread.currentThread();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                caller.interrupt();
                var _ = Uninterruptibles.awaitUninterruptibly(stopped, SHUTDOWN_TIMEOUT);
            }));
            return runFleet(fleet, premises);
        } finally {
            if (credentialsFile == null) {
                Files.delete(credentials);
            }
            stopped.countDown();
        }
    }

    private void checkOptions() {
        if (shouldEnroll && credentialsFile != null) {
            throw new InvalidInputException("--enroll and --credentials exclude each other");
        }
        if (durationSeconds < 0 || threadCount < 0) {
            throw new InvalidInputException("--duration-s and --threads must not be negative");
        }
    }

    private Path fetchCredentials(Population population, ClusterDirectory directory) throws IOException {
        Path workDirectory = Files.createDirectories(directory.resolvePath("fleet"));
        try (var client = OperatorClient.connectToSite(directory, ClusterConfig.CENTER)) {
            if (shouldEnroll) {
                Enrollment.checkClusterIsForSimulation(client);
                Enrollment.enrollFleet(population, client, workDirectory, this::printProgress);
            }
            return Enrollment.exportCredentials(population, shard, client, workDirectory);
        } catch (ProblemException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Devices that cannot connect keep trying, so an unreachable region does not stop the others. */
    private int runFleet(Fleet fleet, @Nullable PremisesExport premises) throws IOException {
        try {
            FleetProgress progress = fleet.awaitReady(STALL_TIMEOUT, state -> printProgress(state.toString()));
            command.commandLine().getOut().println((progress.isReady() ? "Ready: " : "Not ready: ") + progress);
            fleet.startTimeline();
            for (long second = 0; second < durationSeconds; second++) {
                if (premises != null
                        && second % requireNonNull(premises.findSettings()).intervalSeconds() == 0) {
                    premises.writeFiles(fleet);
                }
                TimeUnit.SECONDS.sleep(1);
                progress = fleet.getProgress(); // Throws if an event loop has failed.
            }
            return progress.isReady() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        } catch (InterruptedException _) {
            // The interrupt is the request to stop. Left set, it would abort the writes that complete the history.
            return ExitStatus.SUCCESS;
        }
    }

    private void printProgress(String line) {
        command.commandLine().getErr().println(line);
    }
}
