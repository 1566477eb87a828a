package io.gridshed.replication.raft;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.VoteRequest;
import io.gridshed.replication.proto.ReplicaStatus;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/** Conversions between the types of Ratis and of Gridshed. */
final class RatisTypes {
    private RatisTypes() {}

    static RaftGroupId toGroupId(String groupName) {
        return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(groupName.getBytes(StandardCharsets.UTF_8)));
    }

    static RaftPeer toRaftPeer(LogPeer peer) {
        return RaftPeer.newBuilder()
                .setId(peer.nodeId())
                .setAddress(HostAndPort.fromParts(peer.host(), peer.port()).toString())
                .setStartupRole(peer.isVoter() ? RaftPeerRole.FOLLOWER : RaftPeerRole.LISTENER)
                .build();
    }

    static List<LogPeer> toLogPeers(Collection<RaftPeer> peers, boolean areVoters) {
        return peers.stream()
                .map(peer -> {
                    var address = HostAndPort.fromString(peer.getAddress());
                    return new LogPeer(peer.getId().toString(), address.getHost(), address.getPort(), areVoters);
                })
                .sorted(Comparator.comparing(LogPeer::nodeId))
                .toList();
    }

    static LogPosition toPosition(TermIndex entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    static VoteRequest toVoteRequest(RequestVoteRequestProto request) {
        // Ratis sends (0, 0) for an empty log, which sorts below every real entry, since terms start at 1.
        return new VoteRequest(
                request.getCandidateTerm(),
                toPosition(TermIndex.valueOf(request.getCandidateLastEntry())),
                request.getPreVote());
    }

    static TermIndex getLastEntry(ReplicaStatus status) {
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }

    static RaftRpcReplyProto.Builder createReplyHeader(RaftRpcRequestProto header) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId())
                .setCallId(header.getCallId());
    }

    /** Returns the last entry of the log or of the snapshot, whichever is later. */
    static TermIndex getLastEntry(RaftServer.Division division, SnapshotStore snapshots) {
        TermIndex logEnd = division.getRaftLog().getLastEntryTermIndex();
        return logEnd == null ? snapshots.getLastEntry() : Comparators.max(logEnd, snapshots.getLastEntry());
    }

    static StartLeaderElectionRequestProto createElectionRequest(
            String groupName, String leaderId, ReplicaStatus status, String candidateId) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(createRequestHeader(groupName, leaderId, candidateId))
                .setLeaderLastEntry(getLastEntry(status).toProto())
                .build();
    }

    static RaftRpcRequestProto.Builder createRequestHeader(String groupName, String senderId, String recipientId) {
        return RaftRpcRequestProto.newBuilder()
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(toGroupId(groupName)))
                .setRequestorId(RaftPeerId.valueOf(senderId).toByteString())
                .setReplyId(RaftPeerId.valueOf(recipientId).toByteString());
    }
}
