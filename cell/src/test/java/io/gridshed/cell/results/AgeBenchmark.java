package io.gridshed.cell.results;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures {@link AgingSites} at two ages.
 *
 * <p>{@code generate DIRECTORY OPT_OUTS_PER_EVENT EVENT_COUNT} writes the snapshots {@code tenth} and {@code whole}.
 * {@code measure SNAPSHOT OPT_OUTS_PER_EVENT} restores one, and prints the restart time, the live heap and each operation's median.
 */
final class AgeBenchmark {
    private static final int WARM_UP_EVENT_COUNT = 400;
    private static final int MEASURED_EVENT_COUNT = 400;

    private AgeBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[1]).toAbsolutePath();
        int optOutCount = Integer.parseInt(arguments[2]);
        Path workingDirectory = Files.createTempDirectory(directory.getParent(), "age-benchmark");
        try (var sites = new AgingSites(workingDirectory)) {
            if (arguments[0].equals("generate")) {
                generateSnapshots(sites, directory, optOutCount, Integer.parseInt(arguments[3]));
            } else {
                measureSnapshot(sites, directory, optOutCount);
            }
        } finally {
            DurableFiles.deleteTree(workingDirectory);
        }
    }

    private static void generateSnapshots(AgingSites sites, Path directory, int optOutCount, int eventCount)
            throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        sites.enrollDevices();
        for (int tenthCount = 1; tenthCount <= 10; tenthCount++) {
            while (sites.getEventCount() < eventCount / 10 * tenthCount) {
                sites.runEvent(optOutCount, /* isMeasured= */ false);
            }
            System.out.printf(
                    "event_count=%d heap_mb=%.1f after %s%n", sites.getEventCount(), measureHeapMb(), stopwatch);
            if (tenthCount == 1 || tenthCount == 10) {
                sites.writeSnapshot(directory.resolve(tenthCount == 1 ? "tenth" : "whole"));
            }
        }
    }

    private static void measureSnapshot(AgingSites sites, Path directory, int optOutCount) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        sites.restoreSnapshot(directory);
        System.out.printf(
                "event_count=%d restart_ms=%d heap_mb=%.1f",
                sites.getEventCount(), stopwatch.elapsed().toMillis(), measureHeapMb());
        for (int index = 0; index < WARM_UP_EVENT_COUNT + MEASURED_EVENT_COUNT; index++) {
            sites.runEvent(optOutCount, /* isMeasured= */ true);
        }
        for (String name : sites.samples.keySet()) {
            List<Double> durations = sites.samples.get(name);
            System.out.printf(
                    " %s_us=%.0f",
                    name, Quantiles.median().compute(durations.subList(WARM_UP_EVENT_COUNT, durations.size())));
        }
        System.out.println();
    }

    private static double measureHeapMb() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6;
    }
}
