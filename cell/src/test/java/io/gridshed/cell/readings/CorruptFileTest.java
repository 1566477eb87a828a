package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.Archiver;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.RecordingStateMachine;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips a bit in each kind of a store's files, and then has that file copied. No copy may get the damage, and no record may be lost. */
class CorruptFileTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final int LARGE_VALUE_BYTES = 70_000;

    @TempDir
    Path directory;

    private final Closer closer = Closer.create();

    /** Entry number n stores a reading of device n, a record that stays in a table file, and one for a blob file. */
    private final class Stores implements StateMachine {
        final Path root = Files.createTempDirectory(directory, "stores");
        final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
        final SegmentStore segments = new SegmentStore(root.resolve("segments"), GRID, 1 << 20, fatalErrors::add);
        final RecordStorage storage = RecordStorage.createOnDisk(root.resolve("records"), fatalErrors::add);
        volatile RecordStore records = storage.createStore();

        Stores() throws IOException {
            closer.register(segments::close);
            closer.register(storage::close);
        }

        @Override
        public byte[] applyEntry(long index, byte[] entry) {
            int number = entry[0];
            segments.addBatch(new LoggedBatch(
                    index,
                    false,
                    TestBatches.createBatch(number, TestBatches.createChunk(72 * number, number))
                            .toByteArray(),
                    Map.of()));
            records.writeValue(new byte[] {0, entry[0]}, createValue(number, 5000));
            records.writeValue(new byte[] {1, entry[0]}, createValue(number, LARGE_VALUE_BYTES));
            return entry;
        }

        @Override
        public StateMachine.Snapshot captureSnapshot() {
            StateMachine.Snapshot capturedRecords = storage.captureSnapshot();
            StateMachine.Snapshot capturedSegments = segments.captureSnapshot();
            return target -> {
                capturedRecords.writeTo(target);
                capturedSegments.writeTo(Files.createDirectory(target.resolve("segments")));
            };
        }

        @Override
        public void restoreSnapshot(Path source) throws IOException {
            records = storage.restoreStore(source);
            segments.restoreSnapshot(Files.createDirectories(source.resolve("segments")));
        }

        /** Writes the newest entries to files, as a flush or a merge does between two snapshots. */
        void writeFiles() throws IOException {
            captureSnapshot().writeTo(Files.createTempDirectory(directory, "unused"));
        }

        /** Changes the middle of the oldest or newest file of a kind, and returns what an error must name. */
        String flipBit(String kind, boolean isNewest) throws IOException {
            List<Path> files = DurableFiles.listTree(root).stream()
                    .filter(file -> file.getFileName().toString().contains(kind))
                    .toList();
            Path file = isNewest ? files.getLast() : files.getFirst();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content, StandardOpenOption.WRITE);
            return kind.equals("MANIFEST") ? kind : file.getFileName().toString();
        }

        void assertEntries(int entryCount) {
            for (byte number = 0; number < entryCount; number++) {
                assertThat(records.findValue(new byte[] {0, number})).isEqualTo(createValue(number, 5000));
                assertThat(records.findValue(new byte[] {1, number})).isEqualTo(createValue(number, LARGE_VALUE_BYTES));
                var query = new ReadingQuery(
                        Long.MAX_VALUE,
                        number,
                        number + 1,
                        TestBatches.toMillis(72 * number),
                        TestBatches.toMillis(72 * number + 1));
                assertThat(ReadingBlock.readBlock(query, GRID.getIntervalSeconds(), segments::fillBlock)
                                .getEnergyWattHours(number, 0))
                        .isEqualTo(number);
            }
        }
    }

    private record Replica(Stores stores, ReplicatedLog log) {}

    @AfterEach
    void closeReplicas() throws IOException {
        closer.close();
    }

    /** An export writes a snapshot, from which a backup or another replica would get the file. */
    @ParameterizedTest
    @CsvSource({
        ".segment, true, true", ".segment, false, true", ".segment, true, false",
        ".sst, true, true", ".sst, false, true", ".sst, false, false",
        ".blob, true, true", ".blob, false, true", ".blob, true, false",
        "MANIFEST, true, true", "MANIFEST, false, true"
    })
    void onlyTheDamagedReplicaStopsAndItsRefillHasEveryEntry(String kind, boolean isLeader, boolean isAfterSnapshot)
            throws IOException {
        ClusterDirectory cluster = ClusterDirectory.locateCluster(directory.resolve("cluster"));
        ClusterInitializer.initializeCluster(
                cluster, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 0, 300).createConfigOnFreePorts());
        List<Replica> replicas = new ArrayList<>();
        for (NodeConfig node : cluster.readConfig().getVoters("north")) {
            replicas.add(startReplica(cluster, node.id()));
        }
        replicas.forEach(replica -> replica.log.awaitReady().join());
        Replica damaged = await().atMost(TIMEOUT)
                .until(
                        () -> replicas.stream()
                                .filter(replica -> replica.log.getStatus().isLeader() == isLeader)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
        String damagedId = damaged.log.getStatus().nodeId();
        appendEntry(damaged.log, 0);
        exportSnapshot(damaged.log);
        appendEntry(damaged.log, 1);
        damaged.stores.writeFiles();
        String damagedName = damaged.stores.flipBit(kind, isAfterSnapshot);

        await().atMost(TIMEOUT).until(() -> {
            assertThatThrownBy(() -> exportSnapshot(damaged.log)).isInstanceOf(CompletionException.class);
            return !damaged.stores.fatalErrors.isEmpty();
        });

        assertThat(Throwables.getStackTraceAsString(damaged.stores.fatalErrors.getFirst()))
                .contains(damagedName);
        damaged.log.close();
        replicas.remove(damaged);
        DurableFiles.deleteTree(cluster.getNodeDirectory(damagedId));
        replicas.add(startReplica(cluster, damagedId));
        for (Replica replica : replicas) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> replica.log.readBarrier().join() > 0);
            replica.stores.assertEntries(2);
            assertThat(replica.stores.fatalErrors).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".segment", ".sst", ".blob", "MANIFEST"})
    void theArchiveGetsNoDamagedFile(String kind) throws IOException {
        var archive = new LogArchive(
                new DirectoryStore(directory.resolve("archive")), List.of(new byte[32]), "north", "readings");
        var stores = new Stores();
        var recorder = new RecordingStateMachine(stores, _ -> false, ArchiveLimits.DEFAULT, Ticker.systemTicker());
        var log = new InMemoryLog(recorder);
        var archiver = new Archiver(
                archive,
                log,
                recorder,
                new Archiver.Environment(
                        "north-1",
                        directory.resolve("staging"),
                        ArchiveLimits.DEFAULT,
                        Ticker.systemTicker(),
                        () -> 0,
                        () -> 0));
        appendEntry(log, 0);
        archiver.archiveEntries(0, /* isProbe= */ false);
        archiver.archiveSnapshot();
        appendEntry(log, 1);
        assertThat(archiver.archiveEntries(0, /* isProbe= */ true)).isTrue();
        stores.writeFiles();
        String damagedName = stores.flipBit(kind, /* isNewest= */ true);

        assertThatThrownBy(archiver::archiveSnapshot).hasMessageContaining(damagedName);

        var restored = new Stores();
        LogRestorer.openArchive(archive).replayArchive(restored, directory.resolve("replay"));
        restored.assertEntries(2);
    }

    private Replica startReplica(ClusterDirectory cluster, String nodeId) throws IOException {
        var stores = new Stores();
        ClusterConfig config = cluster.readConfig();
        LogOptions options = LogKind.CONTROL.getOptions(
                config, config.getNode(nodeId), cluster.getSecrets(), cluster.getNodeDirectory(nodeId));
        ReplicatedLog log = RaftLog.startLog(
                new LogOptions(
                        options.groupName(),
                        nodeId,
                        options.peers(),
                        options.bindHost(),
                        options.directory(),
                        options.loadTls(),
                        options.tuning(),
                        options.getCallerSite(),
                        stores.fatalErrors::add),
                stores);
        closer.register(log::close);
        return new Replica(stores, log);
    }

    /** Applying an entry again stores the same values. */
    private static void appendEntry(ReplicatedLog log, int number) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> log.appendEntry(new byte[] {(byte) number}).join().index() > 0);
    }

    private void exportSnapshot(ReplicatedLog log) throws IOException {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> !log.getStatus().isReady() || log.readBarrier().join() > 0);
        log.exportSnapshot(Files.createTempDirectory(directory, "export")).join();
    }

    private static byte[] createValue(int seed, int sizeBytes) {
        var value = new byte[sizeBytes];
        new Random(seed).nextBytes(value);
        return value;
    }
}
