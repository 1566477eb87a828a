package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static io.gridshed.replication.raft.TestGroup.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The test acts as the leader of a real follower. */
@Isolated("The hook stalls every log that starts in this process")
class FollowerAppendTest {
    private static final long TERM = 100;

    @TempDir
    Path directory;

    /** Without {@link AppendSerializer}, the follower acknowledges the retransmission at once. */
    @Test
    void acknowledgesRetransmissionOnlyAfterItIsDurable() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            OfflineReplicas.createGroup(group.getOptions(0));
            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            var diskResumed = new CompletableFuture<Void>();
            // Ratis runs this hook when a log writer starts. Until it returns, nothing reaches that replica's disk.
            CodeInjectionForTesting.put("SegmentedRaftLogWorker.runWorker", (_, _, _) -> {
                diskResumed.join();
                return true;
            });
            group.startNodes(0);
            ManagedChannel channel = openChannel(group.getOptions(0));
            try (var peers = new PeerClient(group.getOptions(0))) {
                CompletableFuture<AppendEntriesReplyProto> original = sendEntries(channel, TERM, 2, -1);
                awaitCondition()
                        .until(() ->
                                getResult(peers.getStatus(group.getPeer(0))).getLastEntryIndex() == 1);

                CompletableFuture<AppendEntriesReplyProto> retransmission = sendEntries(channel, TERM, 1, -1);

                assertThat(retransmission)
                        .failsWithin(Duration.ofSeconds(1))
                        .withThrowableOfType(TimeoutException.class);
                diskResumed.complete(null);
                assertThat(getResult(original).getMatchIndex()).isEqualTo(1);
                assertThat(getResult(retransmission).getResult())
                        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
            } finally {
                diskResumed.complete(null);
                CodeInjectionForTesting.remove("SegmentedRaftLogWorker.runWorker");
                channel.shutdownNow();
            }
        }
    }

    /** The first leader of a group can lose its term before its entry 0 reaches anybody else. */
    @Test
    void replacesConflictingFirstEntryAfterHeartbeat() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            OfflineReplicas.createGroup(group.getOptions(0));
            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);
            ManagedChannel channel = openChannel(group.getOptions(0));
            try {
                getResult(sendEntries(channel, TERM, 1, -1));
                assertThat(getResult(sendEntries(channel, TERM + 1, 0, 0)).getFollowerCommit())
                        .isEqualTo(-1);

                AppendEntriesReplyProto reply = getResult(sendEntries(channel, TERM + 1, 2, 1));

                assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
                awaitCondition().until(() -> group.getLog(0).getStatus().appliedIndex() == 1);
            } finally {
                channel.shutdownNow();
            }
        }
    }

    /** The test is a leader that was paused while a restarted voter fenced its term. */
    @Test
    void refusesFencedTermAlsoAfterRestart() throws IOException {
        try (var group = new TestGroup(directory, 5, Long.MAX_VALUE);
                var peers = new PeerClient(group.getOptions(2))) {
            OfflineReplicas.createGroup(group.getOptions(0));
            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);
            ManagedChannel channel = openChannel(group.getOptions(0));
            try {
                getResult(sendEntries(channel, TERM, 1, -1));
                getResult(peers.fenceTerm(group.getPeer(0), TERM, TestGroup.TIMEOUT));
                assertRefusedWithHigherTerm(getResult(sendEntries(channel, TERM, 2, -1)));
            } finally {
                channel.shutdownNow();
            }

            group.stopNodes(0);
            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);
            ManagedChannel newChannel = openChannel(group.getOptions(0));
            try {
                assertRefusedWithHigherTerm(getResult(sendEntries(newChannel, TERM, 2, -1)));
                assertThat(getResult(sendEntries(newChannel, TERM + 1, 2, -1)).getMatchIndex())
                        .isEqualTo(1);
            } finally {
                newChannel.shutdownNow();
            }
        }
    }

    /** The leader falls silent before it has sent the membership. */
    @Test
    void emptiedVoterOutlastsSilentLeader() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            LogOptions options = group.getOptions(0);
            new ReplicaDirectory(options.directory(), options.groupName(), options.nodeId()).markDataLossAccepted();
            group.startNodes(0);
            ManagedChannel channel = openChannel(options);
            try {
                getResult(sendEntries(channel, TERM, 0, -1));

                // Ratis stands for election after at most two of its longest timeouts.
                awaitCondition()
                        .during(options.tuning().electionTimeout().multipliedBy(6))
                        .failFast(() -> group.getFatalError(0) != null)
                        .until(() -> group.getFatalError(0) == null);

                assertThat(getResult(sendEntries(channel, TERM, 1, -1)).getMatchIndex())
                        .isZero();
            } finally {
                channel.shutdownNow();
            }
        }
    }

    /** Ratis starts it as a follower, because its stored membership is older than its own addition. */
    @Test
    void nonVoterThatRestartedDuringItsFirstCatchUpOutlastsSilentLeader() throws IOException, InterruptedException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            LogEntryProto voters = TestLeader.createMembership(TERM, 0, group.getPeers(1, 2));
            try (var leader = TestLeader.startFollower(group)) {
                leader.appendEntries(null, List.of(voters));
            }
            group.stopNodes(0);
            LogEntryProto.Builder addition = voters.toBuilder().setIndex(1);
            addition.getConfigurationEntryBuilder()
                    .addListeners(RatisTypes.toRaftPeer(new LogPeer(
                                    "n0", TestGroup.HOST, group.getPeer(0).port(), false))
                            .getRaftPeerProto());

            try (var leader = TestLeader.restartFollower(group)) {
                leader.appendEntries(TermIndex.valueOf(TERM, 0), List.of(addition.build()));
                leader.appendEntries(TermIndex.valueOf(TERM, 1), TestLeader.createValues(2, 3));
                Thread.sleep(group.getOptions(0).tuning().electionTimeout().multipliedBy(6));

                leader.appendEntries(TermIndex.valueOf(TERM, 2), TestLeader.createValues(3, 4));
            }
        }
    }

    @Test
    void refusesSnapshotWhileItAppliesEntries() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            OfflineReplicas.createGroup(group.getOptions(0));
            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);
            ManagedChannel channel = openChannel(group.getOptions(0));
            // The apply thread needs this lock.
            synchronized (group.getStateMachine(0)) {
                try {
                    getResult(sendEntries(channel, TERM, 1, 0));

                    var reply = new CompletableFuture<InstallSnapshotReplyProto>();
                    RaftServerProtocolServiceGrpc.newStub(channel)
                            .installSnapshot(createObserver(reply))
                            .onNext(InstallSnapshotRequestProto.newBuilder()
                                    .setServerRequest(createHeader())
                                    .setLeaderTerm(TERM)
                                    .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                                            .setTermIndex(
                                                    TermIndex.valueOf(TERM, 9).toProto()))
                                    .build());

                    assertThat(reply)
                            .failsWithin(TestGroup.TIMEOUT)
                            .withThrowableThat()
                            .withMessageContaining("appliedIndex=-1 is still below commitIndex=0");
                } finally {
                    channel.shutdownNow();
                }
            }
        }
    }

    /** Ratis runs the hook after it has checked the term and released its lock, on the thread that changes the log. */
    @Test
    void decidesNoVoteDuringAnAppend() throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var leader = TestLeader.startFollower(group)) {
            var appendStarted = new CompletableFuture<Void>();
            var appendResumed = new CompletableFuture<Void>();
            leader.appendEntries(null, TestLeader.createValues(0, 1));
            CodeInjectionForTesting.put("RaftServerImpl.appendEntries.logComplete", (_, _, _) -> {
                appendStarted.complete(null);
                appendResumed.join();
                return true;
            });
            try {
                var _ = leader.sendEntries(
                        TestLeader.TERM, TermIndex.valueOf(TestLeader.TERM, 0), TestLeader.createValues(1, 2));
                getResult(appendStarted);

                CompletableFuture<RequestVoteReplyProto> vote =
                        leader.requestVote(TermIndex.valueOf(TestLeader.TERM, 0));

                assertThat(vote).failsWithin(Duration.ofSeconds(1)).withThrowableOfType(TimeoutException.class);
                appendResumed.complete(null);
                assertThat(getResult(vote).getServerReply().getSuccess()).isFalse();
            } finally {
                appendResumed.complete(null);
                CodeInjectionForTesting.remove("RaftServerImpl.appendEntries.logComplete");
            }
        }
    }

    /** The followers' last flush was slow, and the leader's never ends. */
    @Test
    void leaderWithStalledDiskHandsOver() throws IOException {
        Map<String, CompletableFuture<Void>> resumptions = Map.of(
                "n0", new CompletableFuture<>(), "n1", new CompletableFuture<>(), "n2", new CompletableFuture<>());
        CodeInjectionForTesting.put("SegmentedRaftLogWorker.runWorker", (nodeId, _, _) -> {
            resumptions.get(nodeId.toString()).join();
            return true;
        });
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE)) {
            try {
                IntStream.range(0, 3).forEach(node -> OfflineReplicas.createGroup(group.getOptions(node)));
                group.startNodes(0, 1, 2);
                awaitCondition()
                        .until(() -> IntStream.range(0, 3)
                                .allMatch(node -> group.getLog(node).getStatus().isStalled()));
                String leaderId =
                        awaitCondition().until(() -> group.getLog(0).getStatus().leaderId(), Objects::nonNull);
                int leader = Integer.parseInt(leaderId.substring(1));
                resumptions.keySet().stream()
                        .filter(nodeId -> !nodeId.equals(leaderId))
                        .forEach(nodeId -> resumptions.get(nodeId).complete(null));

                group.appendValue((leader + 1) % 3, "cancel");

                assertThat(group.readValues((leader + 2) % 3)).containsExactly("cancel");
                awaitCondition().until(() -> group.getLog(leader).getStatus().isStalled());
            } finally {
                resumptions.values().forEach(resumption -> resumption.complete(null));
                CodeInjectionForTesting.remove("SegmentedRaftLogWorker.runWorker");
            }
        }
    }

    private static void assertRefusedWithHigherTerm(AppendEntriesReplyProto reply) {
        assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
        assertThat(reply.getTerm()).isEqualTo(TERM + 1);
        assertThat(reply.getMatchIndex()).isNegative();
    }

    static ManagedChannel openChannel(LogOptions options) {
        return NettyChannelBuilder.forAddress(
                        TestGroup.HOST, options.getLocalPeer().port())
                .proxyDetector(_ -> null)
                .sslContext(GrpcUtil.buildSslContextForClient(RatisSettings.createTlsConfig(options)))
                .build();
    }

    /** Sends the first {@code entryCount} entries of the log on a new stream, as node 1. */
    private static CompletableFuture<AppendEntriesReplyProto> sendEntries(
            ManagedChannel channel, long term, int entryCount, long commitIndex) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(term)
                .setLeaderCommit(commitIndex);
        for (int index = 0; index < entryCount; index++) {
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setClientId(ClientId.randomId().toByteString())
                            .setLogData(
                                    ByteString.copyFrom(Envelope.encodeEnvelope(0, index, term, new byte[] {'a'})))));
        }
        var reply = new CompletableFuture<AppendEntriesReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .appendEntries(createObserver(reply))
                .onNext(request.build());
        return reply;
    }

    static RaftRpcRequestProto.Builder createHeader() {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("n1"))
                .setReplyId(ByteString.copyFromUtf8("n0"))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisTypes.toGroupId(TestGroup.GROUP_NAME)));
    }

    static <T> StreamObserver<T> createObserver(CompletableFuture<T> reply) {
        return new StreamObserver<>() {
            @Override
            public void onNext(T value) {
                reply.complete(value);
            }

            @Override
            public void onError(Throwable error) {
                reply.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        };
    }
}
