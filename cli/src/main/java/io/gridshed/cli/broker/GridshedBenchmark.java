package io.gridshed.cli.broker;

import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.cli.bench.ProcessMemory;
import io.gridshed.cli.bench.ServerMeter;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.runner.Deployment;
import io.gridshed.simulator.runner.LocalDeployment;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the workload on a center and one region, six processes in all, and checks its history. */
record GridshedBenchmark(Workload workload, Consumer<String> progressListener) implements ServerBenchmark {
    @Override
    public Map<Measure, Double> measureServer(Path runDirectory) throws IOException, InterruptedException {
        ScenarioFiles.Resolved resolved = workload.createScenario();
        Scenario scenario = resolved.scenario();
        ClusterDirectory directory = ScenarioRunner.prepareOutput(resolved, runDirectory);
        try (var deployment = LocalDeployment.startDeployment(scenario, directory, progressListener);
                var meter = new ServerMeter(directory);
                var measured = new MeasuredDeployment(deployment, meter)) {
            new ScenarioRunner(scenario, measured, Shard.WHOLE_FLEET, progressListener)
                    .recordHistory(runDirectory, null);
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
            Map<Measure, Double> values = new EnumMap<>(Workload.computeCpuMeasures(
                    meter.getCpuSeries(), originMicros / 1e6, commandCount, reconnectCount));
            values.put(Measure.ADDED_BYTES_PER_DEVICE, (double) measured.addedBytes / scenario.deviceCount());
            values.put(Measure.RESIDENT_BYTES_PER_DEVICE, (double) measured.residentBytes / scenario.deviceCount());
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

    /** Measures memory when it is created, and again when the fleet has connected. It does not own the deployment. */
    private static final class MeasuredDeployment implements Deployment {
        private final Deployment deployment;
        private final ServerMeter meter;
        private long addedBytes;
        private long residentBytes;

        MeasuredDeployment(Deployment deployment, ServerMeter meter) throws IOException {
            this.deployment = deployment;
            this.meter = meter;
            for (String nodeId : deployment.getDirectory().readConfig().getNodeIds()) {
                addedBytes -= ProcessMemory.measureAllocatedBytes(meter.getProcess(nodeId));
            }
        }

        @Override
        public ServerStepExecutor prepareTimeline(Scenario scenario, HistoryWriter history, Consumer<String> listener)
                throws IOException, InterruptedException {
            for (String nodeId : getDirectory().readConfig().getNodeIds()) {
                residentBytes += ProcessMemory.measureResidentBytes(meter.getProcess(nodeId));
                addedBytes += ProcessMemory.measureAllocatedBytes(meter.getProcess(nodeId));
            }
            return deployment.prepareTimeline(scenario, history, listener);
        }

        @Override
        public ClusterDirectory getDirectory() {
            return deployment.getDirectory();
        }

        @Override
        public List<String> recoverCluster() throws IOException, InterruptedException {
            return deployment.recoverCluster();
        }

        @Override
        public void close() {}
    }
}
