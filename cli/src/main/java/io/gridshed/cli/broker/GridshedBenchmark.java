package io.gridshed.cli.broker;

import io.gridshed.cli.bench.ProcessMemory;
import io.gridshed.cli.bench.ServerMeter;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.node.ResidentMemory;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the workload on a center and one region, six processes in all, and checks its history. */
record GridshedBenchmark(Workload workload, Consumer<String> progressListener) implements ServerBenchmark {
    private record Memory(long residentBytes, long allocatedBytes) {}

    @Override
    public Map<Measure, Double> measureServer(Path runDirectory) throws IOException, InterruptedException {
        ScenarioFiles.Resolved resolved = workload.createScenario();
        Scenario scenario = resolved.scenario();
        ClusterDirectory directory = ScenarioRunner.prepareOutput(resolved, runDirectory);
        try (var deployment = LocalDeployment.startDeployment(scenario, directory, progressListener);
                var meter = new ServerMeter(directory)) {
            Map<Measure, Double> values = new EnumMap<>(Measure.class);
            Memory empty = measureMemory(directory, meter);
            new ScenarioRunner(scenario, deployment, Shard.WHOLE_FLEET, progressListener)
                    .recordHistory(runDirectory, () -> {
                        Memory connected = measureMemory(directory, meter);
                        double deviceCount = scenario.deviceCount();
                        values.put(Measure.RESIDENT_BYTES_PER_DEVICE, (double) connected.residentBytes() / deviceCount);
                        values.put(
                                Measure.ADDED_BYTES_PER_DEVICE,
                                (double) (connected.allocatedBytes() - empty.allocatedBytes()) / deviceCount);
                        return null;
                    });
            Report report =
                    RunResult.evaluateHistory(runDirectory, progressListener).report();
            if (report.violationCount() > 0) {
                throw new IOException("The run in " + runDirectory + " has violation_count=" + report.violationCount());
            }
            var history = new HistoryReader(runDirectory);
            long originMicros = history.readRun().startMicros();
            double commandCount = workload.countConfirmedCommands(report.steps());
            long reconnectCount = countReconnects(history, originMicros);
            progressListener.accept(
                    "Measured " + Math.round(commandCount) + " commands and " + reconnectCount + " reconnects");
            values.putAll(Workload.computeCpuMeasures(
                    meter.getCpuSeries(), originMicros / 1e6, commandCount, reconnectCount));
            return values;
        }
    }

    private static long countReconnects(HistoryReader history, long originMicros) {
        var count = new LongAdder();
        history.forEachRow(HistoryTables.RECONNECTS, row -> {
            if (Workload.RECONNECTS.containsTime((row.linkUpMicros() - originMicros) / 1e6)
                    && Workload.RECONNECTS.containsTime((row.currentStateMicros() - originMicros) / 1e6)) {
                count.increment();
            }
        });
        return count.sum();
    }

    /** Sums over the nodes. The resident set is read first, since the other measurement collects garbage. */
    private static Memory measureMemory(ClusterDirectory directory, ServerMeter meter) {
        long residentBytes = 0;
        long allocatedBytes = 0;
        try {
            for (String nodeId : directory.readConfig().getNodeIds()) {
                residentBytes += ResidentMemory.measureBytes(meter.getProcess(nodeId));
                allocatedBytes += ProcessMemory.measureAllocatedBytes(meter.getProcess(nodeId));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Memory(residentBytes, allocatedBytes);
    }
}
