package io.gridshed.benchmarks;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cell.readings.LogReadingSink;
import io.gridshed.cell.readings.ReadingSettings;
import io.gridshed.cell.readings.ReadingValidator;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSink;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Three replicas of a readings log and its store in this process, with TLS and fsync, loaded as gateways do. */
final class GridshedStore implements ComparedStore {
    private static final String REGION = "north";
    private static final int REPLICA_COUNT = 3;
    private static final ReadingGrid GRID = new ReadingGrid(300);
    private static final long FIRST_INTERVAL = 6_000_000;
    private static final MeterRange METER_RANGE = new MeterRange(-24_000, 24_000);
    private static final int DEVICES_PER_READ = 2048;
    private static final Duration CREDIT_POLL_INTERVAL = Duration.ofMillis(1);

    private final Workload workload;
    private final List<Replica> replicas = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    private record Replica(
            Path directory, SegmentStore store, ReadingsStateMachine source, ReplicatedLog log, LogReadingSink sink) {}

    GridshedStore(Workload workload, Path directory) throws IOException {
        this.workload = workload;
        var cluster = new ClusterDirectory(directory.resolve("cluster.yaml"));
        ClusterConfig config = new ClusterLayout(
                        List.of(REGION), ZoneOffset.UTC, 1, REPLICA_COUNT, 0, GRID.getIntervalSeconds())
                .createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(cluster, config);
        for (NodeConfig node : config.getSiteNodes(REGION)) {
            Path nodeDirectory = cluster.getNodeDirectory(node.id());
            replicas.add(startReplica(
                    nodeDirectory, LogKind.READINGS.getOptions(config, node, cluster.getSecrets(), nodeDirectory)));
        }
        replicas.forEach(replica -> replica.log().awaitReady().join());
        var _ = timer.scheduleWithFixedDelay(
                () -> replicas.forEach(replica -> replica.sink().startCommitInterval()),
                0,
                LogReadingSink.COMMIT_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    @Override
    public String getName() {
        return "Gridshed, " + REPLICA_COUNT + " replicas";
    }

    @Override
    public void commitTransaction(int transactionIndex) {
        var uploader =
                new Uploader(replicas.get(transactionIndex % REPLICA_COUNT).sink());
        workload.generateTransaction(transactionIndex, uploader::addUpload);
        uploader.submitBatch();
        uploader.commits.forEach(CompletableFuture::join);
    }

    @Override
    public void writeCheckpoint() {
        replicas.stream()
                .map(replica -> replica.log().exportSnapshot(replica.directory().resolve("export")))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public Checksum readChecksum() {
        List<Checksum> checksums =
                replicas.stream().map(this::readReplica).distinct().toList();
        checkState(checksums.size() == 1, "The replicas differ: checksums=%s", checksums);
        return checksums.getFirst();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        for (Replica replica : replicas) {
            replica.log().close();
            replica.store().close();
        }
    }

    private Replica startReplica(Path directory, LogOptions options) throws IOException {
        var store = new SegmentStore(
                directory.resolve("store"), GRID, SegmentStore.DEFAULT_MEMTABLE_BYTES, options.fatalErrorHandler());
        var results = new ResultStore(RecordStorage.IN_MEMORY);
        var source = new ReadingsStateMachine(GRID, store, results, results);
        ReplicatedLog log = RaftLog.startLog(options, source);
        var validator = new ReadingValidator(
                GRID, ReadingSettings.DEFAULT, _ -> METER_RANGE, () -> toMillis(workload.getIntervalCount()));
        var sink =
                new LogReadingSink(log::appendEntry, validator, SystemTimeSource.INSTANCE, new SimpleMeterRegistry());
        return new Replica(directory, store, source, log, sink);
    }

    private Checksum readReplica(Replica replica) {
        long logIndex = replica.log().readBarrier().join();
        return IntStream.range(0, Math.ceilDiv(workload.deviceCount(), DEVICES_PER_READ))
                .parallel()
                .mapToObj(range -> computeChecksum(replica.source()
                        .readBlock(new ReadingQuery(
                                logIndex,
                                range * DEVICES_PER_READ,
                                (range + 1) * DEVICES_PER_READ,
                                toMillis(0),
                                toMillis(workload.getIntervalCount())))))
                .reduce(Checksum.EMPTY, Checksum::addChecksum);
    }

    private static Checksum computeChecksum(ReadingBlock block) {
        long readingCount = 0;
        long weightedWattHours = 0;
        ReadingQuery query = block.getQuery();
        for (int device = query.firstDeviceIndex(); device < query.endDeviceIndex(); device++) {
            for (int interval = 0; interval < block.getIntervalCount(); interval++) {
                if (block.getFlags(device, interval) == ReadingFlags.PRESENT) {
                    readingCount++;
                    weightedWattHours +=
                            Checksum.weighReading(device, interval, block.getEnergyWattHours(device, interval));
                }
            }
        }
        return new Checksum(readingCount, weightedWattHours);
    }

    private static long toMillis(int intervalIndex) {
        return GRID.getStartMillis(FIRST_INTERVAL + intervalIndex);
    }

    /** Encodes uploads as devices do, and submits each full batch against credit. */
    private static final class Uploader {
        final List<CompletableFuture<Void>> commits = new ArrayList<>();
        private final ReadingSink sink;
        private final ReadingChunk.Builder builder = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        private ReadingBatch batch = new ReadingBatch();

        Uploader(ReadingSink sink) {
            this.sink = sink;
        }

        void addUpload(int deviceIndex, int firstIntervalIndex, int[] wattHours) {
            for (int offset = 0; offset < wattHours.length; ) {
                builder.tryAdd(toMillis(firstIntervalIndex + offset), wattHours[offset], 0, 0, 0);
                offset = builder.extendRun(wattHours, offset + 1, wattHours.length);
                ReadingChunk chunk = builder.build();
                if (!batch.hasRoomFor(chunk.getEncoded().length)) {
                    submitBatch();
                }
                batch.addChunk(deviceIndex, chunk);
            }
        }

        void submitBatch() {
            while (sink.getBacklogCreditBytes() == 0) {
                LockSupport.parkNanos(CREDIT_POLL_INTERVAL.toNanos());
            }
            commits.add(sink.submitBatch(batch, ReadingSink.Priority.BACKLOG));
            batch = new ReadingBatch();
        }
    }
}
