package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
    /** Several election timeouts, in which unguarded replicas would elect a leader. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    /** Without the vote filter, nodes 1 and 2 elect a leader that lacks the cancel. */
    @Test
    void keepsAcknowledgedEntryAfterDiskRollback() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.append(0, "event");
            group.read(1);
            group.read(2);
            group.stop(1);
            group.saveDisk(1);
            group.start(1);
            group.awaitReady(1);
            group.stop(2);
            group.append(0, "cancel");
            group.stop(0, 1);
            group.rollBackDisk(1);

            group.start(1, 2);
            assertNoLeaderEmerges(group, 1, 2);
            group.start(0);

            for (int node = 0; node < 3; node++) {
                assertThat(group.read(node)).containsExactly("event", "cancel");
            }
        }
    }

    @Test
    void refillsErasedFollowerWhichThenVotes() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            group.append(follower, "a");
            group.stop(follower);
            group.eraseDisk(follower);

            group.start(follower);
            assertThat(group.read(follower)).containsExactly("a");

            group.stop(leader);
            group.append(follower, "b");
            assertThat(group.read((leader + 2) % 3)).containsExactly("a", "b");
        }
    }

    @Test
    void neverFoundsGroupOnEmptyDirectories() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            group.start(0, 1, 2);

            assertNoLeaderEmerges(group, 0, 1, 2);
        }
    }

    @Test
    void fiveVotersServeWithOneDownAndAnotherRestartedEmpty() throws IOException {
        try (var group = TestGroup.startVoters(directory, 5)) {
            group.append(0, "a");
            group.stop(3, 4);
            group.append(0, "b");
            group.eraseDisk(3);

            group.start(3);

            assertThat(group.read(3)).containsExactly("a", "b");
        }
    }

    @Test
    void fourOfFiveVotersFenceTermOfSilentLeaderAndRecover() throws IOException {
        try (var group = TestGroup.startVoters(directory, 5)) {
            group.append(0, "a");
            int leader = group.awaitLeader();
            long leaderTerm = group.getLog(leader).getStatus().term();
            int[] others = IntStream.range(0, 5).filter(node -> node != leader).toArray();
            group.stop(0, 1, 2, 3, 4);
            group.start(others);

            assertThat(group.read(others[0])).containsExactly("a");
            try (var peers = new PeerClient(group.getOptions(leader))) {
                assertThat(IntStream.of(others)
                                .mapToLong(node -> TestGroup.getResult(peers.getStatus(group.getPeer(node)))
                                        .getFencedTerm())
                                .filter(fencedTerm -> fencedTerm >= leaderTerm)
                                .count())
                        .isGreaterThanOrEqualTo(3);
            }
            group.start(leader);
            assertThat(group.read(leader)).containsExactly("a");
        }
    }

    @Test
    void voterThatFencedTermOfRunningLeaderCatchesUp() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            long fencedTerm = group.getLog(leader).getStatus().term();
            try (var peers = new PeerClient(group.getOptions(leader))) {
                TestGroup.getResult(peers.fenceTerm(group.getPeer(follower), fencedTerm, TestGroup.TIMEOUT));
            }

            group.append(leader, "a");

            assertThat(group.read(follower)).containsExactly("a");
            assertThat(group.getLog(follower).getStatus().term()).isGreaterThan(fencedTerm);
        }
    }

    @Test
    void servesWithoutLostVoterOnceOperatorAcceptsDataLoss() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.append(0, "a");
            group.stop(1, 2);

            RaftLog.acceptDataLoss(group.getOptions(1));
            group.start(1);

            assertThat(group.read(1)).containsExactly("a");
        }
    }

    @Test
    void refusesUsedOrForeignDirectory() throws IOException {
        try (var group = new TestGroup(directory, 2, Long.MAX_VALUE)) {
            RaftLog.createGroup(group.getOptions(0));
            assertThatThrownBy(() -> RaftLog.createGroup(group.getOptions(0))).hasMessageContaining("is not empty");

            Files.move(group.getDirectory(0), group.getDirectory(1));
            assertThatThrownBy(() -> group.start(1)).hasMessageContaining("node=n0");
        }
    }

    private static void assertNoLeaderEmerges(TestGroup group, int... nodes) {
        TestGroup.awaitCondition()
                .during(OBSERVATION_PERIOD)
                .until(() -> IntStream.of(nodes)
                        .mapToObj(node -> group.getLog(node).getStatus())
                        .allMatch(status -> status.leaderId() == null && !status.isReady()));
    }
}
