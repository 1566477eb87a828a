package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.Member;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.replication.proto.ReplicaStatus;
import java.util.Collection;
import java.util.List;

/** Conversions between the members of the peer protocol and of the log interface. */
public final class Members {
    private Members() {}

    public static List<LogPeer> toLogPeers(MemberList list) {
        return list.getMembersList().stream()
                .map(member -> new LogPeer(member.getNodeId(), member.getHost(), member.getPort(), member.getIsVoter()))
                .toList();
    }

    public static MemberList toMemberList(List<LogPeer> peers) {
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

    public static List<List<LogPeer>> getVoterSets(ReplicaStatus status) {
        return status.getVoterSetsList().stream().map(Members::toLogPeers).toList();
    }

    /** Returns whether {@code nodeIds} has a majority of each of {@code voterSets}. */
    public static boolean isMajority(List<List<LogPeer>> voterSets, Collection<String> nodeIds) {
        return voterSets.stream()
                .allMatch(voters -> voters.stream()
                                .map(LogPeer::nodeId)
                                .filter(nodeIds::contains)
                                .count()
                        > voters.size() / 2);
    }
}
