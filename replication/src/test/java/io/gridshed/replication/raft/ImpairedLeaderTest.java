package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static io.gridshed.replication.raft.TestGroup.getResult;
import static io.gridshed.replication.raft.TestLeader.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImpairedLeaderTest {
    private static final String VOTE_INJECTION_POINT = "RaftServerImpl.requestVote";

    /** An injection applies to all groups of the process. No other group reaches this term. */
    private static final long SLOW_GROUP_TERM = 1_000_000;

    @TempDir
    Path directory;

    @Test
    void transfersLeadershipToTheVoterThatPassesTheHealthCheck() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int capableNode = (group.awaitLeader() + 1) % 3;

            IntStream.range(0, 3)
                    .forEach(node -> group.getLog(node).addLeaderHealthCheck("route", () -> node == capableNode));

            awaitCondition().until(() -> group.getLog(capableNode).getStatus().isLeader());
        }
    }

    @Test
    void handsOverIfNoFollowerCanConnectToIt() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var proxy = new StallingProxy(group.getPeers(0, 1, 2))) {
            group.setBindHost(StallingProxy.TARGET_HOST);
            group.createAndStart();
            int leader = group.awaitLeader();

            proxy.stallConnectionsTo(group.getPeer(leader));
            group.appendValue((leader + 1) % 3, "cancel");

            assertThat(group.readValues((leader + 2) % 3)).containsExactly("cancel");
        }
    }

    /** Each follower needs 200 s for its backlog, and makes progress all the time. */
    @Test
    void newLeaderThatIsBehindInApplyingHandsOver() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            var followers = List.of(group.getStateMachine((leader + 1) % 3), group.getStateMachine((leader + 2) % 3));
            followers.forEach(follower -> follower.applyDuration = Duration.ofSeconds(1));
            try {
                IntStream.range(0, 200)
                        .mapToObj(_ -> group.getLog(leader).appendEntry(new byte[] {'a'}))
                        .toList()
                        .forEach(TestGroup::getResult);
                getResult(group.getLog(leader).transferLeadership());

                group.appendValue(leader, "cancel");

                assertThat(group.readValues(leader)).endsWith("cancel");
            } finally {
                followers.forEach(follower -> follower.applyDuration = Duration.ZERO);
            }
        }
    }

    /** Each vote takes longer than the longest regular election timeout. */
    @Test
    void electsALeaderAlthoughEveryVoteIsSlow() throws IOException {
        try (var group = new TestGroup(directory, 2, Long.MAX_VALUE)) {
            for (int node = 0; node < 2; node++) {
                OfflineReplicas.restoreGroup(
                        group.getOptions(node), SLOW_GROUP_TERM, 0, ListStateMachine.createSnapshot(List.of()));
            }
            // A pre-vote has the voter's own term, and needs no write.
            CodeInjectionForTesting.put(VOTE_INJECTION_POINT, (nodeId, _, arguments) -> {
                long term = (long) arguments[0];
                if (term > SLOW_GROUP_TERM
                        && term
                                > group.getLog(nodeId.toString().equals("n0") ? 0 : 1)
                                        .getStatus()
                                        .term()) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1050));
                }
                return true;
            });

            group.startNodes(0, 1);

            // The timeouts are random, and double after each failure.
            awaitCondition()
                    .atMost(Duration.ofMinutes(5))
                    .until(() -> group.getLog(0).getStatus().isReady());
        } finally {
            CodeInjectionForTesting.remove(VOTE_INJECTION_POINT);
        }
    }

    @Test
    void stepsDownWithoutMajorityWhileRequestsArrive() throws IOException {
        try (var group = TestGroup.startVoters(directory, 2)) {
            int leader = group.awaitLeader();
            var stop = Thread.startVirtualThread(() -> group.stopNodes(1 - leader));
            var log = group.getLog(leader);

            awaitCondition().until(() -> {
                var _ = log.appendEntry(new byte[] {'a'});
                return !stop.isAlive() && !log.getStatus().isLeader();
            });
        }
    }

    /** At one entry per reply, and a delay of 200 ms after each, this would take over six minutes. */
    @Test
    void formerLeaderWithManyUncommittedEntriesCatchesUp() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            try (var leader = TestLeader.startFollower(group)) {
                leader.appendEntries(null, createValues(0, 2500));
            }
            group.stopNodes(0);
            for (int node = 1; node < 3; node++) {
                OfflineReplicas.restoreGroup(
                        group.getOptions(node), 1000, 0, ListStateMachine.createSnapshot(List.of()));
                OfflineReplicas.acceptDataLoss(group.getOptions(node));
            }
            group.startNodes(1, 2);
            group.awaitReady(1, 2);
            IntStream.range(0, 2000)
                    .mapToObj(_ -> group.getLog(1).appendEntry(new byte[] {'b'}))
                    .toList()
                    .forEach(TestGroup::getResult);
            // A new leader begins at the end of its log.
            getResult(group.getLog(group.awaitLeader()).transferLeadership());

            group.startNodes(0);

            assertThat(group.readValues(0)).hasSize(2000).containsOnly("b");
        }
    }

    @Test
    void nonVoterForgetsSilentLeader() throws IOException {
        try (var group = new TestGroup(directory, 1, Long.MAX_VALUE)) {
            group.addPeer(false);
            group.createAndStart();
            awaitCondition().until(() -> "n0".equals(group.getLog(1).getStatus().leaderId()));

            group.stopNodes(0);

            awaitCondition().until(() -> group.getLog(1).getStatus().leaderId() == null);
        }
    }

    /** After a partition has healed, TCP's backoff stalls the old connections, while new ones work. */
    @Test
    void followersElectLeaderAlthoughTheirConnectionsHaveStalled() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var proxy = new StallingProxy(group.getPeers(0, 1, 2))) {
            group.setBindHost(StallingProxy.TARGET_HOST);
            group.createAndStart();
            int leader = group.awaitLeader();
            group.readValues((leader + 1) % 3);
            group.readValues((leader + 2) % 3);

            proxy.stallConnections();
            group.stopNodes(leader);

            assertThat(group.awaitLeader()).isNotEqualTo(leader);
        }
    }
}
