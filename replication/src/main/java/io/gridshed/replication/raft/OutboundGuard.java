package io.gridshed.replication.raft;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.gridshed.replication.consensus.ElectionDeadline;
import io.gridshed.replication.consensus.VoteFilter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/** Checks this replica's own vote requests, each of which includes its vote for itself, and the replies to them. */
final class OutboundGuard implements RaftServerRpc {
    private final RaftServerRpc rpc;
    private final VoteFilter voteFilter;
    private final ElectionDeadline electionDeadline;
    private final ReplicaDirectory directory;
    private final Ticker ticker;
    private final Map<RaftPeerId, VoteChannel> channels = new ConcurrentHashMap<>();

    OutboundGuard(
            RaftServerRpc rpc,
            VoteFilter voteFilter,
            ElectionDeadline electionDeadline,
            ReplicaDirectory directory,
            Ticker ticker) {
        this.ticker = ticker;
        this.rpc = rpc;
        this.voteFilter = voteFilter;
        this.electionDeadline = electionDeadline;
        this.directory = directory;
    }

    /** Gives {@link FollowerAppender} the concrete class that its superclass requires. */
    GrpcServicesImpl getUnguarded() {
        return (GrpcServicesImpl) rpc;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        voteFilter.checkVote(RatisTypes.toVoteRequest(request));
        if (request.getPreVote()) {
            return sendRequest(request);
        }
        long term = request.getCandidateTerm();
        directory.syncVote();
        electionDeadline.recordRequest(term);
        RequestVoteReplyProto reply = sendUntilAnswered(request);
        if (reply.getServerReply().getSuccess()) {
            if (electionDeadline.awaitMajority(
                    term, request.getServerRequest().getReplyId().toStringUtf8())) {
                reply = sendRequest(request);
            }
            electionDeadline.checkReply(term);
        }
        return reply;
    }

    /** A voter with a slow disk can need longer than the deadline of one call. Ratis interrupts the wait. */
    private RequestVoteReplyProto sendUntilAnswered(RequestVoteRequestProto request) throws IOException {
        while (true) {
            try {
                return sendRequest(request);
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() != Status.Code.DEADLINE_EXCEEDED) {
                    throw e;
                }
                electionDeadline.checkCandidacy(request.getCandidateTerm());
            }
        }
    }

    private RequestVoteReplyProto sendRequest(RequestVoteRequestProto request) throws IOException {
        var peerId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
        VoteChannel channel = channels.computeIfAbsent(peerId, _ -> new VoteChannel(ticker));
        var sinceRequest = Stopwatch.createStarted(ticker);
        try {
            RequestVoteReplyProto reply = rpc.requestVote(request);
            channel.recordReply();
            return reply;
        } catch (StatusRuntimeException e) {
            if (channel.recordFailure(e.getStatus().getCode(), sinceRequest.elapsed())) {
                rpc.handleException(peerId, e, true);
            }
            throw e;
        }
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return rpc.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return rpc.installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return rpc.startLeaderElection(request);
    }

    @Override
    public RaftServerAsynchronousProtocol async() {
        return rpc.async();
    }

    @Override
    public void start() throws IOException {
        rpc.start();
    }

    @Override
    public void close() throws IOException {
        rpc.close();
    }

    @Override
    public RpcType getRpcType() {
        return rpc.getRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return rpc.getInetSocketAddress();
    }

    @Override
    public InetSocketAddress getClientServerAddress() {
        return rpc.getClientServerAddress();
    }

    @Override
    public InetSocketAddress getAdminServerAddress() {
        return rpc.getAdminServerAddress();
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        rpc.addRaftPeers(peers);
    }

    @Override
    public void handleException(RaftPeerId peerId, Exception error, boolean reconnect) {
        rpc.handleException(peerId, error, reconnect);
    }

    @Override
    public void notifyNotLeader(RaftGroupId groupId) {
        rpc.notifyNotLeader(groupId);
    }
}
