package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Learns from the known voters which nodes have become voters in entries that this replica lacks. Such a node may lead, and the
 * replica can then get those entries only from it. Thread-safe.
 */
public final class VoterDiscovery {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final String localNodeId;
    private final ReplicaView replica;
    private final PeerCaller peers;
    private final AtomicBoolean hasUnknownCaller = new AtomicBoolean();
    private volatile ReplicaStatus newestReply = ReplicaStatus.getDefaultInstance();

    public VoterDiscovery(String localNodeId, ReplicaView replica, PeerCaller peers) {
        this.localNodeId = localNodeId;
        this.replica = replica;
        this.peers = peers;
    }

    /** Returns whether a known voter with a newer log has named {@code nodeId} as a voter. If not, the next query asks again. */
    public boolean isNewVoter(String nodeId) {
        ReplicaStatus reply = newestReply;
        boolean isNamed = streamVoters(reply).anyMatch(voter -> voter.nodeId().equals(nodeId))
                && LogPosition.getLastEntry(reply).compareTo(LogPosition.getLastEntry(replica.getStatus())) > 0;
        if (!isNamed) {
            hasUnknownCaller.set(true);
        }
        return isNamed;
    }

    /** Call this regularly. It blocks for up to a second, and only after an unknown caller. */
    public void queryVoters() {
        if (hasUnknownCaller.getAndSet(false)) {
            List<LogPeer> voters = replica.getMembers().stream()
                    .filter(peer -> peer.isVoter() && !peer.nodeId().equals(localNodeId))
                    .toList();
            peers.collectStatuses(voters, STATUS_TIMEOUT).values().stream()
                    .max(Comparator.comparing(LogPosition::getLastEntry))
                    .ifPresent(reply -> newestReply = reply);
        }
    }

    private static Stream<LogPeer> streamVoters(ReplicaStatus status) {
        return Members.getVoterSets(status).stream().flatMap(List::stream);
    }
}
