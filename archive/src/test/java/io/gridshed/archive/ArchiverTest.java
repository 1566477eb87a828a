package io.gridshed.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArchiverTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private static final Duration RESTORE_TIME = Duration.ofDays(20_000);

    @TempDir
    private Path directory;

    private DirectoryStore store;
    private TestReplica leader;

    @BeforeEach
    void startLeader() throws IOException {
        store = new DirectoryStore(directory.resolve("archive"));
        leader = startReplica(null);
        leader.archiveEntries("medical", 3, SECOND);
    }

    @Test
    void replaysEveryEntryAndStoresNoPlaintext() throws IOException {
        assertThat(replayArchive()).hasSize(3).isEqualTo(leader.state.entries);
        for (Path file : listObjects("")) {
            assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("medical");
        }
    }

    @Test
    void followerWritesOnlyOnDemandAndLeaderContinuesAfterIt() throws IOException {
        TestReplica follower = startReplica(leader);
        follower.log.setLeader(false);
        follower.appendEntries("later", 2);
        leader.appendEntries("later", 4);

        assertThat(follower.archiver.archiveEntries(0, false)).isFalse();
        assertThat(follower.archiver.archiveEntries(5, false)).isTrue();
        assertThat(replayArchive()).hasSize(5);
        leader.runArchiver(Duration.ZERO);

        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @Test
    void continuesWithSnapshotAfterBufferOverflows() throws IOException {
        leader.appendEntries("unarchived", 500);

        assertThat(leader.recorder.getTail().getBufferBytes()).isLessThanOrEqualTo(TestReplica.LIMITS.bufferBytes());
        leader.archiveEntries("later", 2, SECOND);
        assertThat(replayArchive()).hasSize(505).isEqualTo(leader.state.entries);
    }

    @Test
    void largeEntriesMakeSnapshotDue() throws IOException {
        leader.archiveEntries("x".repeat(800), 1, SECOND);

        assertThat(TestReplica.openArchive(store).readHead().getSnapshotSequence())
                .isEqualTo(5);
    }

    @Test
    void reportsLagWhileStoreIsUnavailable() throws IOException {
        Path moved = Files.move(store.root(), directory.resolve("unmounted"));
        Files.createFile(store.root());
        leader.appendEntries("unarchived", 1);

        assertThatThrownBy(() -> leader.runArchiver(MINUTE)).isInstanceOf(IOException.class);
        assertThat(leader.archiver.getFinding().state()).isEqualTo(ArchiverState.UNAVAILABLE);
        assertThat(leader.archiver.measureLag()).isEqualTo(MINUTE);
        assertThat(leader.archiver.isReachable()).isFalse();

        Files.move(moved, store.root(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(leader.runArchiver(SECOND)).isEqualTo(ArchiverState.CURRENT);
        assertThat(leader.archiver.measureLag()).isZero();
        assertThat(leader.archiver.isReachable()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 500})
    void detectsRollbackAlsoAfterItsIndexIsRegainedAndNodeRestarts(int laterEntryCount) throws IOException {
        TestReplica diskCopy = startReplica(leader);
        leader.archiveEntries("lost", 2, SECOND);
        diskCopy.appendEntries("other", laterEntryCount);

        assertThat(startReplica(diskCopy).runArchiver(MINUTE)).isEqualTo(ArchiverState.ROLLED_BACK);
        assertThat(diskCopy.runArchiver(MINUTE)).isEqualTo(ArchiverState.ROLLED_BACK);
        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @Test
    void restoreFencesEarlierNodes() throws IOException {
        LogRestorer restorer = LogRestorer.openArchive(TestReplica.openArchive(store));
        restorer.startGeneration(writeSnapshot(), restorer.getRestoredIndex(), 0);
        leader.appendEntries("late", 1);

        assertThat(leader.runArchiver(Duration.ZERO)).isEqualTo(ArchiverState.SUPERSEDED);
        assertThat(leader.archiver.getArchivedIndex()).isEqualTo(3);
        assertThat(replayArchive()).hasSize(3);
    }

    @Test
    void restoreFailsIfNodeHasWrittenMeanwhile() throws IOException {
        LogRestorer restorer = LogRestorer.openArchive(TestReplica.openArchive(store));
        Path snapshot = writeSnapshot();
        leader.archiveEntries("late", 1, SECOND);

        assertThatThrownBy(() -> restorer.startGeneration(snapshot, restorer.getRestoredIndex(), 0))
                .hasMessageContaining("during the restore");
        assertThat(replayArchive()).hasSize(4);
    }

    @Test
    void everyDamagedObjectGivesWholeStateOrRefusal() throws IOException {
        leader.archiveEntries("later", 10, SECOND);
        int refusalCount = 0;
        for (Path file : listObjects("")) {
            byte[] content = corruptFile(file);
            try {
                assertThat(replayArchive()).as(file.toString()).isEqualTo(leader.state.entries);
            } catch (DamagedArchiveException e) {
                assertThat(e).hasMessageContaining(file.getFileName().toString());
                refusalCount++;
            }
            Files.write(file, content);
        }

        // The two records after the last snapshot, and the chunk that all snapshots share.
        assertThat(refusalCount).isEqualTo(3);
    }

    @Test
    void everyDamagedObjectLeavesAPrefixThatTheOperatorCanAccept() throws IOException {
        leader.archiveEntries("later", 10, SECOND);
        int shortenedCount = 0;
        for (Path file : listObjects("records")) {
            byte[] content = corruptFile(file);
            LogRestorer restorer = LogRestorer.openArchive(TestReplica.openArchive(store));
            var restored = new TestReplica.ListStateMachine();

            restorer.discardDamagedRecords();
            restorer.replayArchive(restored, directory.resolve("replay"));

            assertThat(leader.state.entries).startsWith(restored.entries.toArray(String[]::new));
            assertThat(restored.entries.size()).isGreaterThanOrEqualTo(leader.state.entries.size() - 2);
            assertThat(restorer.hasDiscardedRecords()).isEqualTo(!restored.entries.equals(leader.state.entries));
            shortenedCount += restorer.hasDiscardedRecords() ? 1 : 0;
            Files.write(file, content);
        }

        assertThat(shortenedCount).isEqualTo(2);
    }

    @Test
    void refusesRecordUnderAnotherName() throws IOException {
        List<Path> records = listObjects("records");
        Files.copy(records.get(1), records.get(2), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(this::replayArchive).isInstanceOf(DamagedArchiveException.class);
    }

    @Test
    void nextSnapshotRepairsCorruptObjects() throws IOException {
        for (Path file : listObjects("")) {
            corruptFile(file);
        }
        leader.archiveEntries("later", 4, SECOND);

        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @Test
    void refillsErasedArchive() throws IOException {
        DurableFiles.deleteTree(store.root());
        leader.appendEntries("later", 1);
        leader.runArchiver(Duration.ZERO);
        leader.runArchiver(MINUTE);

        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @Test
    void refillsErasedArchiveWithoutAPauseInAppends() throws IOException {
        // A snapshot that is due for another reason would also refill the archive.
        store = new DirectoryStore(directory.resolve("busy-archive"));
        var busy = new TestReplica(store, directory, null, new ArchiveLimits(1000, 1000, 1_000_000));
        busy.archiveEntries("early", 3, SECOND);
        DurableFiles.deleteTree(store.root());

        busy.archiveEntries("later", 35, SECOND);

        assertThat(replayArchive()).hasSize(38).isEqualTo(busy.state.entries);
    }

    @Test
    void neverWritesToArchiveOfAnotherDeployment() {
        var foreign = new LogArchive(store, List.of(new byte[] {1}), "north", "control");

        assertThatThrownBy(() -> foreign.findEnd(ArchiveHead.getDefaultInstance()))
                .hasMessageContaining("backup-secret");
    }

    @Test
    void objectCountDoesNotGrowWithAge() throws IOException {
        leader.archiveEntries("early", 50, MINUTE);
        int objectCount = listObjects("").size();
        leader.archiveEntries("late", 100, MINUTE);

        assertThat(listObjects("")).hasSize(objectCount);
        assertThat(listObjects("chunks"))
                .filteredOn(file -> file.getFileName().toString().startsWith("0-"))
                .as("the immutable file's first upload")
                .hasSize(1);
        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 500})
    void continuesTheHistoryThatAReleaseWithoutArchiveRestoredLater(int laterEntryCount) throws IOException {
        TestReplica restored = startReplica(leader);
        leader.archiveEntries("abandoned", 2, RESTORE_TIME.minusMinutes(1).dividedBy(2));
        restored.term = RESTORE_TIME.toSeconds();
        restored.appendEntries("exemption", laterEntryCount);

        // The node's clock is behind that of the restore.
        assertThat(restored.runArchiver(MINUTE)).isEqualTo(ArchiverState.CURRENT);
        restored.archiveEntries("later", 1, SECOND);

        assertThat(replayArchive()).isEqualTo(restored.state.entries);
    }

    @Test
    void detectsOldDisksOfAHistoryThatSuchAReleaseRestoredEarlier() throws IOException {
        TestReplica diskCopy = startReplica(leader);
        leader.archiveEntries("lost", 1, RESTORE_TIME.plusHours(1));
        diskCopy.term = RESTORE_TIME.toSeconds() + 10;

        assertThat(diskCopy.runArchiver(MINUTE)).isEqualTo(ArchiverState.ROLLED_BACK);
    }

    @Test
    void generationThatWasStartedElsewhereDeletesNoEarlierObject() throws IOException {
        TestReplica restored = startReplica(leader);
        leader.archiveEntries("newer", 2, SECOND);
        List<Path> earlierObjects = listObjects("");
        restored.term = LogArchive.computeFirstTerm(1);

        restored.archiveEntries("later", 40, MINUTE);

        assertThat(listObjects("")).containsAll(earlierObjects);
        assertThat(replayArchive()).isEqualTo(restored.state.entries);
    }

    @Test
    void generationFromABackupNeedsNoEarlierObject() throws IOException {
        List<Path> earlierObjects = listObjects("");
        LogRestorer restorer = LogRestorer.openArchive(TestReplica.openArchive(store));
        restorer.startGeneration(writeSnapshot(), restorer.getRestoredIndex(), 0);

        for (Path file : earlierObjects) {
            Files.delete(file);
        }

        assertThat(replayArchive()).isEqualTo(leader.state.entries);
    }

    @Test
    void findsTheArchivesEndAmongMoreReplayedEntriesThanARunningReplicaRemembers() throws IOException {
        TestReplica restarted = startReplica(leader);

        TestReplica writer = startReplica(restarted);
        writer.runArchiver(SECOND);
        for (int round = 0; round < 2; round++) {
            writer.appendEntries("archived" + round, 30_000);
            writer.runArchiver(MINUTE);
            restarted.appendEntries("archived" + round, 30_000);
        }
        restarted.appendEntries("outage", 500);

        assertThat(restarted.runArchiver(MINUTE)).isEqualTo(ArchiverState.CURRENT);
        assertThat(replayArchive()).isEqualTo(restarted.state.entries);
    }

    /** An order that lets a restore prefer one source must mean that this source has every entry of the other. */
    @ParameterizedTest
    @CsvSource({"0,0,EQUAL", "0,2,PREFIX", "0,500,PREFIX", "2,0,NEWER", "2,1,DIVERGED", "1,2,DIVERGED"})
    void ordersTheArchiveAndASnapshot(int archivedCount, int snapshotCount, ArchiveOrder expected) throws IOException {
        TestReplica copy = startReplica(leader);
        copy.appendEntries("unarchived", snapshotCount);
        leader.archiveEntries("archived", archivedCount, SECOND);
        boolean isArchiveLater = archivedCount > 0 && snapshotCount != 1;

        assertThat(compareArchive(copy, isArchiveLater ? 0 : Long.MAX_VALUE)).isEqualTo(expected);
    }

    @Test
    void ordersAnOldCopyOfTheArchiveAsObsolete() throws IOException {
        ArchiveHead oldHead = TestReplica.openArchive(store).readHead();
        leader.archiveEntries("later", 1, SECOND);

        assertThat(ArchiveOrder.compareArchive(oldHead, readPositionFile(leader), oldHead.getTimeMillis() + 1))
                .isEqualTo(ArchiveOrder.OBSOLETE);
    }

    @ParameterizedTest
    @CsvSource({"0,false,NEWER", "0,true,NEWER", "1,false,DIVERGED", "1,true,DIVERGED"})
    void ordersARestoredArchiveByTheEntriesThatTheRestoreRetained(
            int unarchivedCount, boolean changesLocation, ArchiveOrder expected) throws IOException {
        leader.appendEntries("unarchived", unarchivedCount);

        TestReplica restored = restoreReplica(/* nowMillis= */ 1);
        if (changesLocation) {
            DurableFiles.deleteTree(store.root());
        }
        // Garbage collection deletes the restore's own record.
        restored.archiveEntries("later", 40, MINUTE);

        assertThat(compareArchive(leader, 0)).isEqualTo(expected);
    }

    @Test
    void ordersASnapshotThatFollowsARestoreWithinItsOwnHistory() throws IOException {
        Path oldCopy = directory.resolve("old-copy");
        DurableFiles.linkTree(store.root(), oldCopy);
        TestReplica first = restoreReplica(/* nowMillis= */ 1);
        first.archiveEntries("first", 2, SECOND);
        assertThat(compareArchive(first, 0)).isEqualTo(ArchiveOrder.EQUAL);
        restoreReplica(/* nowMillis= */ 2).archiveEntries("second", 2, SECOND);
        assertThat(compareArchive(first, 0)).isEqualTo(ArchiveOrder.NEWER);

        store = new DirectoryStore(oldCopy);
        restoreReplica(/* nowMillis= */ 3).archiveEntries("other", 10, SECOND);

        assertThat(compareArchive(first, 0)).isEqualTo(ArchiveOrder.DIVERGED);
    }

    @Test
    void continuesAtTheFirstLocationAfterAReturnToABackupElsewhere() throws IOException {
        TestReplica first = restoreReplica(/* nowMillis= */ 1);
        TestReplica backup = startReplica(first);
        first.archiveEntries("abandoned", 2, SECOND);

        TestReplica returned = restoreBackupAtEmptyLocation(backup);

        assertThat(returned.runArchiver(SECOND)).isEqualTo(ArchiverState.CURRENT);
        assertThat(replayArchive()).isEqualTo(returned.state.entries);
        assertThat(first.runArchiver(MINUTE)).isEqualTo(ArchiverState.SUPERSEDED);
    }

    @Test
    @ExpectedToFail(
            value = "Neither the backup nor the empty location shows a generation that started after the backup",
            withExceptions = AssertionError.class)
    void continuesAtTheFirstLocationAfterAReturnToABackupThatPrecedesItsRestore() throws IOException {
        restoreReplica(/* nowMillis= */ 1).archiveEntries("abandoned", 2, SECOND);

        assertThat(restoreBackupAtEmptyLocation(leader).runArchiver(SECOND)).isEqualTo(ArchiverState.CURRENT);
    }

    /** Returns a replica that archives to {@link #store}, which the restore has not read. */
    private TestReplica restoreBackupAtEmptyLocation(TestReplica backup) throws IOException {
        Path snapshot = Files.createTempDirectory(directory, "backup");
        backup.recorder.captureSnapshot().writeTo(snapshot);
        long lastIndex = backup.log.getStatus().appliedIndex();
        LogRestorer restorer =
                LogRestorer.openArchive(TestReplica.openArchive(new DirectoryStore(directory.resolve("temporary"))));
        restorer.markBackupSource(/* backupMillis= */ 2);
        restorer.continueSnapshot(snapshot, lastIndex);
        Path staged = Files.createTempDirectory(directory, "snapshot");
        backup.state.captureSnapshot().writeTo(staged);
        return startRestoredReplica(restorer.startGeneration(staged, lastIndex + 1, /* nowMillis= */ 3));
    }

    private TestReplica restoreReplica(long nowMillis) throws IOException {
        LogRestorer restorer = LogRestorer.openArchive(TestReplica.openArchive(store));
        var state = new TestReplica.ListStateMachine();
        restorer.replayArchive(state, directory.resolve("replay"));
        Path snapshot = Files.createTempDirectory(directory, "snapshot");
        state.captureSnapshot().writeTo(snapshot);
        return startRestoredReplica(restorer.startGeneration(snapshot, restorer.getRestoredIndex(), nowMillis));
    }

    private TestReplica startRestoredReplica(LogRestorer.RestoredLog log) throws IOException {
        TestReplica restored = startReplica(null);
        // The in-memory log reaches an index only by entries.
        restored.appendEntries("replaced", (int) log.lastIndex());
        restored.recorder.restoreSnapshot(log.snapshotDirectory());
        restored.term = log.term();
        return restored;
    }

    private ArchiveOrder compareArchive(TestReplica replica, long snapshotMillis) throws IOException {
        return ArchiveOrder.compareArchive(
                TestReplica.openArchive(store).readHead(), readPositionFile(replica), snapshotMillis);
    }

    private static byte[] readPositionFile(TestReplica replica) {
        return replica.recorder.getTail().captureSnapshot().toByteArray();
    }

    private TestReplica startReplica(@Nullable TestReplica origin) throws IOException {
        return new TestReplica(store, directory, origin);
    }

    private List<String> replayArchive() throws IOException {
        return TestReplica.replayArchive(store, directory);
    }

    private Path writeSnapshot() throws IOException {
        Path snapshot = Files.createTempDirectory(directory, "snapshot");
        leader.state.captureSnapshot().writeTo(snapshot);
        return snapshot;
    }

    private List<Path> listObjects(String kind) throws IOException {
        return DurableFiles.listTree(store.root().resolve("north/control").resolve(kind)).stream()
                .filter(Files::isRegularFile)
                .toList();
    }

    /** Flips one bit, and returns the original content. */
    private static byte[] corruptFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        byte[] corrupt = content.clone();
        corrupt[corrupt.length / 2] ^= 1;
        Files.write(file, corrupt);
        return content;
    }
}
