package io.gridshed.cli.machines;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.deployment.LocalDeployment;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.ResultRowRecorder;
import io.gridshed.simulator.runner.RunResult;
import io.gridshed.simulator.runner.ScenarioRunner;
import io.gridshed.simulator.runner.SimulatorWarmUp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs one shard of the fleet, checks its devices, and gives the coordinator the summary. */
final class FleetRole {
    private final Machine machine;
    private final MachinePlan plan;
    private final ExchangeClient exchange;
    private final Shard shard;
    private final Path directory;

    FleetRole(Machine machine) {
        this.machine = machine;
        plan = machine.plan();
        exchange = machine.exchange();
        shard = new Shard(
                plan.fleetHosts().indexOf(machine.host()), plan.fleetHosts().size());
        directory = machine.getHistoryDirectory();
    }

    /** Afterwards, the coordinator's history directory has all that {@link RunResult#evaluateHistory} needs. */
    void runRole(long probeStartMicros) throws IOException, InterruptedException {
        exchange.putValue(
                machine.formatOwnName(Machine.LINK_RATES_BY_HOST), LinkProbe.measureRates(plan, probeStartMicros));
        List<RegionalManifest> manifests = recordHistory();
        List<Path> ownFiles = listFiles(directory, file -> file.toString().matches(".*\\.jsonl(\\.gz)?"));
        if (machine.isCoordinator()) {
            exchange.putValue(Machine.RESULT_MANIFESTS, manifests);
            exchange.putFiles(
                    Machine.OPERATOR_FILES,
                    directory,
                    listFiles(
                            directory,
                            file -> file.getFileName()
                                    .toString()
                                    .matches("(operator|manifests|round-summaries|server-faults).*")));
        } else {
            exchange.awaitFiles(Machine.OPERATOR_FILES, directory);
        }
        exchangeServerRows();
        machine.progressListener().accept("Checking the devices of this machine");
        Path summaryFile = RunResult.summarizeShard(directory, shard.index());
        if (machine.isCoordinator()) {
            exchange.awaitFiles(
                    Machine.SUMMARY_BY_HOST,
                    plan.fleetHosts().subList(1, shard.count()),
                    directory,
                    Machine.STAGE_TIMEOUT);
        } else {
            exchange.putFiles(
                    machine.formatOwnName(Machine.SUMMARY_BY_HOST),
                    directory,
                    Stream.concat(ownFiles.stream(), Stream.of(summaryFile)).toList());
        }
    }

    private List<RegionalManifest> recordHistory() throws IOException, InterruptedException {
        ScenarioRunner.prepareOutput(plan.resolved(), directory);
        SimulatorWarmUp warmUp = SimulatorWarmUp.startWarmUp(
                plan.resolved(),
                shard,
                (scenario, cluster, listener) ->
                        LocalDeployment.startDeployment(scenario, cluster, plan.getWarmUpPort(), listener),
                directory,
                machine.progressListener());
        if (machine.isCoordinator()) {
            ArchiveServer.waitUntilReady(machine.getCluster());
            machine.awaitHosts(Machine.NODES_READY_BY_HOST, plan.serverHosts());
            exchange.putValue(Machine.CLUSTER_READY, true);
            machine.progressListener().accept("The cluster is ready");
        }
        exchange.awaitValue(Machine.CLUSTER_READY, Boolean.class);
        try (var deployment = new RemoteDeployment(machine);
                var _ = new MachineSampler(
                        MachineSampler.locateFile(directory, machine.host()), () -> List.of(ProcessHandle.current()))) {
            new ScenarioRunner(plan.getScenario(), deployment, shard, machine.progressListener())
                    .recordHistory(directory, () -> {
                        warmUp.awaitCompletion();
                        return awaitStart();
                    });
            if (!machine.isCoordinator()) {
                // The operator's last steps may outlast this shard's timeline, and their time is sampled too.
                exchange.awaitValue(Machine.TIMELINE_END, Boolean.class);
            }
            return deployment.getResultManifests();
        }
    }

    private Instant awaitStart() {
        try {
            exchange.putValue(machine.formatOwnName(Machine.FLEET_READY_BY_HOST), true);
            if (machine.isCoordinator()) {
                machine.awaitHosts(Machine.FLEET_READY_BY_HOST, plan.fleetHosts());
                exchange.putValue(Machine.ALL_FLEET_READY, true);
            }
            return Instant.EPOCH.plus(
                    machine.agreeOnStart(Machine.TIMELINE_START, Machine.DISKS_SAVED_BY_HOST, plan.serverHosts()),
                    ChronoUnit.MICROS);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted before the timeline's start", e);
        }
    }

    /** Every shard reads a part of the results' rows. The coordinator sorts the files, with those of the rounds, by their owner. */
    private void exchangeServerRows() throws IOException, InterruptedException {
        List<RegionalManifest> manifests =
                List.of(exchange.awaitValue(Machine.RESULT_MANIFESTS, RegionalManifest[].class));
        machine.progressListener().accept("Reading the results' rows");
        Path shareDirectory = machine.dataDirectory().resolve("result-rows");
        ResultRowRecorder.recordShare(manifests, machine.getCluster(), plan.getScenario(), shard, shareDirectory);
        exchange.putFiles(
                machine.formatOwnName(Machine.RESULT_ROWS_BY_HOST),
                shareDirectory,
                MoreFiles.listFiles(shareDirectory));
        if (machine.isCoordinator()) {
            Path allDirectory = Files.createDirectories(machine.dataDirectory().resolve("server-rows"));
            for (Path file : listFiles(directory, file -> HistoryWriter.findOwnerShard(file) >= 0)) {
                Files.move(file, allDirectory.resolve(file.getFileName()));
            }
            exchange.awaitFiles(Machine.RESULT_ROWS_BY_HOST, plan.fleetHosts(), allDirectory, Machine.STAGE_TIMEOUT);
            ListMultimap<Integer, Path> filesByOwner =
                    Multimaps.index(MoreFiles.listFiles(allDirectory), HistoryWriter::findOwnerShard);
            for (int index = 0; index < shard.count(); index++) {
                exchange.putFiles(
                        ExchangeClient.formatName(
                                Machine.SERVER_ROWS_BY_HOST, plan.fleetHosts().get(index)),
                        allDirectory,
                        filesByOwner.get(index));
            }
        }
        exchange.awaitFiles(machine.formatOwnName(Machine.SERVER_ROWS_BY_HOST), directory);
    }

    private static List<Path> listFiles(Path directory, Predicate<Path> filter) throws IOException {
        return MoreFiles.listFiles(directory).stream().filter(filter).toList();
    }
}
