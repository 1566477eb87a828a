package io.gridshed.cli.bench;

import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the CPU time and the memory of a local cluster's processes, from outside. */
public final class ServerMeter implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 250;

    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final CpuSeries cpu = new CpuSeries();
    /** Keeps the last value of a process that has ended, so that the sum never falls. */
    private final Map<Long, Duration> cpuTimeByProcessId = new HashMap<>();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    public ServerMeter(ClusterDirectory directory) {
        config = directory.readConfig();
        processes = new NodeProcesses(directory, config.nodes().size());
        var _ = timer.scheduleWithFixedDelay(this::sampleCpuTime, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the CPU time of all nodes, by seconds of the reference clock. */
    public CpuSeries getCpuSeries() {
        return cpu;
    }

    /** Collects each region node's garbage, and returns the sum of their live heaps. */
    long measureRegionHeapBytes() throws IOException {
        long totalBytes = 0;
        for (NodeConfig node : config.nodes()) {
            if (!node.site().equals(ClusterConfig.CENTER)) {
                totalBytes += ProcessMemory.measureLiveHeapBytes(getProcess(node.id()));
            }
        }
        return totalBytes;
    }

    public ProcessHandle getProcess(String nodeId) throws IOException {
        return processes.findProcess(nodeId).orElseThrow(() -> new IOException("Node " + nodeId + " is not running"));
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
}
