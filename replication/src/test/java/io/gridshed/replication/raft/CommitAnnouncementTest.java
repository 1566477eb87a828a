package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.consensus.Envelope;
import io.gridshed.replication.consensus.ProposalTracker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitAnnouncementTest {
    private static final byte[] ENTRY = "a".getBytes(UTF_8);

    @TempDir
    Path directory;

    /** In a running group, the next heartbeat would hide a late announcement. */
    @Test
    void wakesTheSendersBeforeItAppliesAnEntry() throws IOException {
        var stateMachine = new ListStateMachine();
        var valuesAtAnnouncement = new CompletableFuture<List<String>>();
        var listener = new StateMachineAdapter.Listener() {
            @Override
            public void onEntryCommitted() {
                valuesAtAnnouncement.complete(stateMachine.getValues());
            }

            @Override
            public void onLeaderChange() {}

            @Override
            public void onFatalError(Throwable error) {
                throw new AssertionError(error);
            }
        };
        var proposals = new ProposalTracker(TestGroup.GROUP_NAME, TestGroup.TIMEOUT);
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            var adapter = new StateMachineAdapter(
                    stateMachine, group.getOptions(0), group.openDirectory(0), null, proposals, listener);
            LogEntryProto entry = LogEntryProto.newBuilder()
                    .setTerm(1)
                    .setIndex(1)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setLogData(ByteString.copyFrom(Envelope.encodeEnvelope(0, 0, 1, ENTRY))))
                    .build();

            adapter.applyTransaction(TransactionContext.newBuilder()
                            .setServerRole(RaftPeerRole.LEADER)
                            .setStateMachine(adapter)
                            .setLogEntry(entry)
                            .build())
                    .join();
        } finally {
            proposals.close();
        }

        assertThat(valuesAtAnnouncement).isCompletedWithValue(List.of());
        assertThat(stateMachine.getValues()).containsExactly("a");
    }

    @Test
    void leaderPassesNoReadBarrierWhileOnlyItsFollowersHaveAppliedAnEntry() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            CompletableFuture<Long> barrier;
            // The leader's apply thread needs this lock.
            synchronized (group.getStateMachine(leader)) {
                CompletableFuture<AppliedEntry> append =
                        group.getLog((leader + 1) % 3).appendEntry(ENTRY);
                assertThat(append).succeedsWithin(TestGroup.TIMEOUT);

                barrier = group.getLog(leader).readBarrier();
                awaitCondition().until(barrier::isDone);
            }

            assertThat(barrier).isCompletedExceptionally();
            assertThat(group.readValues(leader)).containsExactly("a");
        }
    }
}
