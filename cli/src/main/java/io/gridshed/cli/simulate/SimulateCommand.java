package io.gridshed.cli.simulate;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.base.Stopwatch;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.deterministic.Simulation;
import io.gridshed.simulator.deterministic.SimulationResult;
import io.gridshed.simulator.deterministic.SimulationSummary;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description =
                "Run a cluster and its devices under random faults in simulated time. Exits with 1 on any violation.")
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    @Spec
    private CommandSpec command;

    @ArgGroup(multiplicity = "1")
    private Seeds seeds;

    @Option(names = "--trace", description = "Print every fault, request, commit and device message.")
    private boolean isTraced;

    @Option(names = "--fail-fast", description = "Stop after the first seed that fails.")
    private boolean shouldFailFast;

    private static final class Seeds {
        @Option(names = "--seed", paramLabel = "N", description = "Run one seed, and print the hash of its history.")
        long seed;

        @Option(names = "--seeds", paramLabel = "A..B", description = "Run the seeds from A to B, both included.")
        @Nullable
        String range;
    }

    @Override
    public Integer call() {
        LongStream selectedSeeds = seeds.range == null ? LongStream.of(seeds.seed) : parseRange(seeds.range);
        // The servers' logs have real timestamps and no node names, so they would explain nothing.
        ((Logger) LoggerFactory.getLogger("io.gridshed")).setLevel(Level.ERROR);
        PrintWriter output = command.commandLine().getOut();
        var summary = new SimulationSummary();
        Stopwatch sinceProgress = Stopwatch.createStarted();
        selectedSeeds
                .takeWhile(_ -> !shouldFailFast || summary.getFailedCount() == 0)
                .forEach(seed -> {
                    SimulationResult result = Simulation.runSeed(seed, isTraced ? output::println : null);
                    summary.addResult(result);
                    if (!result.violations().isEmpty()) {
                        output.println(result.describeFailure());
                    }
                    if (seeds.range == null) {
                        output.println("History hash: " + result.computeHistoryHash());
                    }
                    if (sinceProgress.elapsed().compareTo(PROGRESS_INTERVAL) > 0) {
                        sinceProgress.reset().start();
                        command.commandLine()
                                .getErr()
                                .printf(
                                        "Seeds so far: %d, failed: %d%n",
                                        summary.getSeedCount(), summary.getFailedCount());
                    }
                });
        output.print(summary.formatTable());
        output.flush();
        return summary.hasPassed() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static LongStream parseRange(String range) {
        Matcher matcher = SEED_RANGE.matcher(range);
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) > Long.parseLong(matcher.group(2))) {
            throw new InvalidInputException("--seeds=" + range + " must be A..B with 0 <= A <= B, such as 1..1000");
        }
        return LongStream.rangeClosed(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }
}
