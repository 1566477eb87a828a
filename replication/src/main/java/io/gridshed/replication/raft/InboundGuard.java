package io.gridshed.replication.raft;

import static java.util.Objects.requireNonNull;

import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.VoteFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/** Checks each vote request, append and snapshot chunk from a peer before the Raft server sees it. */
final class InboundGuard extends ForwardingRaftServer {
    private final VoteFilter voteFilter;
    private final AppendSerializer serializer;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final AtomicReference<Timestamp> leaderContactTime;
    private final PreVoteOrder preVoteOrder;
    private final SoleVoterGuard soleVoterGuard;
    private final Object voteLock = new Object();

    /** Answers a candidate that repeats its request, without another write. */
    private @Nullable GrantedVote lastGrantedVote;

    private record GrantedVote(RequestVoteRequestProto request, RequestVoteReplyProto reply) {}

    InboundGuard(
            RaftServer server,
            VoteFilter voteFilter,
            AppendSerializer serializer,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            AtomicReference<Timestamp> leaderContactTime,
            PreVoteOrder preVoteOrder) {
        super(server);
        this.preVoteOrder = preVoteOrder;
        this.voteFilter = voteFilter;
        this.serializer = serializer;
        this.directory = directory;
        this.snapshots = snapshots;
        this.leaderContactTime = leaderContactTime;
        soleVoterGuard = new SoleVoterGuard(server, voteFilter, snapshots);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkAddressee(request.getServerRequest());
        if (request.getPreVote()) {
            return decideVote(request);
        }
        synchronized (voteLock) {
            GrantedVote granted = lastGrantedVote;
            if (granted != null && granted.request().equals(request)) {
                return granted.reply();
            }
            RequestVoteReplyProto reply = decideVote(request);
            directory.syncVote();
            if (reply.getServerReply().getSuccess()) {
                lastGrantedVote = new GrantedVote(request, reply);
            }
            return reply;
        }
    }

    private RequestVoteReplyProto decideVote(RequestVoteRequestProto request) throws IOException {
        voteFilter.checkVote(RatisTypes.toVoteRequest(request));
        if (!request.getPreVote()) {
            checkNoTermIsBeingWritten(request.getServerRequest(), request.getCandidateTerm());
        }
        Division division = getDivision(request.getServerRequest());
        if (isInitializing(division)) {
            return voteWhileInitializing(request);
        }
        Optional<RequestVoteReplyProto> ordered =
                request.getPreVote() ? decideOrderedPreVote(request, division) : Optional.empty();
        return ordered.isPresent() ? ordered.get() : server.requestVote(request);
    }

    private Optional<RequestVoteReplyProto> decideOrderedPreVote(RequestVoteRequestProto request, Division division) {
        RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        TermIndex lastEntry = RatisTypes.getLastEntry(division, snapshots);
        long term = division.getInfo().getCurrentTerm();
        if (division.getInfo().isLeader()
                || request.getCandidateTerm() != term
                || lastEntry.getTerm() <= 0
                || division.getRaftConf().getPeer(candidateId, RaftPeerRole.FOLLOWER) == null) {
            return Optional.empty();
        }
        return preVoteOrder
                .decidePreVote(
                        new PreVoteOrder.Voter(server.getId().toString(), RatisTypes.toPosition(lastEntry)),
                        new PreVoteOrder.Voter(
                                candidateId.toString(),
                                RatisTypes.toVoteRequest(request).candidateLastEntry()),
                        Duration.ofMillis(
                                requireNonNull(leaderContactTime.get()).elapsedTimeMs()))
                .map(isGranted -> RequestVoteReplyProto.newBuilder()
                        .setServerReply(RatisTypes.createReplyHeader(request.getServerRequest())
                                .setSuccess(isGranted))
                        .setTerm(term)
                        .setLastEntry(lastEntry.toProto())
                        .build());
    }

    private static boolean isInitializing(Division division) {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
    }

    private RequestVoteReplyProto voteWhileInitializing(RequestVoteRequestProto request) throws IOException {
        Division division = getDivision(request.getServerRequest());
        if (request.getPreVote()
                && requireNonNull(leaderContactTime.get()).elapsedTimeMs()
                        < division.properties().minRpcTimeoutMs()) {
            throw new IOException("The replica is catching up from a running leader");
        }
        CompletableFuture<RequestVoteReplyProto> reply = serializer.submitWrite(() -> {
            synchronized (division) {
                if (!isInitializing(division)) {
                    throw new IOException("A leader has initialized the replica during the vote request");
                }
                return CompletableFuture.completedFuture(
                        InitializingVoter.decideVote(request, division, getLastEntry(division), voteFilter));
            }
        });
        return IOUtils.getFromFuture(reply, () -> "requestVote");
    }

    private LogPosition getLastEntry(Division division) {
        return RatisTypes.toPosition(RatisTypes.getLastEntry(division, snapshots));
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
        checkNoTermIsBeingWritten(request.getServerRequest(), request.getLeaderTerm());
        leaderContactTime.set(Timestamp.currentTime());
        AppendEntriesRequestProto corrected = limitCommitIndex(correctInitializingFlag(request));
        return request.getEntriesCount() == 0
                ? server.appendEntriesAsync(corrected)
                : serializer.submitWrite(() -> {
                    // A fence may have been queued ahead of this request.
                    checkLeaderTerm(request.getLeaderTerm());
                    return getFollowerLog(request.getServerRequest()).appendEntries(corrected);
                });
    }

    /**
     * A candidate writes its new term without the server's lock. A request with a higher term would write through the
     * same temporary file, and one of the two renames would fail. The sender repeats its request or its election.
     */
    private void checkNoTermIsBeingWritten(RaftRpcRequestProto header, long senderTerm) throws IOException {
        Division division = getDivision(header);
        if (division.getInfo().isCandidate()) {
            long term = division.getInfo().getCurrentTerm();
            if (senderTerm > term
                    && division.getRaftStorage().getMetadataFile().getMetadata().getTerm() < term) {
                throw new IOException("The replica is still writing term=" + term);
            }
        }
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
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RatisTypes.createReplyHeader(request.getServerRequest()))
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
     * A replica that started empty does not stand for election until it gets an append without the
     * initializing flag, so the flag must follow the replica's own membership. A leader that has restarted its appender
     * sets it even for a full member. And it omits it for an emptied voter, which Ratis shuts down if it stands before it
     * has received the membership, and which would elect itself if an outdated membership names no other voter.
     * A non-voter keeps the flag: if its stored membership lacked it, Ratis has started it as a follower, which would stand.
     */
    private AppendEntriesRequestProto correctInitializingFlag(AppendEntriesRequestProto request) throws IOException {
        Division division = getDivision(request.getServerRequest());
        boolean isInitializing = division.getRaftConf().getPeer(server.getId(), RaftPeerRole.FOLLOWER) == null
                || (isInitializing(division) && !voteFilter.hasReachedBound(getLastEntry(division)));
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
            checkNoTermIsBeingWritten(request.getServerRequest(), request.getLeaderTerm());
            leaderContactTime.set(Timestamp.currentTime());
            return CompletableFuture.completedFuture(
                    getFollowerLog(request.getServerRequest()).installSnapshot(request));
        });
        return IOUtils.getFromFuture(reply, () -> "installSnapshot");
    }

    private FollowerLog getFollowerLog(RaftRpcRequestProto request) throws IOException {
        return new FollowerLog(server, getDivision(request), snapshots, soleVoterGuard);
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
