package io.gridshed.replication.raft;

import io.gridshed.replication.consensus.VoteFilter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;

/** Checks each vote request, append and snapshot chunk from a peer before the Raft server sees it. */
final class InboundGuard extends ForwardingRaftServer {
    private final VoteFilter voteFilter;
    private final AppendSerializer serializer;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final Runnable leaderContactListener;

    InboundGuard(
            RaftServer server,
            VoteFilter voteFilter,
            AppendSerializer serializer,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            Runnable leaderContactListener) {
        super(server);
        this.voteFilter = voteFilter;
        this.serializer = serializer;
        this.directory = directory;
        this.snapshots = snapshots;
        this.leaderContactListener = leaderContactListener;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkAddressee(request.getServerRequest());
        voteFilter.checkVote(RatisTypes.toVoteRequest(request));
        RequestVoteReplyProto reply = server.requestVote(request);
        if (!request.getPreVote()) {
            directory.syncVote();
        }
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return IOUtils.getFromFuture(appendEntriesAsync(request), () -> "appendEntries");
    }

    @Override
    public CompletableFuture<AppendEntriesReplyProto> appendEntriesAsync(AppendEntriesRequestProto request)
            throws IOException {
        checkAddressee(request.getServerRequest());
        long minimumTerm = voteFilter.getMinimumLeaderTerm(directory.getFencedTerm());
        if (request.getLeaderTerm() < minimumTerm) {
            return CompletableFuture.completedFuture(createHigherTermReply(request, minimumTerm));
        }
        leaderContactListener.run();
        AppendEntriesRequestProto corrected = limitCommitIndex(correctInitializingFlag(request));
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
     * A replica that started empty neither votes nor stands for election until it gets an append without the
     * initializing flag, so the flag must follow the replica's own membership. A leader that has restarted its appender
     * sets it even for a full member. And it omits it for an emptied voter, which Ratis shuts down if it stands before it
     * has received the membership.
     */
    private AppendEntriesRequestProto correctInitializingFlag(AppendEntriesRequestProto request) throws IOException {
        RaftConfiguration configuration =
                getDivision(request.getServerRequest()).getRaftConf();
        boolean isInitializing =
                configuration.getPeer(server.getId(), RaftPeerRole.FOLLOWER, RaftPeerRole.LISTENER) == null;
        return isInitializing == request.getInitializing()
                ? request
                : request.toBuilder().setInitializing(isInitializing).build();
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        checkAddressee(request.getServerRequest());
        // Installation discards queued log writes without completing them, so it must not overlap an append.
        CompletableFuture<InstallSnapshotReplyProto> reply = serializer.submitWrite(() -> {
            checkLeaderTerm(request.getLeaderTerm());
            checkApplyThreadIsIdle(getDivision(request.getServerRequest()));
            InstallSnapshotReplyProto result = server.installSnapshot(request);
            snapshots.adoptReceivedSnapshot();
            return CompletableFuture.completedFuture(result);
        });
        return IOUtils.getFromFuture(reply, () -> "installSnapshot");
    }

    /**
     * Each chunk makes Ratis rewrite {@code raft-meta.conf}, as does applying the first entry of a term. Both use one
     * temporary file without a lock, and the second rename fails. The leader repeats a refused transfer.
     */
    private static void checkApplyThreadIsIdle(Division division) throws IOException {
        if (division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
            throw new IOException("The previous snapshot is still being restored");
        }
        long appliedIndex = division.getStateMachine().getLastAppliedTermIndex().getIndex();
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        if (appliedIndex < commitIndex) {
            throw new IOException("appliedIndex=" + appliedIndex + " is still below commitIndex=" + commitIndex);
        }
    }

    private Division getDivision(RaftRpcRequestProto request) throws IOException {
        return server.getDivision(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
    }

    /** Ratis omits this check, so a new node at a lost node's address would count as both in a quorum. */
    private void checkAddressee(RaftRpcRequestProto request) throws IOException {
        if (!request.getReplyId().equals(server.getId().toByteString())) {
            throw new IOException(
                    "The request is for node " + request.getReplyId().toStringUtf8() + ", not " + server.getId());
        }
    }
}
