package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.cli.deployment.SnapshotDigest;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.LogMigrations;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replicas hold snapshots of different log indexes when they are upgraded. Each must reach the same state, whichever
 * entries the release applied and whichever this code replays. {@code write-histories.sh} writes the fixtures.
 */
class ReleasedHistoryTest {
    private record RecordedEntry(long index, byte[] content, byte[] result) {}

    private record Replica(StateMachine stateMachine, Supplier<List<Message>> state) {}

    @TempDir
    static Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"36f9b54", "39bdb798", "f594c82f", "f5ea7f3c", "44df8a5a", "0.3.0"})
    void reachesOneStateFromEverySnapshotOfTheRelease(String release) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/fixtures", release + "-histories.zip"))) {
            List<Path> histories = MoreFiles.listFiles(archive.getPath("/"));
            assertThat(histories).hasSizeGreaterThan(40);
            for (Path history : histories) {
                compareReplicas(history);
            }
        }
    }

    /** Until the finalization, replicas of both releases share a log, and exchange their snapshots. */
    @Test
    void givesTheResultsAndSnapshotsOfThePreviousReleaseAtVersion6() throws IOException {
        int snapshotCount = 0;
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/fixtures/0.3.0-histories.zip"))) {
            for (Path history : MoreFiles.listFiles(archive.getPath("/"))) {
                StateMachine replica = createReplica(history).stateMachine();
                for (RecordedEntry entry : readEntries(history.resolve("entries"))) {
                    assertThat(replica.applyEntry(entry.index(), entry.content()))
                            .as("The result of history=%s index=%s", history, entry.index())
                            .isEqualTo(entry.result());
                    Path recorded = history.resolve(Long.toString(entry.index()));
                    if (Files.exists(recorded)) {
                        compareSnapshot(replica, recorded);
                        snapshotCount++;
                    }
                }
            }
        }
        assertThat(snapshotCount).isGreaterThan(200);
    }

    private static void compareSnapshot(StateMachine replica, Path recorded) throws IOException {
        Path written = Files.createTempDirectory(directory, "snapshot");
        replica.captureSnapshot().writeTo(written);
        for (Path file : MoreFiles.listFiles(recorded)) {
            assertThat(Files.mismatch(written.resolve(file.getFileName().toString()), file))
                    .as("The first offset that differs from file=%s", file)
                    .isEqualTo(-1);
        }
        DurableFiles.deleteTree(written);
    }

    private static void compareReplicas(Path history) throws IOException {
        List<RecordedEntry> entries = readEntries(history.resolve("entries"));
        List<Message> expected = replayEntries(createReplica(history), entries, 0);
        List<Path> snapshots =
                MoreFiles.listFiles(history).stream().filter(Files::isDirectory).toList();
        assertThat(snapshots).hasSizeGreaterThan(1);
        for (Path snapshot : snapshots) {
            Replica replica = createReplica(history);
            replica.stateMachine().restoreSnapshot(snapshot);
            // A conversion on trial must not affect the replay that follows it.
            var _ = replica.stateMachine().prepareCheckpoint();
            List<Message> actual = replayEntries(
                    replica, entries, Long.parseLong(snapshot.getFileName().toString()));
            assertThat(actual.stream().filter(part -> !expected.contains(part)))
                    .as("The parts that differ after snapshot=%s", snapshot)
                    .isEmpty();
            assertThat(actual).as("The state after snapshot=%s", snapshot).isEqualTo(expected);
        }
    }

    private static List<Message> replayEntries(Replica replica, List<RecordedEntry> entries, long snapshotIndex) {
        for (RecordedEntry entry : entries) {
            if (entry.index() > snapshotIndex) {
                byte[] result = replica.stateMachine().applyEntry(entry.index(), entry.content());
                // A result may have gained fields, which are serialized after the earlier ones.
                assertThat(Arrays.copyOf(result, entry.result().length))
                        .as("The result of index=%s", entry.index())
                        .isEqualTo(entry.result());
            }
        }
        replica.stateMachine()
                .applyEntry(
                        entries.getLast().index() + 1, replica.stateMachine().prepareCheckpoint());
        replica.stateMachine()
                .applyEntry(entries.getLast().index() + 2, ClusterVersion.createEntry(ClusterVersion.NEWEST));
        return replica.state().get();
    }

    private static Replica createReplica(Path history) {
        if (history.toString().endsWith("center")) {
            var center = new CenterStateMachine(new ResultVersionChains());
            return new Replica(
                    LogMigrations.wrapStateMachine(LogKind.CENTER, center, directory, 60, ClusterVersion.PREVIOUS),
                    () -> center.readState(CenterState::captureSnapshot)
                            .flatMap(SnapshotDigest::normalizeMessage)
                            .toList());
        }
        var region = new CellStateMachine();
        return new Replica(
                LogMigrations.wrapStateMachine(
                        LogKind.CONTROL, new ControlStateMachine(region), directory, 60, ClusterVersion.PREVIOUS),
                () -> region.captureSnapshot()
                        .flatMap(SnapshotDigest::normalizeMessage)
                        .toList());
    }

    private static List<RecordedEntry> readEntries(Path file) throws IOException {
        List<RecordedEntry> entries = new ArrayList<>();
        for (var input = CodedInputStream.newInstance(Files.readAllBytes(file)); !input.isAtEnd(); ) {
            entries.add(new RecordedEntry(input.readInt64(), input.readByteArray(), input.readByteArray()));
        }
        return entries;
    }
}
