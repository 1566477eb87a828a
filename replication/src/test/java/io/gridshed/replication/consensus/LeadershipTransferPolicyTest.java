package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeadershipTransferPolicyTest {
    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private int noOpCount;
    private final LeadershipTransferPolicy rule = new LeadershipTransferPolicy(ticker, () -> noOpCount++);

    @Test
    void selectsTheLeastImpairedVoter() {
        assertThat(selectAfterDelay(createStatus("a", "north", "south"), createStatus("b", "north"), createStatus("c")))
                .contains("c");
    }

    @Test
    void selectsNoVoterThatLags() {
        ReplicaStatus leader =
                createStatus("a", "north").toBuilder().setLastEntryIndex(100).build();
        ReplicaStatus.Builder voter = createStatus("b").toBuilder();

        assertThat(selectAfterDelay(leader, voter.setLastEntryIndex(99).build()))
                .isEmpty();
        assertThat(selectAfterDelay(leader, voter.setLastEntryIndex(100).build()))
                .contains("b");
    }

    @Test
    void keepsTheLeaderIfNoVoterIsLessImpaired() {
        assertThat(selectAfterDelay(createStatus("a", "north"), createStatus("b", "north"), createStatus("c", "south")))
                .isEmpty();
    }

    @Test
    void ranksStalledLogBelowFailedChecksAndCatchUp() {
        ReplicaStatus stalled = createStatus("a").toBuilder().setIsStalled(true).build();
        ReplicaStatus starting =
                createStatus("b", "north").toBuilder().setIsReady(false).build();

        assertThat(selectAfterDelay(stalled, starting)).contains("b");
        assertThat(selectAfterDelay(createStatus("c", "north", "south"), stalled, starting))
                .isEmpty();
    }

    @Test
    void keepsTheLeaderUnlessAMajorityCanStoreAVoteInTime() {
        MemberList.Builder voters = MemberList.newBuilder();
        List.of("a", "b", "c")
                .forEach(nodeId -> voters.addMembersBuilder().setNodeId(nodeId).setIsVoter(true));
        ReplicaStatus withoutRoute =
                createStatus("a", "north").toBuilder().addVoterSets(voters).build();
        ReplicaStatus stalled =
                withoutRoute.toBuilder().setIsStalled(true).setIsDiskSlow(true).build();
        ReplicaStatus slow = createStatus("c").toBuilder().setIsDiskSlow(true).build();

        assertThat(selectAfterDelay(stalled, createStatus("b"))).isEmpty();
        assertThat(selectAfterDelay(stalled, createStatus("b"), slow)).isEmpty();
        assertThat(selectAfterDelay(stalled, createStatus("b"), createStatus("c")))
                .isPresent();
        assertThat(selectAfterDelay(withoutRoute, slow, createStatus("b"))).contains("b");
    }

    @Test
    void makesTheVotersFlushOnceASuccessorAppears() {
        ReplicaStatus leader = createStatus("a", "north");
        assertThat(rule.selectSuccessor(leader, List.of(createStatus("b", "north"))))
                .isEmpty();
        assertThat(noOpCount).isZero();

        assertThat(rule.selectSuccessor(leader, List.of(createStatus("b")))).isEmpty();
        assertThat(rule.selectSuccessor(leader, List.of(createStatus("b")))).isEmpty();

        assertThat(noOpCount).isOne();
    }

    @Test
    void ignoresVoterThatIsLessImpairedOnlyAtTimes() {
        for (int roundIndex = 0; roundIndex < 10; roundIndex++) {
            ReplicaStatus voter = roundIndex % 3 == 0 ? createStatus("b", "north") : createStatus("b");
            assertThat(rule.selectSuccessor(createStatus("a", "north"), List.of(voter)))
                    .isEmpty();
            nowNanos += LeadershipTransferPolicy.TRANSFER_DELAY.dividedBy(2).toNanos();
        }
    }

    @Test
    void detectsStallOnlyAfterTheTimeoutWithoutProgress() {
        var detector = new StallDetector(Duration.ofSeconds(3), ticker);
        assertThat(detector.detectStall(5, 5)).isFalse();
        nowNanos += Duration.ofHours(1).toNanos();
        assertThat(detector.detectStall(5, 9)).isFalse();
        nowNanos += Duration.ofSeconds(3).toNanos();
        assertThat(detector.detectStall(6, 9)).isFalse();
        nowNanos += Duration.ofSeconds(3).toNanos();
        assertThat(detector.detectStall(6, 9)).isTrue();
        assertThat(detector.detectStall(9, 9)).isTrue();
        nowNanos += Duration.ofSeconds(5).toNanos();
        assertThat(detector.detectStall(9, 9)).isFalse();
    }

    @Test
    void countsADiskAsSlowUntilItsNextPromptFlushWhateverThePhaseOfTheSamples() {
        long intervalMillis = SlowFlushDetector.SAMPLE_INTERVAL.toMillis();
        for (long phaseMillis = 0; phaseMillis < intervalMillis; phaseMillis++) {
            var detector = new SlowFlushDetector(ticker);
            assertThat(detector.detectSlowFlush(5, 5)).isFalse();
            for (long timeMillis = phaseMillis; timeMillis < 2000; timeMillis += intervalMillis) {
                nowNanos += SlowFlushDetector.SAMPLE_INTERVAL.toNanos();
                // The first flush takes 250 ms, and the second begins at 1,000 ms and takes 100 ms.
                long flushIndex = timeMillis < 250 ? 5 : timeMillis < 1100 ? 6 : 7;
                boolean isSlow = detector.detectSlowFlush(flushIndex, timeMillis < 1000 ? 6 : 7);
                if (timeMillis >= 250) {
                    assertThat(isSlow).as("timeMillis=%s", timeMillis).isEqualTo(timeMillis < 1100);
                }
            }
        }
    }

    @Test
    void countsADiskAsPersistentlySlowAfterThreeSlowFlushesInARow() {
        var detector = new SlowFlushDetector(ticker);
        List<Boolean> verdicts = new ArrayList<>();
        for (long durationMillis : List.of(500L, 500L, 50L, 500L, 500L, 500L, 50L)) {
            long flushIndex = verdicts.size();
            detector.detectSlowFlush(flushIndex, flushIndex + 1);
            nowNanos += Duration.ofMillis(durationMillis).toNanos();
            detector.detectSlowFlush(flushIndex, flushIndex + 1);
            detector.detectSlowFlush(flushIndex + 1, flushIndex + 1);
            verdicts.add(detector.isPersistentlySlow());
        }

        assertThat(verdicts).containsExactly(false, false, false, false, false, true, false);
    }

    private Optional<String> selectAfterDelay(ReplicaStatus leader, ReplicaStatus... voters) {
        rule.clearCandidates();
        assertThat(rule.selectSuccessor(leader, List.of(voters))).isEmpty();
        nowNanos += LeadershipTransferPolicy.TRANSFER_DELAY.toNanos();
        return rule.selectSuccessor(leader, List.of(voters));
    }

    private static ReplicaStatus createStatus(String nodeId, String... failedChecks) {
        return ReplicaStatus.newBuilder()
                .setNodeId(nodeId)
                .setIsReady(true)
                .addAllFailedChecks(List.of(failedChecks))
                .build();
    }
}
