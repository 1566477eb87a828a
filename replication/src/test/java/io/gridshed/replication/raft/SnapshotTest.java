package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
    private static final String PADDING = " ".repeat(1 << 20);

    @TempDir
    Path directory;

    @Test
    void compactsLogAndRefillsErasedDiskFromSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, 4).createAndStart()) {
            List<String> expected = appendUntilCompacted(group, 3);
            int follower = (group.awaitLeader() + 1) % 3;
            group.stopNodes(follower);
            group.eraseDisk(follower);

            group.startNodes(follower);
            assertThat(group.readValues(follower)).isEqualTo(expected);
            assertThat(group.getStateMachine(follower).getRestoreCount()).isPositive();

            group.stopNodes(0, 1, 2);
            group.startNodes(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                assertThat(group.readValues(node)).isEqualTo(expected);
            }
        }
    }

    @Test
    void startsAlthoughAPurgeHasLeftAnOldSegment() throws IOException {
        try (var group = new TestGroup(directory, 1, 4).createAndStart()) {
            group.stopNodes(0);
            Path segmentDirectory = group.openDirectory(0).getSegmentDirectory();
            byte[] content = Files.readAllBytes(segmentDirectory.resolve("log_inprogress_0"));
            long endIndex = group.readStoredEntries(0).getLast().getIndex();
            List<String> expected = new ArrayList<>();
            // Each start begins a segment.
            while (group.readStoredEntries(0).getFirst().getIndex() <= endIndex + 1) {
                group.startNodes(0);
                for (int count = 0; count < 5; count++) {
                    expected.add("value " + expected.size());
                    group.appendValue(0, expected.getLast());
                }
                group.stopNodes(0);
            }
            Files.write(segmentDirectory.resolve("log_0-" + endIndex), content);

            group.startNodes(0);

            assertThat(group.readValues(0)).isEqualTo(expected);
        }
    }

    /** The leader starts the transfer while the follower is down, with more chunks than it may have outstanding. */
    @Test
    void repeatsFailedTransferOfLargeSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, 4).createAndStart()) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            for (int index = 0; index < 8; index++) {
                group.appendValue(leader, "x".repeat(2_500_000));
            }
            group.stopNodes(follower);
            for (int index = 0; index < 24; index++) {
                group.appendValue(leader, "y" + PADDING);
            }

            group.startNodes(follower);

            assertThat(group.readValues(follower).size()).isEqualTo(32);
        }
    }

    @Test
    void restoresAGroupFromAnExportedSnapshotAndRefillsAnErasedDisk() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.appendValue(0, "exported");
            Path export = directory.resolve("export");
            long lastIndex = TestGroup.getResult(group.getLog(1).exportSnapshot(export));
            group.appendValue(0, "lost");
            group.stopNodes(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                group.eraseDisk(node);
                OfflineReplicas.restoreGroup(
                        group.getOptions(node), 1000, lastIndex, target -> DurableFiles.linkTree(export, target));
            }

            group.startNodes(0, 1, 2);
            group.awaitReady(0, 1, 2);
            assertThat(group.appendValue(2, "new").index()).isGreaterThan(lastIndex);
            group.stopNodes(1);
            group.eraseDisk(1);
            group.startNodes(1);

            for (int node = 0; node < 3; node++) {
                assertThat(group.readValues(node)).containsExactly("exported", "new");
            }
        }
    }

    @Test
    void appliesEntriesWhileSnapshotIsWritten() throws IOException {
        try (var group = new TestGroup(directory, 1, 2).createAndStart()) {
            var permission = new CompletableFuture<Void>();
            group.getStateMachine(0).delaySnapshotsUntil(permission);
            try {
                List.of("a", "b", "c", "d", "e").forEach(value -> group.appendValue(0, value));
                assertThat(group.getStateMachine(0).getCaptureCount()).isEqualTo(1);
            } finally {
                permission.complete(null);
            }
            group.stopNodes(0);

            group.startNodes(0);

            assertThat(group.getStateMachine(0).getRestoreCount()).isEqualTo(1);
            assertThat(group.readValues(0)).containsExactly("a", "b", "c", "d", "e");
        }
    }

    @Test
    void refusesToStartOnCorruptOrMissingSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 1, 4).createAndStart()) {
            appendUntilCompacted(group, 1);
            group.stopNodes(0);

            Path values = findFile(group, 0, "values").orElseThrow();
            replaceText(values, "value 1", "value 9");
            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("does not match its checksum");

            DurableFiles.deleteTree(values.getParent().getParent().getParent());
            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("snapshotIndex=-1");
        }
    }

    @Test
    void leaderStopsInsteadOfSendingItsCorruptSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, 4).createAndStart()) {
            appendUntilCompacted(group, 3);
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            group.stopNodes(follower);
            group.eraseDisk(follower);
            // An export has hard links to the files of the newest snapshot.
            Path export = directory.resolve("export");
            TestGroup.getResult(group.getLog(leader).exportSnapshot(export));
            replaceText(export.resolve("nested/values"), "value 1", "value 9");

            group.startNodes(follower);

            awaitCondition().until(() -> group.getFatalError(leader) != null || group.getFatalError(follower) != null);
            assertThat(group.getFatalError(follower)).isNull();
            assertThat(group.getFatalError(leader)).hasMessageContaining("does not match its checksum");
        }
    }

    @Test
    void stopsInsteadOfExportingItsCorruptSnapshot() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            group.appendValue(0, "cancel E1");
            // A delayed export appends a no-op after its snapshot, and the next one would then write a new snapshot.
            awaitCondition().until(() -> {
                DurableFiles.deleteTree(directory.resolve("first"));
                long snapshotIndex = TestGroup.getResult(group.getLog(0).exportSnapshot(directory.resolve("first")));
                return snapshotIndex == TestGroup.getResult(group.getLog(0).readBarrier());
            });
            replaceText(directory.resolve("first/nested/values"), "cancel E1", "cancel E2");

            assertThatThrownBy(() -> TestGroup.getResult(group.getLog(0).exportSnapshot(directory.resolve("second"))))
                    .hasCauseInstanceOf(LogUnavailableException.class);

            awaitCondition().until(() -> group.getFatalError(0) != null);
            assertThat(group.getFatalError(0)).hasMessageContaining("does not match its checksum");
        }
    }

    @Test
    void leaderTakesSnapshotsWhileFollowerIsDown() throws IOException {
        try (var group = new TestGroup(directory, 3, 4).createAndStart()) {
            int leader = group.awaitLeader();
            group.stopNodes((leader + 1) % 3);
            awaitCondition().ignoreException(UncheckedIOException.class).until(() -> {
                group.appendValue(leader, "value" + PADDING);
                return findFile(group, leader, "log_0-").isEmpty()
                        && findFile(group, leader, "log_inprogress_0").isEmpty();
            });

            // The follower now needs the snapshot, and the leader tries to send it several times a second.
            for (int exportIndex = 0; exportIndex < 5; exportIndex++) {
                long index = group.appendValue(leader, "later").index();
                assertThat(group.getLog(leader).exportSnapshot(directory.resolve("export" + exportIndex)))
                        .succeedsWithin(TestGroup.TIMEOUT)
                        .matches(lastIndex -> lastIndex >= index);
            }
        }
    }

    @Test
    void leaderStopsWhenFollowerNeedsItsCorruptSegment() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            group.appendValue(leader, "cancel E1");
            // More than the cache holds.
            for (int index = 0; index < 32; index++) {
                group.appendValue(leader, "value" + PADDING);
            }
            for (Path file : MoreFiles.listFiles(group.openDirectory(leader).getSegmentDirectory())) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("cancel E1")) {
                    replaceText(file, "cancel E1", "cancel E2");
                }
            }
            group.stopNodes(follower);
            group.eraseDisk(follower);

            group.startNodes(follower);

            awaitCondition().until(() -> group.getFatalError(leader) != null);
            assertThat(group.getFatalError(leader)).hasMessageContaining("Cannot read the log segment");
        }
    }

    @Test
    void restoresCorruptMembershipFileFromSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, 4).createAndStart()) {
            appendUntilCompacted(group, 3);
            group.stopNodes(0, 1, 2);
            replaceText(findFile(group, 0, "raft-meta.conf").orElseThrow(), "n2", "n6");

            group.startNodes(0);

            assertThat(group.getLog(0).getStatus().members()).isEqualTo(group.getPeers(0, 1, 2));
        }
    }

    @Test
    void refusesToStartOnCorruptLogEntry() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            group.appendValue(0, "cancel E1");
            group.stopNodes(0);

            replaceText(findFile(group, 0, "log_inprogress_0").orElseThrow(), "cancel E1", "cancel E2");

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("checksum");
        }
    }

    @Test
    void stopsWhenSnapshotCannotBeWritten() throws IOException {
        try (var group = new TestGroup(directory, 1, 1).createAndStart()) {
            group.getStateMachine(0)
                    .delaySnapshotsUntil(CompletableFuture.failedFuture(new IOException("No space left")));

            group.appendValue(0, "a");

            awaitCondition().until(() -> group.getFatalError(0) != null);
            assertThat(group.getFatalError(0)).hasMessageContaining("No space left");
            assertThat(group.getLog(0).getStatus().isReady()).isFalse();
        }
    }

    /** Appends until every node has deleted its first log segment, and returns the values. */
    private static List<String> appendUntilCompacted(TestGroup group, int nodeCount) {
        List<String> values = new ArrayList<>();
        awaitCondition().ignoreException(UncheckedIOException.class).until(() -> {
            values.add("value " + values.size());
            group.appendValue(0, values.getLast() + PADDING);
            for (int node = 0; node < nodeCount; node++) {
                if (findFile(group, node, "log_0-").isPresent()
                        || findFile(group, node, "log_inprogress_0").isPresent()) {
                    return false;
                }
            }
            return true;
        });
        return values;
    }

    private static Optional<Path> findFile(TestGroup group, int node, String prefix) throws IOException {
        return DurableFiles.listTree(group.getDirectory(node)).stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix))
                .findFirst();
    }

    private static void replaceText(Path file, String target, String replacement) throws IOException {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(content.contains(target)).isTrue();
        Files.writeString(file, content.replace(target, replacement), StandardCharsets.ISO_8859_1);
    }
}
