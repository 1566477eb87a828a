package io.gridshed.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A region's restore fails at each of its writes in turn. The next one must end as if the failed one had never run. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InterruptedRestoreTest {
    private static final String CONTROL_RECORDS = "north/control/records";
    private static final String READINGS_RECORDS = "north/readings/records";
    private static final int INTERVAL_S = 1;

    private Path directory;
    private ClusterDirectory cluster;
    private Path archive;
    private Path intactArchive;
    private DirectoryStore store;
    private Instant readingStart;
    /** The records from the enrollment of the device with a reading on. */
    private List<String> lateControlKeys;

    private List<String> lateReadingsKeys;

    enum Damage {
        NONE,
        MISSING_CONTROL_TAIL,
        CORRUPT_CONTROL_RECORDS,
        CORRUPT_READINGS_RECORDS
    }

    private record Outcome(
            int deviceCount, boolean hasReading, boolean skipsResultVersions, int gapCount, List<String> messages) {}

    /** Fails every write after the first {@code remainingWriteCount}. */
    private final class FailingStore implements ObjectStore {
        private int remainingWriteCount;

        FailingStore(int remainingWriteCount) {
            this.remainingWriteCount = remainingWriteCount;
        }

        @Override
        public synchronized boolean createObject(String key, byte[] content) throws IOException {
            if (remainingWriteCount-- <= 0) {
                throw new IOException("Injected failure at key=" + key);
            }
            return store.createObject(key, content);
        }

        @Override
        public Optional<byte[]> readObject(String key) throws IOException {
            return store.readObject(key);
        }

        @Override
        public Instant readCreationTime(String key) throws IOException {
            return store.readCreationTime(key);
        }

        @Override
        public List<String> listNames(String directoryName, String afterName) throws IOException {
            return store.listNames(directoryName, afterName);
        }

        @Override
        public void deleteObject(String key) throws IOException {
            store.deleteObject(key);
        }
    }

    @BeforeAll
    void recordArchive(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        try (var running = new InProcessCluster(directory.resolve("cluster"), List.of("north"), INTERVAL_S)) {
            cluster = running.directory;
            archive = cluster.resolvePath("archive");
            store = new DirectoryStore(archive);
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> running.runCli("archive status").exitStatus() == 0);
            String lastControlName = store.listNames(CONTROL_RECORDS, "").getLast();
            String lastReadingsName = store.listNames(READINGS_RECORDS, "").getLast();
            importFile(running, "device import", "device_id,region,device_type,rated_kw\nd1,north,battery,5\n");
            readingStart = Instant.ofEpochSecond(Instant.now().getEpochSecond() + INTERVAL_S);
            await().until(() -> Instant.now().isAfter(readingStart.plusSeconds(INTERVAL_S)));
            importFile(
                    running,
                    "readings import",
                    "device_id,interval_start,interval_seconds,energy_wh,quality\nd1,%s,%d,1,actual\n"
                            .formatted(readingStart, INTERVAL_S));
            await().atMost(InProcessCluster.TIMEOUT).until(() -> readOutcome("").hasReading());
            running.stopSite("north");
            lateControlKeys = listKeys(CONTROL_RECORDS, lastControlName);
            lateReadingsKeys = listKeys(READINGS_RECORDS, lastReadingsName);
        }
        intactArchive = Files.move(archive, directory.resolve("intact"));
    }

    @ParameterizedTest
    @EnumSource
    void endsLikeAnUninterruptedRestore(Damage damage) throws Exception {
        resetArchive(damage);
        Outcome expected = restoreRegion(/* acceptsDataLoss= */ true);
        assertThat(expected.hasReading()).isEqualTo(damage == Damage.NONE);
        assertThat(expected.skipsResultVersions()).isEqualTo(damage != Damage.NONE);

        int writeCount = 0;
        for (; interruptRestore(damage, writeCount); writeCount++) {
            assertThat(restoreRegion(/* acceptsDataLoss= */ true))
                    .as("write_count=%d", writeCount)
                    .isEqualTo(expected);
        }
        assertThat(writeCount).isGreaterThan(2);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void losesNothingIfTheArchiveIsRepairedBeforeTheRepetition(Damage damage) throws Exception {
        resetArchive(Damage.NONE);
        Outcome expected = restoreRegion(/* acceptsDataLoss= */ false);

        for (int writeCount = 0; interruptRestore(damage, writeCount); writeCount++) {
            for (String key : listDamagedKeys(damage)) {
                Files.copy(intactArchive.resolve(key), archive.resolve(key), StandardCopyOption.REPLACE_EXISTING);
            }
            assertThat(restoreRegion(/* acceptsDataLoss= */ false))
                    .as("write_count=%d", writeCount)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING_CONTROL_TAIL", "CORRUPT_CONTROL_RECORDS"})
    void returnsNoDiscardedReadingAfterTheLossOfTheRecordThatDiscardedIt(Damage damage) throws Exception {
        resetArchive(damage);
        // Each restore takes an index, as the restored cell's entries would, until the discarded indexes exist again.
        long discardedIndex = openLog(new DirectoryStore(intactArchive), LogKind.READINGS)
                .getHead()
                .getPrerequisiteIndex();
        String lastName = store.listNames(READINGS_RECORDS, "").getLast();
        do {
            assertThat(restoreRegion(/* acceptsDataLoss= */ true).hasReading()).isFalse();
            DurableFiles.deleteTree(cluster.getNodeDirectory("north-1"));
        } while (openLog(store, LogKind.CONTROL).getHead().getPosition().getIndex() < discardedIndex);
        List<String> restoreKeys = listKeys(READINGS_RECORDS, lastName);

        for (String key : restoreKeys) {
            store.deleteObject(key);
        }
        assertThatThrownBy(() -> restoreRegion(/* acceptsDataLoss= */ false))
                .hasMessageContaining("--accept-data-loss");
        for (String key : restoreKeys) {
            store.createObject(key, new byte[100]);
        }
        assertThat(restoreRegion(/* acceptsDataLoss= */ true).hasReading()).isFalse();
    }

    private LogRestorer openLog(ObjectStore source, LogKind log) throws IOException {
        return new ClusterArchive(source, cluster.readConfig(), cluster.getSecrets()).openRestorer("north", log);
    }

    /** Returns false if the restore needs no more than {@code writeCount} writes. */
    private boolean interruptRestore(Damage damage, int writeCount) throws IOException, InterruptedException {
        resetArchive(damage);
        try {
            var _ = runRestore(/* acceptsDataLoss= */ true, new FailingStore(writeCount));
            return false;
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("Injected failure");
            return true;
        }
    }

    private Outcome restoreRegion(boolean acceptsDataLoss) throws IOException, InterruptedException {
        return readOutcome(runRestore(acceptsDataLoss, store));
    }

    /** Returns the command's messages. */
    private String runRestore(boolean acceptsDataLoss, ObjectStore target) throws IOException, InterruptedException {
        var messages = new StringWriter();
        var progress = new PrintWriter(messages);
        ArchiveSource source = ArchiveSource.openArchive(cluster, acceptsDataLoss, progress);
        SiteRestorer.restoreSites(
                cluster, source, Set.of("north"), /* isDrill= */ false, progress, target, Duration.ZERO);
        return messages.toString();
    }

    private Outcome readOutcome(String messages) throws IOException {
        var logs = new ClusterArchive(store, cluster.readConfig(), cluster.getSecrets());
        try (var staging = new StagingDirectory(directory.resolve("staging"))) {
            var state = new CellStateMachine();
            logs.openRestorer("north", LogKind.CONTROL)
                    .replayArchive(new ControlStateMachine(state, staging.createStorage()), staging.createDirectory());
            boolean hasReading = staging.callWithReadings(INTERVAL_S, readings -> {
                logs.openRestorer("north", LogKind.READINGS).replayArchive(readings, staging.createDirectory());
                return readings.getLastChangeIndex(
                                readingStart.toEpochMilli(),
                                readingStart.plusSeconds(INTERVAL_S).toEpochMilli())
                        > 0;
            });
            return new Outcome(
                    state.getRegistry().getDeviceCount(),
                    hasReading,
                    state.getEarlierResults().getMinVersion() > 1_000_000,
                    state.getLogGaps().size(),
                    messages.lines().toList());
        }
    }

    private void resetArchive(Damage damage) throws IOException {
        DurableFiles.deleteTree(cluster.getNodeDirectory("north-1"));
        DurableFiles.deleteTree(archive);
        DurableFiles.linkTree(intactArchive, archive);
        for (String key : listDamagedKeys(damage)) {
            store.deleteObject(key);
            if (damage != Damage.MISSING_CONTROL_TAIL) {
                store.createObject(key, new byte[100]);
            }
        }
    }

    private List<String> listDamagedKeys(Damage damage) {
        return switch (damage) {
            case NONE -> List.of();
            case MISSING_CONTROL_TAIL, CORRUPT_CONTROL_RECORDS -> lateControlKeys;
            case CORRUPT_READINGS_RECORDS -> lateReadingsKeys;
        };
    }

    private List<String> listKeys(String records, String afterName) throws IOException {
        return store.listNames(records, afterName).stream()
                .map(name -> records + "/" + name)
                .toList();
    }

    private void importFile(InProcessCluster running, String command, String content) throws IOException {
        var output = running.runCli(command, Files.writeString(directory.resolve("import.csv"), content));
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
    }
}
