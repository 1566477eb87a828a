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
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartTest {
    /** Several election timeouts, in which unguarded replicas would elect a leader. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    /** Without the vote filter, nodes 1 and 2 elect a leader that lacks the cancel. */
    @Test
    void keepsAcknowledgedEntryAfterDiskRollback() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.appendValue(0, "event");
            group.readValues(1);
            group.readValues(2);
            group.stopNodes(1);
            group.saveDisk(1);
            group.startNodes(1);
            group.awaitReady(1);
            group.stopNodes(2);
            group.appendValue(0, "cancel");
            group.stopNodes(0, 1);
            group.rollBackDisk(1);

            group.startNodes(1, 2);
            assertNoLeaderEmerges(group, 1, 2);
            group.startNodes(0);

            for (int node = 0; node < 3; node++) {
                assertThat(group.readValues(node)).containsExactly("event", "cancel");
            }
        }
    }

    /** Node 1 would vote for node 0 without the outbound guard, and get its vote without the inbound guard. */
    @Test
    void restartedVoterNeitherVotesNorStandsBeforeItsPeersHaveAnswered() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.appendValue(0, "a");
            group.readValues(1);
            group.stopNodes(0, 1, 2);
            OfflineReplicas.acceptDataLoss(group.getOptions(1));

            group.startNodes(0, 1);

            assertNoLeaderEmerges(group, 0, 1);
        }
    }

    @Test
    void refillsErasedFollowerWhichThenVotes() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            group.appendValue(follower, "a");
            group.stopNodes(follower);
            group.eraseDisk(follower);

            group.startNodes(follower);
            assertThat(group.readValues(follower)).containsExactly("a");

            group.stopNodes(leader);
            group.appendValue(follower, "b");
            assertThat(group.readValues((leader + 2) % 3)).containsExactly("a", "b");
        }
    }

    @Test
    void neverFoundsGroupOnEmptyDirectories() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            group.startNodes(0, 1, 2);

            assertNoLeaderEmerges(group, 0, 1, 2);
        }
    }

    @Test
    void fiveVotersServeWithOneDownAndAnotherRestartedEmpty() throws IOException {
        try (var group = TestGroup.startVoters(directory, 5)) {
            group.appendValue(0, "a");
            group.stopNodes(3, 4);
            group.appendValue(0, "b");
            group.eraseDisk(3);

            group.startNodes(3);

            assertThat(group.readValues(3)).containsExactly("a", "b");
        }
    }

    @Test
    void fourOfFiveVotersFenceTermOfSilentLeaderAndRecover() throws IOException {
        try (var group = TestGroup.startVoters(directory, 5)) {
            group.appendValue(0, "a");
            int leader = group.awaitLeader();
            long leaderTerm = group.getLog(leader).getStatus().term();
            int[] others = IntStream.range(0, 5).filter(node -> node != leader).toArray();
            group.stopNodes(0, 1, 2, 3, 4);
            group.startNodes(others);

            assertThat(group.readValues(others[0])).containsExactly("a");
            try (var peers = new PeerClient(group.getOptions(leader))) {
                assertThat(IntStream.of(others)
                                .mapToLong(node -> TestGroup.getResult(peers.getStatus(group.getPeer(node)))
                                        .getFencedTerm())
                                .filter(fencedTerm -> fencedTerm >= leaderTerm)
                                .count())
                        .isGreaterThanOrEqualTo(3);
            }
            group.startNodes(leader);
            assertThat(group.readValues(leader)).containsExactly("a");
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

            group.appendValue(leader, "a");

            assertThat(group.readValues(follower)).containsExactly("a");
            assertThat(group.getLog(follower).getStatus().term()).isGreaterThan(fencedTerm);
        }
    }

    @Test
    void servesWithoutLostVoterOnceOperatorAcceptsDataLoss() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.appendValue(0, "a");
            group.stopNodes(1, 2);

            OfflineReplicas.acceptDataLoss(group.getOptions(1));
            group.startNodes(1);

            assertThat(group.readValues(1)).containsExactly("a");
        }
    }

    @Test
    void refusesUsedOrForeignDirectory() throws IOException {
        try (var group = new TestGroup(directory, 2, Long.MAX_VALUE)) {
            OfflineReplicas.createGroup(group.getOptions(0));
            assertThatThrownBy(() -> OfflineReplicas.createGroup(group.getOptions(0)))
                    .hasMessageContaining("is not empty");

            Files.move(group.getDirectory(0), group.getDirectory(1));
            assertThatThrownBy(() -> group.startNodes(1)).hasMessageContaining("node=n0");
        }
    }

    private static void assertNoLeaderEmerges(TestGroup group, int... nodes) {
        TestGroup.awaitCondition()
                .during(OBSERVATION_PERIOD)
                .until(() -> IntStream.of(nodes)
                        .mapToObj(node -> group.getLog(node).getStatus())
                        .allMatch(status -> status.leaderId() == null && !status.isReady()));
    }

    @Test
    @ExpectedToFail("Of three voters, a restarted one waits for the one that is down, since its own disk may be old")
    void twoOfThreeVotersServeAfterOneOfThemRestarts() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.stopNodes(1, 2);

            group.startNodes(1);

            assertThat(group.getLog(1).awaitReady()).succeedsWithin(Duration.ofSeconds(8));
        }
    }
}
