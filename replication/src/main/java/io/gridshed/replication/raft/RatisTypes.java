package io.gridshed.replication.raft;

import com.google.common.net.HostAndPort;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.Member;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.replication.proto.ReplicaStatus;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;

/** Conversions between the types of Ratis, of the peer protocol and of the log interface. */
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

    static List<LogPeer> toLogPeers(MemberList list) {
        return list.getMembersList().stream()
                .map(member -> new LogPeer(member.getNodeId(), member.getHost(), member.getPort(), member.getIsVoter()))
                .toList();
    }

    static MemberList toMemberList(List<LogPeer> peers) {
        var list = MemberList.newBuilder();
        for (LogPeer peer : peers) {
            list.addMembers(Member.newBuilder()
                    .setNodeId(peer.nodeId())
                    .setHost(peer.host())
                    .setPort(peer.port())
                    .setIsVoter(peer.isVoter()));
        }
        return list.build();
    }

    static List<List<LogPeer>> getVoterSets(ReplicaStatus status) {
        return status.getVoterSetsList().stream().map(RatisTypes::toLogPeers).toList();
    }

    static TermIndex getLastEntry(ReplicaStatus status) {
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }
}
