package io.gridshed.simulator.runner;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.NodeUsageRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Records the resources that the fleet and the nodes use during a timeline. */
final class UsageSampler implements AutoCloseable {
    private static final long INTERVAL_MICROS = 2_000_000;

    /** Steps are usually due at whole seconds, and a sample should end just before them. */
    private static final long LEAD_MICROS = 200_000;

    private final HistoryWriter history;
    private final long startMicros;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("usage-", 0).daemon().factory());

    UsageSampler(HistoryWriter history, long startMicros) {
        this.history = history;
        this.startMicros = startMicros;
    }

    void startSamplingFleet(Fleet fleet) {
        threads.execute(() -> repeatSample(() -> history.appendRecord(HistoryFile.FLEET_USAGE, fleet.measureUsage())));
    }

    /** Uses a thread per node, so that a node without power delays no other node's samples. */
    void startSamplingNodes(ClusterDirectory directory) {
        for (NodeConfig node : directory.readConfig().nodes()) {
            threads.execute(() -> {
                try (var client = OperatorClient.connectToSite(directory, List.of(node), Duration.ZERO)) {
                    repeatSample(() -> sampleNode(node.id(), client)
                            .ifPresent(sample -> history.appendRecord(HistoryFile.NODE_USAGE, sample)));
                }
            });
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void repeatSample(Runnable sample) {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                sample.run();
                long nowMicros = ReferenceClock.getMicros();
                Timeline.sleepUntil(
                        nowMicros + INTERVAL_MICROS - (nowMicros + LEAD_MICROS - startMicros) % INTERVAL_MICROS);
            }
        } catch (InterruptedException _) {
            // The run has ended.
        }
    }

    /** Returns no sample for a node that is down, or is starting and has not registered its metrics. */
    private static Optional<NodeUsageRecord> sampleNode(String nodeId, OperatorClient client) {
        try {
            MetricsPage metrics = MetricsPage.fetchPage(client);
            long timeMicros = ReferenceClock.getMicros();
            return metrics.findSum("process_uptime_seconds")
                    .map(uptimeSeconds -> new NodeUsageRecord(
                            timeMicros,
                            nodeId,
                            uptimeSeconds,
                            metrics.getSum("process_cpu_time_ns_total") / 1e9,
                            metrics.findSum("process_resident_memory_bytes")
                                    .map(Math::round)
                                    .orElse(null)));
        } catch (ProblemException | IOException _) {
            return Optional.empty();
        }
    }
}
