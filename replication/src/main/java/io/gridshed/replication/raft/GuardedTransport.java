package io.gridshed.replication.raft;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/** The gRPC transport of Ratis, with the vote filter and the append serializer between it and the Raft server. */
final class GuardedTransport implements ServerFactory {
    private final GrpcFactory grpcFactory;
    private final VoteFilter voteFilter;
    private final ElectionDeadline electionDeadline;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final AppendSerializer serializer = new AppendSerializer();
    private volatile Timestamp leaderContactTime = Timestamp.currentTime();
    private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();

    /** Gives {@link FollowerAppender} the concrete class that its superclass requires. */
    interface GuardedServerRpc extends RaftServerRpc {
        GrpcServicesImpl getUnguarded();
    }

    GuardedTransport(
            GrpcFactory grpcFactory,
            VoteFilter voteFilter,
            ElectionDeadline electionDeadline,
            ReplicaDirectory directory,
            SnapshotStore snapshots) {
        this.grpcFactory = grpcFactory;
        this.voteFilter = voteFilter;
        this.electionDeadline = electionDeadline;
        this.directory = directory;
        this.snapshots = snapshots;
    }

    @Override
    public RpcType getRpcType() {
        return grpcFactory.getRpcType();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
        var appender = new FollowerAppender(division, leaderState, follower, snapshots::recordTransferProgress);
        appenders.put(follower.getId(), appender);
        return appender;
    }

    /** Makes this replica refuse appends up to {@code term}, for good. Appends in progress end first. */
    CompletableFuture<?> fenceTerm(long term) {
        return serializer.submitWrite(() -> {
            directory.fenceTerm(term);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Returns when the last append request arrived, heartbeats included. */
    Timestamp getLeaderContactTime() {
        return leaderContactTime;
    }

    /** Returns one appender per follower while this replica leads. */
    List<FollowerAppender> getAppenders() {
        return appenders.values().stream().filter(LogAppender::isRunning).toList();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        RaftServer inbound = Reflection.newProxy(RaftServer.class, (_, method, arguments) -> switch (method.getName()) {
            case "requestVote" -> receiveVoteRequest(server, (RequestVoteRequestProto) arguments[0]);
            case "appendEntriesAsync" -> receiveEntries(server, (AppendEntriesRequestProto) arguments[0]);
            case "installSnapshot" -> receiveSnapshotChunk(server, (InstallSnapshotRequestProto) arguments[0]);
            default -> invokeMethod(server, method, arguments);
        });
        RaftServerRpc rpc = grpcFactory.newRaftServerRpc(inbound);
        return Reflection.newProxy(GuardedServerRpc.class, (_, method, arguments) -> switch (method.getName()) {
            case "requestVote" -> sendVoteRequest(rpc, (RequestVoteRequestProto) arguments[0]);
            case "getUnguarded" -> rpc;
            default -> invokeMethod(rpc, method, arguments);
        });
    }

    private RequestVoteReplyProto receiveVoteRequest(RaftServer server, RequestVoteRequestProto request)
            throws IOException {
        checkAddressee(server, request.getServerRequest());
        voteFilter.checkVote(request);
        RequestVoteReplyProto reply = server.requestVote(request);
        if (!request.getPreVote()) {
            directory.syncVote();
        }
        return reply;
    }

    private RequestVoteReplyProto sendVoteRequest(RaftServerRpc rpc, RequestVoteRequestProto request)
            throws IOException {
        voteFilter.checkVote(request);
        if (!request.getPreVote()) {
            directory.syncVote();
            electionDeadline.recordRequest(request.getCandidateTerm());
        }
        try {
            RequestVoteReplyProto reply = rpc.requestVote(request);
            if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
                electionDeadline.checkReply(request.getCandidateTerm());
            }
            return reply;
        } catch (StatusRuntimeException e) {
            // A channel to a peer that was down backs off for up to 120 s. A new channel connects at once.
            if (e.getStatus().getCode() == Status.Code.UNAVAILABLE) {
                rpc.handleException(
                        RaftPeerId.valueOf(request.getServerRequest().getReplyId()), e, true);
            }
            throw e;
        }
    }

    private CompletableFuture<AppendEntriesReplyProto> receiveEntries(
            RaftServer server, AppendEntriesRequestProto request) throws IOException {
        checkAddressee(server, request.getServerRequest());
        long minimumTerm = voteFilter.getMinimumLeaderTerm(directory.getFencedTerm());
        if (request.getLeaderTerm() < minimumTerm) {
            return CompletableFuture.completedFuture(createHigherTermReply(request, minimumTerm));
        }
        leaderContactTime = Timestamp.currentTime();
        AppendEntriesRequestProto corrected = limitCommitIndex(clearStaleInitializingFlag(server, request));
        return request.getEntriesCount() == 0
                ? server.appendEntriesAsync(corrected)
                : serializer.submitWrite(() -> {
                    // A fence may have been queued ahead of this request.
                    checkLeaderTerm(request.getLeaderTerm());
                    return server.appendEntriesAsync(corrected);
                });
    }

    private void checkLeaderTerm(long leaderTerm) throws IOException {
        long minimumTerm = voteFilter.getMinimumLeaderTerm(directory.getFencedTerm());
        if (leaderTerm < minimumTerm) {
            throw new IOException("leaderTerm=" + leaderTerm + " is below minimumTerm=" + minimumTerm);
        }
    }

    /**
     * Makes the leader step down. After a mere error, a leader that has a majority without this replica would keep its
     * term, and this replica would never catch up.
     */
    private static AppendEntriesReplyProto createHigherTermReply(AppendEntriesRequestProto request, long term) {
        RaftRpcRequestProto header = request.getServerRequest();
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(term)
                .setMatchIndex(-1)
                .setFollowerCommit(-1)
                .setIsHearbeat(request.getEntriesCount() == 0)
                .build();
    }

    /**
     * A request without a previous entry verifies only the entries that it carries. Ratis counts one more, so a mere
     * heartbeat commits a follower's entry 0 even if the leader has another, and the follower then refuses every append.
     */
    private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        long verifiedIndex = request.getEntriesCount() == 0
                ? -1
                : request.getEntriesList().getLast().getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), verifiedIndex))
                .build();
    }

    /**
     * A replica that started empty does not vote until it gets an append without the initializing flag. A leader that
     * has restarted its appender sets the flag for the rest of its term, even for a full member.
     */
    private static AppendEntriesRequestProto clearStaleInitializingFlag(
            RaftServer server, AppendEntriesRequestProto request) throws IOException {
        if (!request.getInitializing()) {
            return request;
        }
        var groupId = ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId());
        boolean isVoter = server.getDivision(groupId).getRaftConf().getPeer(server.getId()) != null;
        return isVoter ? request.toBuilder().setInitializing(false).build() : request;
    }

    private InstallSnapshotReplyProto receiveSnapshotChunk(RaftServer server, InstallSnapshotRequestProto request)
            throws IOException {
        checkAddressee(server, request.getServerRequest());
        var groupId = ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId());
        // Installation discards queued log writes without completing them, so it must not overlap an append.
        CompletableFuture<InstallSnapshotReplyProto> reply = serializer.submitWrite(() -> {
            checkLeaderTerm(request.getLeaderTerm());
            if (server.getDivision(groupId).getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
                throw new IOException("The previous snapshot is still being restored");
            }
            InstallSnapshotReplyProto result = server.installSnapshot(request);
            snapshots.adoptReceivedSnapshot();
            return CompletableFuture.completedFuture(result);
        });
        return IOUtils.getFromFuture(reply, () -> "installSnapshot");
    }

    /** Ratis omits this check, so a new node at a lost node's address would count as both in a quorum. */
    private static void checkAddressee(RaftServer server, RaftRpcRequestProto request) throws IOException {
        if (!request.getReplyId().equals(server.getId().toByteString())) {
            throw new IOException(
                    "The request is for node " + request.getReplyId().toStringUtf8() + ", not " + server.getId());
        }
    }

    private static @Nullable Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
