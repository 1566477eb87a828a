package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static io.gridshed.replication.raft.TestGroup.getResult;
import static io.gridshed.replication.raft.TestLeader.TERM;
import static io.gridshed.replication.raft.TestLeader.createMembership;
import static io.gridshed.replication.raft.TestLeader.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's log, snapshot and membership agree, whatever a leader sends and wherever a crash interrupts it. */
class FollowerLogTest {
    private static final TermIndex SNAPSHOT_END = TermIndex.valueOf(1000, 9);

    @TempDir
    Path directory;

    /** If node 0 kept them, it would later replicate them to a follower as committed. */
    @Test
    void discardsUncommittedEntriesUnderReceivedSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            writeUncommittedEntries(group, 60);

            startWithPeersAtSnapshot(group);

            assertOnlySnapshotAndLaterEntries(group);
        }
    }

    /** A crash after the snapshot's rename leaves the old log, which ends before or after the snapshot. */
    @ParameterizedTest(name = "entryCount={0}")
    @ValueSource(ints = {5, 60})
    void discardsLogThatDoesNotLeadToSnapshotAtStart(int entryCount) throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            writeUncommittedEntries(group, entryCount);
            TestLeader.writeSnapshot(group.openDirectory(0).getGroupDirectory(), SNAPSHOT_END);

            startWithPeersAtSnapshot(group);

            assertOnlySnapshotAndLaterEntries(group);
        }
    }

    /** Earlier releases left this state: stale entries up to the snapshot's index, and acknowledged ones after it. */
    @Test
    void keepsEntriesThatFollowSnapshotAtStart() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            try (var leader = TestLeader.startFollower(group)) {
                leader.appendEntries(null, createValues(0, 10));
                leader.appendEntries(
                        TermIndex.valueOf(TERM, 9), List.of(createMembership(1001, 10, group.getPeers(0, 1, 2))));
            }
            group.stopNodes(0);
            TestLeader.writeSnapshot(group.openDirectory(0).getGroupDirectory(), SNAPSHOT_END);

            group.startNodes(0);

            assertThat(group.readStoredEntries(0))
                    .extracting(LogEntryProto::getIndex)
                    .containsExactly(10L);
        }
    }

    /** Ratis truncates a closed segment, and then renames it. */
    @Test
    void truncatesAgainAfterCrashBetweenTruncationAndRename() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            writeUncommittedEntries(group, 5);
            Path segments = group.openDirectory(0).getSegmentDirectory();
            Files.move(segments.resolve("log_inprogress_0"), segments.resolve("log_0-8"));

            try (var leader = TestLeader.restartFollower(group)) {
                leader.appendEntries(
                        TermIndex.valueOf(TERM, 2), List.of(createMembership(TERM + 1, 3, group.getPeers(0, 1, 2))));
            }

            assertThat(group.readStoredEntries(0))
                    .extracting(LogEntryProto::getTerm)
                    .containsExactly(TERM, TERM, TERM, TERM + 1);
        }
    }

    @Test
    void keepsMatchingLogThatIsLongerThanReceivedSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            leader.appendEntries(null, createValues(0, 20));

            createChunks(leader, group, TermIndex.valueOf(TERM, 9), 0).forEach(leader::sendChunk);
            leader.appendEntries(TermIndex.valueOf(TERM, 19), createValues(20, 21));

            assertThat(group.readStoredEntries(0)).hasSize(21);
        }
    }

    @Test
    void ignoresMembershipInChunkOfDeposedLeader() throws IOException {
        try (var group = new TestGroup(directory, 4, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            leader.appendEntries(null, List.of(createMembership(TERM + 1, 0, group.getPeers(0, 1, 3))));

            for (InstallSnapshotRequestProto chunk : createChunks(leader, group, TermIndex.valueOf(TERM, 9), 0)) {
                assertThat(leader.sendChunk(chunk).getResult()).isEqualTo(InstallSnapshotResult.NOT_LEADER);
            }

            assertThat(group.getLog(0).getStatus().members()).isEqualTo(group.getPeers(0, 1, 3));
        }
    }

    /** The leader's term began after its snapshot. */
    @Test
    void keepsMembershipOfSnapshotAfterNextAppend() throws IOException {
        try (var group = new TestGroup(directory, 4, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            createChunks(leader, group, TermIndex.valueOf(TERM, 9), 20).forEach(leader::sendChunk);

            leader.appendEntries(TermIndex.valueOf(TERM, 9), createValues(10, 11));

            assertThat(group.getLog(0).getStatus().members()).isEqualTo(group.getPeers(0, 1, 2));
        }
    }

    @Test
    void keepsMembershipThroughConflictAndRetransmission() throws IOException {
        try (var group = new TestGroup(directory, 4, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            List<LogEntryProto> values = createValues(0, 3);
            leader.appendEntries(null, values);

            leader.appendEntries(
                    TermIndex.valueOf(TERM, 1), List.of(createMembership(TERM + 1, 2, group.getPeers(0, 1, 3))));
            assertThat(group.getLog(0).getStatus().members()).isEqualTo(group.getPeers(0, 1, 3));

            assertThat(getResult(leader.sendEntries(TERM + 1, null, values.subList(0, 2)))
                            .getMatchIndex())
                    .isEqualTo(1);
            assertThat(group.getLog(0).getStatus().members()).isEqualTo(group.getPeers(0, 1, 3));
        }
    }

    @Test
    void keepsOnePartialCopyAfterInterruptedTransfers() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            for (int transferIndex = 0; transferIndex < 3; transferIndex++) {
                leader.sendChunk(createChunks(leader, group, TermIndex.valueOf(TERM, 9), 0)
                        .getFirst());
            }

            Path receiving = group.openDirectory(0).getGroupDirectory().resolve("receiving");
            assertThat(MoreFiles.listFiles(receiving.resolve("manifest"))).hasSize(1);
            assertThat(DurableFiles.listTree(receiving))
                    .filteredOn(Files::isRegularFile)
                    .hasSize(1);
        }
    }

    @Test
    void stopsWhenTermCannotBeWritten() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            Files.createDirectory(group.openDirectory(0).getSegmentDirectory().resolve("raft-meta.tmp"));

            var _ = leader.sendEntries(TERM, null, List.of());

            awaitCondition().until(() -> group.getFatalError(0) != null);
            assertThat(group.getFatalError(0)).hasMessageContaining("Cannot write term=");
        }
    }

    private List<InstallSnapshotRequestProto> createChunks(
            TestLeader leader, TestGroup group, TermIndex lastEntry, long membershipIndex) throws IOException {
        return leader.createChunks(
                Files.createTempDirectory(directory, "leader"),
                lastEntry,
                createMembership(0, membershipIndex, group.getPeers(0, 1, 2)));
    }

    private static void writeUncommittedEntries(TestGroup group, int entryCount) {
        try (var leader = TestLeader.startFollower(group)) {
            leader.appendEntries(null, createValues(0, entryCount));
        }
        group.stopNodes(0);
    }

    private static void startWithPeersAtSnapshot(TestGroup group) throws IOException {
        for (int node = 1; node < 3; node++) {
            OfflineReplicas.restoreGroup(
                    group.getOptions(node),
                    SNAPSHOT_END.getTerm(),
                    SNAPSHOT_END.getIndex(),
                    ListStateMachine.createSnapshot(List.of("snapshot")));
        }
        group.startNodes(0, 1, 2);
    }

    private static void assertOnlySnapshotAndLaterEntries(TestGroup group) throws IOException {
        assertThat(group.readValues(0)).containsExactly("snapshot");
        group.stopNodes(0, 1, 2);
        assertThat(group.readStoredEntries(0)).isNotEmpty().allMatch(entry -> entry.getTerm() > SNAPSHOT_END.getTerm());
    }
}
