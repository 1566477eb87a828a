package io.gridshed.region.readings;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.region.readings.TestBatches.GRID;
import static io.gridshed.region.readings.TestBatches.toMillis;

import com.google.common.base.Stopwatch;
import io.gridshed.api.cluster.ClusterInitializer;
import io.gridshed.api.cluster.ClusterLayout;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.node.LogKind;
import io.gridshed.api.node.SystemTimeSource;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.region.readings.store.SegmentStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.raft.RaftLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Runs a reconnect storm, a steady load, the verifier's reads and the catch-up of an empty disk on three replicas in
 * one process, with TLS and fsync, and checks every value that it reads. The argument is the number of devices in the
 * storm; the region has twice as many.
 */
final class ReadingsBenchmark {
    private static final int STORM_INTERVAL_COUNT = 576;
    private static final int EVENT_INTERVAL_COUNT = 48;
    private static final int STORM_BATCH_BYTES = 200_000;
    private static final int STEADY_UPLOADS_PER_SECOND = 30_000;
    private static final int STEADY_SECONDS = 10;
    private static final int DEVICES_PER_READ = 256;

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final int stormDeviceCount;
    private final List<Replica> replicas = new CopyOnWriteArrayList<>();

    private record Replica(
            NodeConfig node, SegmentStore store, ReadingsStateMachine source, ReplicatedLog log, LogReadingSink sink) {
        void close() {
            log.close();
            store.close();
        }
    }

    private ReadingsBenchmark(Path configFile, int stormDeviceCount) throws IOException {
        this.stormDeviceCount = stormDeviceCount;
        directory = new ClusterDirectory(configFile);
        config = new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 0, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(directory, config);
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Files.createTempDirectory("readings-benchmark");
        var benchmark = new ReadingsBenchmark(root.resolve("cluster.yaml"), Integer.parseInt(arguments[0]));
        try {
            benchmark.runBenchmark();
        } finally {
            benchmark.replicas.forEach(Replica::close);
            DurableFiles.deleteTree(root);
        }
    }

    private void runBenchmark() throws IOException {
        for (NodeConfig node : config.getSiteNodes("north")) {
            replicas.add(startReplica(node));
        }
        replicas.forEach(replica -> replica.log().awaitReady().join());
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(
                        () -> replicas.forEach(replica -> replica.sink().startCommitInterval()),
                        0,
                        UploadQueue.COMMIT_INTERVAL.toMillis(),
                        TimeUnit.MILLISECONDS);
        int regionDeviceCount = 2 * stormDeviceCount;
        measurePhase("Storm", () -> uploadReadings(0, stormDeviceCount, STORM_INTERVAL_COUNT));
        measurePhase(
                "Event window of the other devices",
                () -> uploadReadings(stormDeviceCount, regionDeviceCount, EVENT_INTERVAL_COUNT));
        measurePhase("Steady load", () -> uploadSteadily(regionDeviceCount));
        for (int round = 0; round < 3; round++) {
            measurePhase(
                    "Read event windows",
                    () -> readIntervals(replicas.getFirst(), regionDeviceCount, EVENT_INTERVAL_COUNT));
        }
        SegmentStore store = replicas.getFirst().store();
        System.out.printf("Store: %,d bytes in %d segments%n", store.getDiskBytes(), store.getSegmentCount());

        Replica erased = replicas.removeLast();
        erased.close();
        DurableFiles.deleteTree(directory.getNodeDirectory(erased.node().id()));
        var stopwatch = Stopwatch.createStarted();
        replicas.add(startReplica(erased.node()));
        replicas.getLast().log().awaitReady().join();
        System.out.println("Catch-up of an empty disk: " + stopwatch);
        measurePhase(
                "Read the storm there",
                () -> readIntervals(replicas.getLast(), stormDeviceCount, STORM_INTERVAL_COUNT));
    }

    private Replica startReplica(NodeConfig node) throws IOException {
        Path nodeDirectory = directory.getNodeDirectory(node.id());
        LogOptions options = LogKind.READINGS.getOptions(config, node, directory.getSecrets(), nodeDirectory);
        var store = new SegmentStore(
                nodeDirectory.resolve("store"), GRID, SegmentStore.DEFAULT_MEMTABLE_BYTES, options.fatalErrorHandler());
        var source = new ReadingsStateMachine(GRID, store, new LastEntryStateMachine(), (_, _) -> false);
        ReplicatedLog log = RaftLog.startLog(options, source);
        var validator = new ReadingValidator(GRID, ReadingSettings.DEFAULT, _ -> 5000, () -> toMillis(1000));
        return new Replica(
                node,
                store,
                source,
                log,
                new LogReadingSink(log, validator, SystemTimeSource.INSTANCE, new SimpleMeterRegistry()));
    }

    /** An appliance that cycles on and off, with up to 15 Wh of noise while it is on. */
    private static int computeWattHours(int device, int interval) {
        boolean isOn = (HashCommon.mix(device * 31 + (interval + device) / 5) & 3) == 0;
        return isOn ? 100 + device % 300 + (HashCommon.murmurHash3(device * 1021 + interval) & 15) : 0;
    }

    private static void addChunk(
            ReadingBatch batch, ReadingChunk.Builder builder, int device, int firstInterval, int count) {
        for (int interval = firstInterval; interval < firstInterval + count; interval++) {
            checkState(builder.tryAdd(toMillis(interval), computeWattHours(device, interval), 0, 1, 1));
        }
        byte[] encoded = builder.build().getEncoded();
        batch.addChunk(device, encoded, 0, encoded.length);
    }

    /** Uploads as fast as credit permits, in scrambled device order, with two threads per replica. */
    private long uploadReadings(int firstDevice, int endDevice, int intervalCount) {
        int threadCount = 2 * replicas.size();
        int deviceCount = endDevice - firstDevice;
        IntStream.range(0, threadCount)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> {
                            ReadingSink sink =
                                    replicas.get(thread % replicas.size()).sink();
                            var builder = new ReadingChunk.Builder(GRID.getIntervalSeconds());
                            List<CompletableFuture<Void>> commits = new ArrayList<>();
                            var batch = new ReadingBatch();
                            for (int i = thread; i < deviceCount; i += threadCount) {
                                // Multiplying by a prime above the device count permutes the devices.
                                int device = firstDevice + (int) (i * 2_147_483_647L % deviceCount);
                                addChunk(batch, builder, device, 0, intervalCount);
                                if (batch.getSizeBytes() >= STORM_BATCH_BYTES || i + threadCount >= deviceCount) {
                                    while (sink.getBacklogCreditBytes() == 0) {
                                        LockSupport.parkNanos(1_000_000);
                                    }
                                    commits.add(sink.submitBatch(batch, ReadingSink.Priority.BACKLOG));
                                    batch = new ReadingBatch();
                                }
                            }
                            commits.forEach(CompletableFuture::join);
                        },
                        Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
        return (long) deviceCount * intervalCount;
    }

    /** Submits one batch of single readings per replica every 50 ms, as gateways do. */
    private long uploadSteadily(int deviceCount) {
        int batchesPerSecond = 20 * replicas.size();
        var builder = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        List<CompletableFuture<Duration>> latencies = new ArrayList<>();
        var sinceStart = Stopwatch.createStarted();
        long uploadCount = 0;
        for (int tick = 0; tick < STEADY_SECONDS * batchesPerSecond; tick++) {
            LockSupport.parkNanos(tick * 1_000_000_000L / batchesPerSecond
                    - sinceStart.elapsed().toNanos());
            var batch = new ReadingBatch();
            for (int i = 0; i < STEADY_UPLOADS_PER_SECOND / batchesPerSecond; i++) {
                addChunk(batch, builder, (int) (uploadCount++ * 2_147_483_647L % deviceCount), STORM_INTERVAL_COUNT, 1);
            }
            var stopwatch = Stopwatch.createStarted();
            ReadingSink sink = replicas.get(tick % replicas.size()).sink();
            latencies.add(sink.submitBatch(batch, ReadingSink.Priority.CURRENT).thenApply(_ -> stopwatch.elapsed()));
        }
        List<Duration> sorted =
                new ArrayList<>(latencies.stream().map(CompletableFuture::join).toList());
        Collections.sort(sorted);
        System.out.printf(
                "Commit latency: p50 %d ms, p99 %d ms%n",
                sorted.get(sorted.size() / 2).toMillis(),
                sorted.get(sorted.size() * 99 / 100).toMillis());
        return uploadCount;
    }

    private static long readIntervals(Replica replica, int deviceCount, int intervalCount) {
        long cut = replica.log().readBarrier().join();
        IntStream.range(0, Math.ceilDiv(deviceCount, DEVICES_PER_READ))
                .parallel()
                .forEach(range -> {
                    int firstDevice = range * DEVICES_PER_READ;
                    int endDevice = Math.min(deviceCount, firstDevice + DEVICES_PER_READ);
                    ReadingBlock block = replica.source()
                            .readBlock(new ReadingQuery(
                                    cut, firstDevice, endDevice, toMillis(0), toMillis(intervalCount)));
                    for (int device = firstDevice; device < endDevice; device++) {
                        for (int interval = 0; interval < intervalCount; interval++) {
                            if (block.getFlags(device, interval) != ReadingFlags.PRESENT
                                    || block.getEnergyWattHours(device, interval)
                                            != computeWattHours(device, interval)) {
                                throw new IllegalStateException(
                                        "Wrong reading of device=" + device + ", interval=" + interval);
                            }
                        }
                    }
                });
        return (long) deviceCount * intervalCount;
    }

    private static void measurePhase(String name, LongSupplier phase) {
        Duration cpuBefore = getCpuTime();
        var stopwatch = Stopwatch.createStarted();
        long readingCount = phase.getAsLong();
        System.out.printf(
                "%s: %,d readings in %s, process CPU %.1f s%n",
                name, readingCount, stopwatch, getCpuTime().minus(cpuBefore).toMillis() / 1e3);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
