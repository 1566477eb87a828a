package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.RestartRule.Bounds;
import io.gridshed.replication.consensus.RestartRule.Decision;
import io.gridshed.replication.consensus.RestartRule.Fence;
import io.gridshed.replication.consensus.RestartRule.Wait;
import io.gridshed.replication.proto.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node identifiers are letters, and the starting node is {@code a}. */
class RestartRuleTest {
    @Test
    void needsBothPeersOfThree() {
        assertThat(evaluateReplies(createStatus("a", "abc", 5), createStatus("b", "abc", 5)))
                .isInstanceOf(Wait.class);
        assertThat(evaluateReplies(
                        createStatus("a", "abc", 5),
                        createStatus("b", "abc", 9),
                        createStatus("c", "abc", 7).setTerm(4)))
                .isEqualTo(new Bounds(4, new LogPosition(2, 9)));
    }

    @Test
    void needsThreeInitializedPeersOfFiveAndTheirLeader() {
        var self = createStatus("a", "abcde", 5);
        var second = createStatus("b", "abcde", 5);
        var third = createStatus("c", "abcde", 5);

        assertThat(evaluateReplies(self, second, third)).isInstanceOf(Wait.class);
        assertThat(evaluateReplies(self, second, third, createEmptyStatus("d"))).isInstanceOf(Wait.class);
        assertThat(evaluateReplies(
                        self, second, third, createStatus("d", "abcde", 5).setLeaderId("e")))
                .isInstanceOf(Wait.class);
        assertThat(evaluateReplies(
                        self, second, third, createStatus("d", "abcde", 5).setLeaderId("d")))
                .isInstanceOf(Bounds.class);
        assertThat(RestartRule.evaluateReplies(
                        "a",
                        indexById(
                                self,
                                second,
                                third,
                                createStatus("d", "abcde", 5).setLeaderId("d")),
                        false,
                        0))
                .isInstanceOf(Wait.class);
    }

    @Test
    void needsFenceOnThreePeersOfFiveIfNoLeaderReplies() {
        var self = createStatus("a", "abcde", 5);
        var second = createStatus("b", "abcde", 5).setFencedTerm(2);
        var third = createStatus("c", "abcde", 5).setFencedTerm(1);
        var fourth = createStatus("d", "abcde", 5);
        assertThat(evaluateReplies(self, second, third, fourth)).isEqualTo(new Fence(2, List.of("c", "d")));

        third.setFencedTerm(2);
        fourth.setFencedTerm(2).setTerm(3);
        assertThat(RestartRule.evaluateReplies("a", indexById(self, second, third, fourth), true, 2))
                .isEqualTo(new Bounds(3, new LogPosition(2, 5)));
    }

    @Test
    void candidateCountsNoVoteAfterItsElectionTimeout() throws IOException {
        var nowNanos = new AtomicLong();
        var deadline = new ElectionDeadline(
                Duration.ofNanos(10),
                new Ticker() {
                    @Override
                    public long read() {
                        return nowNanos.get();
                    }
                },
                new FakeCandidacy());
        deadline.recordRequest(3);
        nowNanos.set(10);
        deadline.recordRequest(3);
        deadline.checkReply(3);

        nowNanos.set(11);
        assertThatThrownBy(() -> deadline.checkReply(3)).hasMessageContaining("term=3");
        deadline.recordRequest(4);
        deadline.checkReply(4);
        assertThatThrownBy(() -> deadline.checkReply(3)).hasMessageContaining("term=3");
    }

    @Test
    void waitsWhenMajorityOfDisksIsEmpty() {
        assertThat(evaluateReplies(createStatus("a", "abc", 5), createEmptyStatus("b"), createEmptyStatus("c")))
                .isInstanceOf(Wait.class);
        assertThat(evaluateReplies(createEmptyStatus("a"), createStatus("b", "abc", 5), createStatus("c", "abc", 5)))
                .isInstanceOf(Bounds.class);
    }

    @Test
    void usesMembershipOfNewestLog() {
        assertThat(evaluateReplies(
                        createStatus("a", "abc", 5), createStatus("b", "abd", 9), createStatus("c", "abc", 5)))
                .isInstanceOf(Wait.class);
    }

    @Test
    void filterRefusesShortLogsOldTermsAndEverythingBeforeBounds() throws IOException {
        var filter = new VoteFilter();
        assertThatThrownBy(() -> filter.checkVote(createVote(9, 9, false))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> filter.getMinimumLeaderTerm(0)).isInstanceOf(IOException.class);

        filter.updateBounds(new Bounds(4, new LogPosition(2, 9)));

        filter.checkVote(createVote(5, 9, false));
        filter.checkVote(createVote(4, 9, true));
        assertThat(filter.getMinimumLeaderTerm(0)).isEqualTo(4);
        assertThatThrownBy(() -> filter.checkVote(createVote(4, 9, false))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> filter.checkVote(createVote(5, 8, false))).isInstanceOf(IOException.class);
        assertThat(filter.getMinimumLeaderTerm(4)).isEqualTo(5);
    }

    private static VoteRequest createVote(long term, long lastIndex, boolean isPreVote) {
        return new VoteRequest(term, new LogPosition(2, lastIndex), isPreVote);
    }

    private static ReplicaStatus.Builder createStatus(String nodeId, String voterIds, long lastIndex) {
        return ReplicaStatus.newBuilder()
                .setNodeId(nodeId)
                .setTerm(2)
                .setLastEntryTerm(2)
                .setLastEntryIndex(lastIndex)
                .setIsInitialized(true)
                .addVoterSets(Members.toMemberList(voterIds.chars()
                        .mapToObj(id -> new LogPeer(Character.toString(id), "127.0.0.1", id, true))
                        .toList()));
    }

    private static ReplicaStatus.Builder createEmptyStatus(String nodeId) {
        return ReplicaStatus.newBuilder().setNodeId(nodeId).setLastEntryIndex(-1);
    }

    private static Decision evaluateReplies(ReplicaStatus.Builder... statuses) {
        return RestartRule.evaluateReplies("a", indexById(statuses), true, 0);
    }

    private static Map<String, ReplicaStatus> indexById(ReplicaStatus.Builder... statuses) {
        return Stream.of(statuses)
                .collect(Collectors.toMap(ReplicaStatus.Builder::getNodeId, ReplicaStatus.Builder::build));
    }
}
