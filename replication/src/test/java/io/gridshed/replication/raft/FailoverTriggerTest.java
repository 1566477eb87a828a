package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.ReplicaView;
import io.gridshed.replication.proto.ReplicaStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The voters are n0 to n4, n5 is a non-voter, and n1 leads. */
@Timeout(60)
class FailoverTriggerTest {
    private static final List<LogPeer> MEMBERS = IntStream.range(0, 6)
            .mapToObj(node -> new LogPeer("n" + node, TestGroup.HOST, 1 + node, node < 5))
            .toList();

    /** Followers act 10 minutes apart, so the test's own run time has no effect. */
    private static final Duration LONG_ELECTION_TIMEOUT = Duration.ofMinutes(100);

    private final PreVoteOrder preVoteOrder = new PreVoteOrder(LONG_ELECTION_TIMEOUT, Ticker.systemTicker());

    private final List<StartLeaderElectionRequestProto> elections = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "n0, 105, 0",
        "n0, 115, 1",
        "n2, 115, 0",
        "n2, 125, 1",
        "n4, 135, 0",
        "n4, 145, 1",
        "n1, 999, 0",
        "n5, 999, 0"
    })
    void startsElectionsInTheOrderOfTheFollowers(String nodeId, int silenceMinutes, int expectedElectionCount)
            throws InterruptedException {
        checkLeader(nodeId, LONG_ELECTION_TIMEOUT, Duration.ofMinutes(silenceMinutes), Set.of("n0", "n2", "n3", "n4"));

        assertThat(elections).hasSize(expectedElectionCount);
    }

    @Test
    void namesTheSilentLeaderOnceAMajorityGrantsAPreVote() throws InterruptedException {
        checkLeader("n0", LONG_ELECTION_TIMEOUT, Duration.ofDays(1), Set.of("n2", "n3"));

        assertThat(elections)
                .extracting(
                        request -> request.getServerRequest().getRequestorId().toStringUtf8())
                .containsExactly("n1");
    }

    @Test
    void countsNoPreVoteOfANonVoterOrOfItself() throws InterruptedException {
        checkLeader("n0", Duration.ofMillis(500), Duration.ofDays(1), Set.of("n0", "n2", "n5"));

        assertThat(elections).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"n0, 10, true", "n3, 11, true", "n3, 10, false", "n0, 9, false"})
    void grantsAndDefersOnlyToAPrecedingCandidate(String candidateId, long candidateIndex, boolean isPreceding)
            throws InterruptedException {
        Duration silence = LONG_ELECTION_TIMEOUT.multipliedBy(2);

        assertThat(preVoteOrder.decidePreVote(createVoter("n2", 10), createVoter(candidateId, candidateIndex), silence))
                .contains(isPreceding);
        checkLeader("n2", LONG_ELECTION_TIMEOUT, silence, Set.of("n0", "n3", "n4"));

        assertThat(elections).hasSize(isPreceding ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"99", "300"})
    void leavesPreVotesToRatisBeforeAndAfterTheOrderedPeriod(int silenceMinutes) {
        assertThat(preVoteOrder.decidePreVote(
                        createVoter("n2", 10), createVoter("n0", 10), Duration.ofMinutes(silenceMinutes)))
                .isEmpty();
    }

    private static PreVoteOrder.Voter createVoter(String nodeId, long lastIndex) {
        return new PreVoteOrder.Voter(nodeId, new LogPosition(1, lastIndex));
    }

    private void checkLeader(String nodeId, Duration electionTimeout, Duration silence, Set<String> grantingNodeIds)
            throws InterruptedException {
        Path unusedPath = Path.of("unused");
        var options = new LogOptions(
                TestGroup.GROUP_NAME,
                nodeId,
                MEMBERS,
                TestGroup.HOST,
                unusedPath,
                TestCertificates.createIdentity("unused")::trustItself,
                new LogOptions.Tuning(electionTimeout, electionTimeout, electionTimeout, 1, 1, 1, 1),
                _ -> LogOptions.CallerSite.SAME,
                _ -> {});
        Timestamp contactTime = Timestamp.currentTime().addTimeMs(-silence.toMillis());
        new FailoverTrigger(
                        options, createServer(grantingNodeIds), new FixedReplicaView(), () -> contactTime, preVoteOrder)
                .checkLeader();
    }

    private RaftServer createServer(Set<String> grantingNodeIds) {
        RaftServerRpc rpc = Reflection.newProxy(RaftServerRpc.class, (_, _, arguments) -> {
            var request = (RequestVoteRequestProto) arguments[0];
            String voterId = request.getServerRequest().getReplyId().toStringUtf8();
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setSuccess(request.getPreVote() && grantingNodeIds.contains(voterId)))
                    .build();
        });
        return Reflection.newProxy(RaftServer.class, (_, method, arguments) -> {
            if (method.getName().equals("getServerRpc")) {
                return rpc;
            }
            elections.add((StartLeaderElectionRequestProto) arguments[0]);
            return null;
        });
    }

    private static final class FixedReplicaView implements ReplicaView {
        @Override
        public Optional<LogPeer> findLeader() {
            return Optional.of(MEMBERS.get(1));
        }

        @Override
        public List<LogPeer> getMembers() {
            return MEMBERS;
        }

        @Override
        public List<List<LogPeer>> getVoterSets() {
            return List.of(getMembers());
        }

        @Override
        public ReplicaStatus getStatus() {
            return ReplicaStatus.getDefaultInstance();
        }
    }
}
