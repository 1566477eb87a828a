package io.gridshed.benchmarks;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "gridshed bench-readings",
        description =
                "Load the same readings into Gridshed, DuckDB and PostgreSQL in turn, check them, and print durable"
                        + " readings per second. PostgreSQL refuses to run as root.")
public final class BenchReadingsCommand implements Callable<Integer> {
    private static final int BACKLOG_READING_COUNT = 576;
    private static final int CURRENT_ROUND_COUNT = 72;
    private static final int MAX_DEVICE_COUNT = 20_000_000;

    /** Round 0 is a tenth of the size, and only warms up the JVM. */
    private static final int WARM_UP_DIVISOR = 10;

    @Spec
    private CommandSpec command;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // Picocli reads it.
    private boolean isHelpRequested;

    @Option(
            names = "--postgres-bin",
            required = true,
            paramLabel = "DIR",
            description = "Holds initdb and pg_ctl, such as /usr/lib/postgresql/18/bin.")
    private Path postgresDirectory;

    @Option(
            names = "--device-count",
            paramLabel = "N",
            description = "Each needs about 50 kB in the temporary directory (default: ${DEFAULT-VALUE}).")
    private int deviceCount = 300_000;

    @Option(names = "--rounds", paramLabel = "N", description = "Runs of each store (default: ${DEFAULT-VALUE}).")
    private int roundCount = 3;

    @FunctionalInterface
    private interface StoreFactory {
        ComparedStore createStore(Workload workload, Path directory) throws IOException, SQLException;
    }

    /** Readings per second until the last commit, and until the end of a checkpoint after it. */
    private record Rates(String storeName, double committedPerSecond, double checkpointedPerSecond) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BenchReadingsCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
        if (deviceCount < WARM_UP_DIVISOR || deviceCount > MAX_DEVICE_COUNT || roundCount < 1) {
            throw new ParameterException(
                    command.commandLine(),
                    "--device-count=%d must be from %d to %d, and --rounds=%d positive"
                            .formatted(deviceCount, WARM_UP_DIVISOR, MAX_DEVICE_COUNT, roundCount));
        }
        if (!Files.isExecutable(postgresDirectory.resolve("initdb"))) {
            throw new ParameterException(
                    command.commandLine(), "--postgres-bin=" + postgresDirectory + " has no initdb");
        }
        PrintWriter output = command.commandLine().getOut();
        output.println("Millions of readings per second. Round 0 warms up. Ratios are Gridshed's rate over the row's.");
        output.println("round workload store                    committed  ratio checkpointed  ratio");
        for (int round = 0; round <= roundCount; round++) {
            int roundDeviceCount = round == 0 ? deviceCount / WARM_UP_DIVISOR : deviceCount;
            compareStores(round, new Workload("backlog", roundDeviceCount, 1, BACKLOG_READING_COUNT), output);
            compareStores(round, new Workload("current", roundDeviceCount, CURRENT_ROUND_COUNT, 1), output);
        }
        return CommandLine.ExitCode.OK;
    }

    private void compareStores(int round, Workload workload, PrintWriter output)
            throws IOException, SQLException, InterruptedException, ExecutionException {
        List<StoreFactory> factories = List.of(
                GridshedStore::new,
                DuckDbStore::new,
                (load, directory) -> new PostgresStore(load, directory, postgresDirectory));
        Checksum expected = workload.computeChecksum();
        List<Rates> results = new ArrayList<>();
        for (StoreFactory factory : factories) {
            Rates rates = measureStore(factory, workload, expected);
            results.add(rates);
            output.printf(
                    Locale.ROOT,
                    "%5d %-8s %-24s %9.1f %6.1f %12.1f %6.1f%n",
                    round,
                    workload.name(),
                    rates.storeName(),
                    rates.committedPerSecond() / 1e6,
                    results.getFirst().committedPerSecond() / rates.committedPerSecond(),
                    rates.checkpointedPerSecond() / 1e6,
                    results.getFirst().checkpointedPerSecond() / rates.checkpointedPerSecond());
        }
    }

    private static Rates measureStore(StoreFactory factory, Workload workload, Checksum expected)
            throws IOException, SQLException, InterruptedException, ExecutionException {
        Path directory = Files.createTempDirectory("gridshed-bench-readings-");
        try (ComparedStore store = factory.createStore(workload, directory);
                ExecutorService writers =
                        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<Callable<Integer>> transactions = IntStream.range(0, workload.getTransactionCount())
                    .<Callable<Integer>>mapToObj(index -> () -> {
                        store.commitTransaction(index);
                        return index;
                    })
                    .toList();
            var stopwatch = Stopwatch.createStarted();
            for (Future<Integer> commit : writers.invokeAll(transactions)) {
                commit.get();
            }
            double committedPerSecond = computeRate(workload, stopwatch.elapsed());
            store.writeCheckpoint();
            var rates = new Rates(store.getName(), committedPerSecond, computeRate(workload, stopwatch.elapsed()));
            Checksum stored = store.readChecksum();
            checkState(stored.equals(expected), "%s holds %s, expected %s", rates.storeName(), stored, expected);
            return rates;
        } finally {
            DurableFiles.deleteTree(directory);
        }
    }

    private static double computeRate(Workload workload, Duration elapsed) {
        return workload.getReadingCount() * 1e9 / elapsed.toNanos();
    }
}
