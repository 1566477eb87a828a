package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.gridshed.replication.consensus.ElectionDeadline;
import io.gridshed.replication.consensus.FakeCandidacy;
import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.RestartRule;
import io.gridshed.replication.consensus.VoteFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The guards of node {@code n0}, around a server and a transport that grant every vote. */
class GuardTest {
    private static final long MINIMUM_TERM = 4;
    private static final long MINIMUM_INDEX = 9;
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);

    private ReplicaDirectory directory;
    private InboundGuard inbound;
    private OutboundGuard outbound;
    private final List<String> recipientIds = new CopyOnWriteArrayList<>();
    private AppendEntriesRequestProto forwardedAppend;
    private LifeCycle.State lifeCycleState = LifeCycle.State.RUNNING;
    private TermIndex lastEntry = TermIndex.valueOf(2, MINIMUM_INDEX);
    private final FakeCandidacy candidacy = new FakeCandidacy();
    private boolean isWritingTerm;
    private long nowNanos;
    private Duration replyDelay = Duration.ZERO;

    @BeforeEach
    void createGuards(@TempDir Path root) throws IOException {
        directory = new ReplicaDirectory(root, TestGroup.GROUP_NAME, "n0");
        Files.createDirectories(directory.getSegmentDirectory());
        var filter = new VoteFilter();
        filter.updateBounds(new RestartRule.Bounds(MINIMUM_TERM, new LogPosition(2, MINIMUM_INDEX)));
        var ticker = new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        };
        inbound = new InboundGuard(
                createFake(RaftServer.class),
                filter,
                new AppendSerializer(),
                directory,
                new SnapshotStore(directory.getGroupDirectory()),
                new AtomicReference<>(Timestamp.currentTime()),
                new PreVoteOrder(ELECTION_TIMEOUT, ticker));
        outbound = new OutboundGuard(
                createFake(RaftServerRpc.class),
                filter,
                new ElectionDeadline(ELECTION_TIMEOUT, ticker, candidacy),
                directory,
                ticker);
    }

    @ParameterizedTest(name = "isInbound={0}")
    @ValueSource(booleans = {true, false})
    void refusesVoteForShortLogOrForgottenTerm(boolean isInbound) throws IOException {
        RaftServerProtocol guard = isInbound ? inbound : outbound;

        assertThatIOException().isThrownBy(() -> guard.requestVote(createVote(MINIMUM_TERM + 1, MINIMUM_INDEX - 1)));
        assertThatIOException().isThrownBy(() -> guard.requestVote(createVote(MINIMUM_TERM, MINIMUM_INDEX)));

        assertThat(recipientIds).isEmpty();
        assertThat(guard.requestVote(createValidVote()).getServerReply().getSuccess())
                .isTrue();
    }

    @ParameterizedTest(name = "isInbound={0}")
    @ValueSource(booleans = {true, false})
    void countsNoVoteThatCannotBeSynced(boolean isInbound) throws IOException {
        RaftServerProtocol guard = isInbound ? inbound : outbound;
        Files.delete(directory.getSegmentDirectory());

        assertThatIOException()
                .isThrownBy(() -> guard.requestVote(createValidVote()))
                .isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void countsNoVoteAfterTheElectionTimeout() {
        replyDelay = ELECTION_TIMEOUT.plusNanos(1);

        assertThatIOException()
                .isThrownBy(() -> outbound.requestVote(createValidVote()))
                .withMessageContaining("arrived after timeout");
    }

    /** The first voter may have restarted, and forgotten its vote, while the second stored its own. */
    @Test
    void countsOnlyRepeatedVotesIfTheMajorityWasLate() throws Exception {
        candidacy.requiredVoteCount = 2;
        var firstVote = new FutureTask<>(() -> outbound.requestVote(createVoteFor("n1")));
        Thread requester = Thread.ofPlatform().start(firstVote);
        TestGroup.awaitCondition().until(() -> requester.getState() == Thread.State.TIMED_WAITING);
        nowNanos += 10 * ELECTION_TIMEOUT.toNanos();

        assertThat(outbound.requestVote(createVoteFor("n2")).getServerReply().getSuccess())
                .isTrue();

        assertThat(firstVote.get().getServerReply().getSuccess()).isTrue();
        assertThat(recipientIds).containsExactlyInAnyOrder("n1", "n2", "n1", "n2");
    }

    @Test
    void repeatsAGrantedVoteWithoutAWrite() throws IOException {
        inbound.requestVote(createValidVote());
        Files.delete(directory.getSegmentDirectory());

        assertThat(inbound.requestVote(createValidVote()).getServerReply().getSuccess())
                .isTrue();
        assertThat(recipientIds).hasSize(1);
    }

    @Test
    void refusesAHigherTermWhileACandidateWritesItsOwn() {
        isWritingTerm = true;

        assertThatIOException()
                .isThrownBy(() -> inbound.requestVote(createValidVote()))
                .withMessageContaining("still writing");
        assertThatIOException()
                .isThrownBy(() -> inbound.appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(createHeader("n0"))
                        .setLeaderTerm(MINIMUM_TERM + 1)
                        .build()))
                .withMessageContaining("still writing");
    }

    @Test
    void refusesRequestsForAnotherNode() {
        RaftRpcRequestProto header = createHeader("n7");

        assertThatIOException()
                .isThrownBy(() -> inbound.requestVote(
                        createValidVote().toBuilder().setServerRequest(header).build()))
                .withMessageContaining("n7");
        assertThatIOException()
                .isThrownBy(() -> inbound.appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(header)
                        .build()))
                .withMessageContaining("n7");
        assertThatIOException()
                .isThrownBy(() -> inbound.installSnapshot(InstallSnapshotRequestProto.newBuilder()
                        .setServerRequest(header)
                        .build()))
                .withMessageContaining("n7");
    }

    @Test
    void refusesSnapshotFromLeaderOfEarlierTerm() {
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader("n0"))
                .setLeaderTerm(MINIMUM_TERM - 1)
                .build();

        assertThatIOException()
                .isThrownBy(() -> inbound.installSnapshot(request))
                .withMessageContaining("is below minimumTerm");
    }

    /** With the flag, a voter that started on an empty directory would never vote. */
    @Test
    void clearsTheInitializingFlagForAVoter() throws IOException {
        inbound.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("n0"))
                .setLeaderTerm(MINIMUM_TERM)
                .setInitializing(true)
                .build());

        assertThat(forwardedAppend.getInitializing()).isFalse();
    }

    /** Until then its membership may be one in which it was the only voter, and it would elect itself. */
    @ParameterizedTest(name = "lastIndex={0}")
    @ValueSource(longs = {MINIMUM_INDEX - 1, MINIMUM_INDEX})
    void keepsTheInitializingFlagUntilTheLogReachesTheRestartBound(long lastIndex) throws IOException {
        lifeCycleState = LifeCycle.State.STARTING;
        lastEntry = TermIndex.valueOf(2, lastIndex);

        inbound.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("n0"))
                .setLeaderTerm(MINIMUM_TERM)
                .build());

        assertThat(forwardedAppend.getInitializing()).isEqualTo(lastIndex < MINIMUM_INDEX);
    }

    private <T> T createFake(Class<T> type) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (method.getReturnType() == RaftPeerId.class) {
                return RaftPeerId.valueOf("n0");
            }
            if (method.getReturnType() == RaftPeer.class) {
                return RaftPeer.newBuilder().setId("n0").build();
            }
            if (method.getReturnType() == LifeCycle.State.class) {
                return lifeCycleState;
            }
            if (method.getName().equals("isCandidate")) {
                return isWritingTerm;
            }
            if (method.getName().equals("getCurrentTerm")) {
                return MINIMUM_TERM;
            }
            if (method.getReturnType() == RaftStorageMetadata.class) {
                return RaftStorageMetadata.valueOf(MINIMUM_TERM - 1, null);
            }
            if (method.getReturnType() == TermIndex.class) {
                return lastEntry;
            }
            if (method.getReturnType().isInterface()) {
                return createFake(method.getReturnType());
            }
            if (arguments[0] instanceof AppendEntriesRequestProto append) {
                forwardedAppend = append;
                return CompletableFuture.completedFuture(null);
            }
            nowNanos += replyDelay.toNanos();
            recipientIds.add(((RequestVoteRequestProto) arguments[0])
                    .getServerRequest()
                    .getReplyId()
                    .toStringUtf8());
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
                    .build();
        });
    }

    private static RequestVoteRequestProto createVoteFor(String recipientId) {
        return createValidVote().toBuilder()
                .setServerRequest(createHeader(recipientId))
                .build();
    }

    private static RequestVoteRequestProto createValidVote() {
        return createVote(MINIMUM_TERM + 1, MINIMUM_INDEX);
    }

    private static RequestVoteRequestProto createVote(long term, long lastIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader("n0"))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(2, lastIndex).toProto())
                .build();
    }

    private static RaftRpcRequestProto createHeader(String recipientId) {
        return RaftRpcRequestProto.newBuilder()
                .setReplyId(RaftPeerId.valueOf(recipientId).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisTypes.toGroupId(TestGroup.GROUP_NAME)))
                .build();
    }
}
