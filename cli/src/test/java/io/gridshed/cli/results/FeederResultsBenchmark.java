package io.gridshed.cli.results;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import io.gridshed.cell.readings.ReadingsArchiveRules;
import io.gridshed.cell.results.CellResults;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.center.results.CenterResults;
import io.gridshed.center.results.VersionLog;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.proto.results.EventVersionSnapshot;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.OfflineReplicas;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.archive.ArchivedLog;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.settlement.results.ResultTotals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Times the automatic results of feeder events that end together, until the center lists them all. One process runs the
 * result services of three voters and three center nodes, with their Raft logs and RPC; the voters share one reading store.
 * Arguments: a working directory, the device count and the event count.
 */
final class FeederResultsBenchmark {
    private static final String REGION = "north";
    private static final int DEVICES_PER_FEEDER = 1667;

    record Voter(ReplicatedLog log, RpcServer server) {}

    private record CenterLog(ReplicatedLog log) implements VersionLog {
        @Override
        public ResultEntryOutcome appendEntry(EventVersionEntry entry) {
            return parseMessage(
                    ResultEntryOutcome.parser(),
                    log.appendEntry(entry.toByteArray()).join().result(),
                    "The outcome");
        }

        @Override
        public void awaitBarrier() {
            log.readBarrier().join();
        }

        @Override
        public boolean isLeader() {
            return log.getStatus().isLeader();
        }

        @Override
        public int getMinVersion(String eventId) {
            return 1;
        }

        @Override
        public Optional<MethodChange> findNewestMethodChange(String eventId) {
            return Optional.empty();
        }

        @Override
        public Optional<List<String>> findRegions(String eventId) {
            return Optional.of(List.of(REGION));
        }
    }

    private record ChainsStateMachine(ResultVersionChains chains) implements StateMachine {
        @Override
        public byte[] applyEntry(long index, byte[] entry) {
            return chains.applyEntry(parseMessage(EventVersionEntry.parser(), entry, "The entry"))
                    .toByteArray();
        }

        @Override
        public StateMachine.Snapshot captureSnapshot() {
            byte[] snapshot = chains.captureSnapshot().toByteArray();
            return directory -> Files.write(directory.resolve("chains"), snapshot);
        }

        @Override
        public void restoreSnapshot(Path directory) throws IOException {
            chains.restoreSnapshot(EventVersionSnapshot.parseFrom(Files.readAllBytes(directory.resolve("chains"))));
        }
    }

    private FeederResultsBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path workingDirectory = Files.createDirectories(Path.of(arguments[0]));
        int deviceCount = Integer.parseInt(arguments[1]);
        int eventCount = Integer.parseInt(arguments[2]);
        Path directory = Files.createTempDirectory(workingDirectory, "run");
        try (Closer closer = Closer.create()) {
            closer.register(() -> DurableFiles.deleteTree(directory));
            FeederRegion region = closer.register(new FeederRegion(
                    directory.resolve("store"),
                    workingDirectory.resolve("readings-" + deviceCount),
                    deviceCount,
                    deviceCount / DEVICES_PER_FEEDER,
                    eventCount));
            ClusterDirectory cluster = ClusterDirectory.locateCluster(directory);
            ClusterConfig config = new ClusterLayout(
                            List.of(REGION), ZoneOffset.UTC, 3, 3, 0, FeederRegion.INTERVAL_SECONDS)
                    .createConfigOnFreePorts();
            SecretGenerator.generateSecrets(cluster.getSecrets(), config, Instant.now());
            cluster.writeConfig(config);
            List<ResultVersionChains> centerChains = new ArrayList<>();
            List<ReplicatedLog> logs = new ArrayList<>();
            for (NodeConfig node : config.nodes()) {
                NodeContext context = NodeContext.openContext(cluster, node.id());
                closer.register(context::close);
                if (node.isCenter()) {
                    centerChains.add(new ResultVersionChains());
                    logs.add(startCenterNode(context, centerChains.getLast(), closer));
                } else {
                    logs.add(startVoter(context, region, /* isArchived= */ false, closer)
                            .log());
                }
            }
            logs.forEach(log -> log.awaitReady().join());
            region.advanceToProvisionalVersions();
            measurePublication(centerChains.getFirst(), eventCount);
        }
    }

    private static void measurePublication(ResultVersionChains chains, int eventCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration startCpu = getCpuTime();
        await().forever().pollInterval(Duration.ofSeconds(1)).until(() -> {
            int listedCount = chains.streamNewestVersions("").toList().size();
            System.out.printf(
                    "%d s, %d s of CPU: the center lists %d of %d results%n",
                    stopwatch.elapsed().toSeconds(),
                    getCpuTime().minus(startCpu).toSeconds(),
                    listedCount,
                    eventCount);
            return listedCount == eventCount;
        });
        ResultTotals totals = ResultTotals.sumTotals(chains.streamNewestVersions("")
                .map(entry -> CellResultsClient.parseManifest(entry.getRegionalManifests(0))
                        .manifest()
                        .totals())
                .toList());
        long trueShedWh =
                totals.treatedCount() * FeederRegion.WINDOW_INTERVAL_COUNT * FeederRegion.SHED_WATT_HOURS_PER_INTERVAL;
        checkState(
                Math.abs(totals.shedWh() - trueShedWh) < 4 * totals.standardErrorWh(),
                "true_shed_wh=%s totals=%s",
                trueShedWh,
                totals);
        System.out.printf("shed_wh=%d true_shed_wh=%d%n", totals.shedWh(), trueShedWh);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static ReplicatedLog startCenterNode(NodeContext context, ResultVersionChains chains, Closer closer)
            throws IOException {
        ReplicatedLog log = startLog(context, LogKind.CENTER, new ChainsStateMachine(chains));
        closer.register(log::close);
        closer.register(
                CenterResults.startResults(context, new CenterLog(log), chains, (_, _, _, _, _) -> true)::close);
        return log;
    }

    static Voter startVoter(NodeContext context, FeederRegion region, boolean isArchived, Closer closer)
            throws IOException {
        ResultStore store = ResultStore.openStore(context);
        var stateMachine = new ResultsOnlyStateMachine(store);
        Function<StateMachine, ReplicatedLog> startReplica = applier -> startLog(context, LogKind.READINGS, applier);
        ReplicatedLog log = isArchived
                ? ArchivedLog.startLog(
                        context, LogKind.READINGS, stateMachine, ReadingsArchiveRules.createRules(null), startReplica)
                : startReplica.apply(stateMachine);
        closer.register(log::close);
        CellResults results = CellResults.startResults(context, region, region, /* premises= */ null, log, store);
        closer.register(results::close);
        RpcServer server = RpcServer.startServer(context.node(), context.secrets(), List.of(results.getService()));
        closer.register(server::close);
        return new Voter(log, server);
    }

    /** Starts a log whose indexes follow those of the stored readings. */
    private static ReplicatedLog startLog(NodeContext context, LogKind kind, StateMachine stateMachine) {
        LogOptions options =
                kind.getOptions(context.config(), context.node(), context.secrets(), context.dataDirectory());
        try {
            OfflineReplicas.restoreGroup(options, 1, FeederRegion.READINGS_INDEX, stateMachine.captureSnapshot());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return RaftLog.startLog(options, stateMachine);
    }
}
