package io.gridshed.cli.machines;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.scenario.RunSummary;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.runner.RunResult;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One machine's part of a run, from the start of the cluster to the coordinator's verdict. */
final class MachineRun {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private final Machine machine;
    private final MachinePlan plan;
    private final ExchangeClient exchange;
    private final Path outputDirectory;
    private final PrintWriter output;

    /** The processes that this run has started. */
    private final Closer processes = Closer.create();

    MachineRun(Machine machine, Path outputDirectory, PrintWriter output) {
        this.machine = machine;
        plan = machine.plan();
        exchange = machine.exchange();
        this.outputDirectory = outputDirectory;
        this.output = output;
    }

    /**
     * Returns the run's exit status, which is the same on all machines. The first failure on any of them ends the run on all.
     *
     * @param server null except on the coordinator
     */
    int runMachine(@Nullable ExchangeServer server) throws IOException, InterruptedException {
        // A node exits by itself when this process ends, but a suspended one cannot.
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopProcesses, "machine-shutdown"));
        ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("machine-", 0).daemon().factory());
        var completions = new ExecutorCompletionService<Integer>(threads);
        var _ = completions.submit(this::runRoles);
        Future<Integer> remoteFailure = completions.submit(() -> {
            throw new IOException(exchange.awaitValue(Machine.FAILURE, String.class));
        });
        if (server != null) {
            var _ = completions.submit(() -> {
                throw new IOException("The machine " + server.awaitSilentMachine() + " has stopped or is unreachable");
            });
        }
        try {
            return completions.take().get();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            if (!remoteFailure.isDone()) {
                exchange.putValue(Machine.FAILURE, "The run failed on " + machine.host() + ": " + cause);
            }
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), cause);
        } finally {
            stopProcesses();
            copyFiles(machine.getCluster().resolvePath("logs"), _ -> true);
        }
    }

    private int runRoles() throws IOException, InterruptedException {
        if (machine.isCoordinator()) {
            exchange.putValue(Machine.PLAN_DIGEST, plan.computeDigest());
            createCluster();
        } else {
            Checks.checkInput(
                    exchange.awaitValue(Machine.PLAN_DIGEST, String.class).equals(plan.computeDigest()),
                    "The scenario or the arguments of " + machine.host() + " differ from those of "
                            + plan.getCoordinatorHost());
            long offsetMicros = exchange.measureClockOffsetMicros();
            ReferenceClock.setOffset(offsetMicros);
            machine.progressListener()
                    .accept("The coordinator's clock is " + offsetMicros + " µs ahead of this machine's");
            exchange.awaitFiles(Machine.CLUSTER_FILES, machine.getClusterRoot());
        }
        if (machine.host().equals(plan.archiveHost())) {
            startArchive();
        }
        Optional<ServerRole> server = plan.serverHosts().contains(machine.host())
                ? Optional.of(register(new ServerRole(machine)))
                : Optional.empty();

        exchange.putValue(machine.formatOwnName(Machine.STARTED_BY_HOST), true);
        long probeStartMicros = machine.agreeOnStart(Machine.PROBE_START, Machine.STARTED_BY_HOST, plan.listHosts());
        machine.progressListener().accept("All machines have started");
        if (server.isPresent()) {
            server.get().runRole(probeStartMicros);
        } else if (plan.fleetHosts().contains(machine.host())) {
            new FleetRole(machine).runRole(probeStartMicros);
        }
        return finishRun();
    }

    private void createCluster() throws IOException, InterruptedException {
        ClusterDirectory cluster = machine.getCluster();
        ClusterInitializer.initializeCluster(cluster, plan.createConfig());
        SecretGenerator.writeSecret(
                cluster.getSecrets().getArchiveCredentialsFile(),
                Mappers.YAML.writeValueAsString(ArchiveServer.Credentials.generateCredentials()));
        Path directory = machine.getClusterRoot();
        exchange.putFiles(Machine.CLUSTER_FILES, directory, MoreFiles.listFiles(directory));
    }

    private void startArchive() throws IOException {
        var _ = register(ArchiveServer.startServer(
                machine.dataDirectory().resolve("archive"),
                plan.getArchivePort(),
                Mappers.readYamlFile(
                        machine.getCluster().getSecrets().getArchiveCredentialsFile(),
                        ArchiveServer.Credentials.class)));
    }

    private int finishRun() throws IOException, InterruptedException {
        if (machine.isCoordinator()) {
            exchange.putValue(Machine.EXIT_STATUS, reportRun());
        }
        int status = exchange.awaitValue(Machine.EXIT_STATUS, Integer.class);
        exchange.putValue(machine.formatOwnName(Machine.STOPPED_BY_HOST), true);
        if (machine.isCoordinator()) {
            exchange.awaitValues(Machine.STOPPED_BY_HOST, plan.listHosts(), Boolean.class, STOP_TIMEOUT);
        }
        return status;
    }

    private int reportRun() throws IOException, InterruptedException {
        Path directory = machine.getHistoryDirectory();
        RunResult result = RunResult.evaluateHistory(directory, machine.progressListener());
        int status = RunSummary.printReport(result, output);
        copyFiles(
                directory,
                name -> name.matches("(report|check|scenario|operator|manifests|server-faults|run-violations).*"));
        Map<String, double[]> rates = exchange.awaitValues(
                Machine.LINK_RATES_BY_HOST, plan.fleetHosts(), double[].class, Machine.STAGE_TIMEOUT);
        String tables = new TimeTables(plan, machine.getCluster().readConfig(), directory, result.report(), rates)
                .formatTables();
        Files.writeString(outputDirectory.resolve("time.md"), tables);
        output.print(tables);
        output.flush();
        return status;
    }

    private void copyFiles(Path directory, Predicate<String> isIncluded) throws IOException {
        for (Path file : Files.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.<Path>of()) {
            if (isIncluded.test(file.getFileName().toString())) {
                Files.copy(file, outputDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private synchronized <T extends Closeable> T register(T process) {
        return processes.register(process);
    }

    private synchronized void stopProcesses() {
        try {
            processes.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
