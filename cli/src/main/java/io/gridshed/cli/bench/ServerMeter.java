package io.gridshed.cli.bench;

import com.google.common.base.Splitter;
import io.gridshed.api.cluster.NodeProcesses;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the CPU time and the memory of a local cluster's processes, from outside. */
final class ServerMeter implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 250;

    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final CpuSeries cpu = new CpuSeries();
    /** Keeps the last value of a process that has ended, so that the sum never falls. */
    private final Map<Long, Duration> cpuTimeByProcessId = new HashMap<>();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    ServerMeter(ClusterDirectory directory) {
        config = directory.readConfig();
        processes = new NodeProcesses(directory, config.nodes().size());
        var _ = timer.scheduleWithFixedDelay(this::sampleCpuTime, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the CPU time of all nodes, by seconds of the reference clock. */
    CpuSeries getCpuSeries() {
        return cpu;
    }

    /** Collects each region node's garbage, and returns the sum of their live heaps. */
    long measureRegionHeapBytes() throws IOException {
        long totalBytes = 0;
        for (NodeConfig node : config.nodes()) {
            if (!node.site().equals(ClusterConfig.CENTER)) {
                totalBytes += measureHeapBytes(processes
                        .findProcess(node.id())
                        .orElseThrow(() -> new IOException("Node " + node.id() + " is not running")));
            }
        }
        return totalBytes;
    }

    @Override
    public void close() {
        timer.close();
    }

    private void sampleCpuTime() {
        for (String nodeId : config.getNodeIds()) {
            processes
                    .findProcess(nodeId)
                    .ifPresent(process -> process.info()
                            .totalCpuDuration()
                            .ifPresent(cpuTime -> cpuTimeByProcessId.put(process.pid(), cpuTime)));
        }
        cpu.addSample(
                ReferenceClock.getMicros() / 1e6,
                cpuTimeByProcessId.values().stream()
                                .mapToLong(Duration::toMillis)
                                .sum()
                        / 1e3);
    }

    /** The histogram ends with the line {@code Total INSTANCES BYTES}. */
    private static long measureHeapBytes(ProcessHandle node) throws IOException {
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(node.pid()),
                "GC.class_histogram");
        try (BufferedReader output =
                new ProcessBuilder(command).redirectErrorStream(true).start().inputReader()) {
            String totalLine = output.readAllLines().stream()
                    .filter(line -> line.startsWith("Total"))
                    .findFirst()
                    .orElseThrow(() -> new IOException("No total in the output of " + command));
            return Long.parseLong(Splitter.on(' ').splitToList(totalLine).getLast());
        }
    }
}
