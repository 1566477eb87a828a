package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Detects a leader that accepts no connection. Its own connections keep it in office, but no follower can forward a
 * proposal to it. Followers call the leader, and the leader asks them for the outcome. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome is recorded in a field.
public final class ReachabilityProbe {
    public static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final String nodeId;
    private final ReplicaView replica;
    private final PeerCaller peers;

    /** The voters whose last call to this node, as their leader, has failed. */
    private final Set<String> reportingVoterIds = ConcurrentHashMap.newKeySet();

    private volatile String unreachableLeaderId = "";

    public ReachabilityProbe(String nodeId, ReplicaView replica, PeerCaller peers) {
        this.nodeId = nodeId;
        this.replica = replica;
        this.peers = peers;
    }

    /** Starts one round of calls, and does not wait for them. */
    public void startProbe() {
        Optional<LogPeer> leader = replica.findLeader();
        if (leader.isPresent() && leader.get().nodeId().equals(nodeId)) {
            replica.getVoterSets().stream()
                    .flatMap(List::stream)
                    .filter(voter -> !voter.nodeId().equals(nodeId))
                    .forEach(this::queryVoter);
        } else {
            reportingVoterIds.clear();
            leader.ifPresent(this::callLeader);
        }
    }

    /** Returns the leader that this node's last call did not reach, or an empty string. */
    public String getUnreachableLeaderId() {
        return unreachableLeaderId;
    }

    /** Returns false if the voters that cannot reach this leader could elect another without it. */
    public boolean isReachable() {
        return reportingVoterIds.isEmpty() || !Members.isMajority(replica.getVoterSets(), reportingVoterIds);
    }

    private void callLeader(LogPeer leader) {
        peers.getStatus(leader)
                .orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, error) -> unreachableLeaderId = error == null ? "" : leader.nodeId());
    }

    private void queryVoter(LogPeer voter) {
        peers.getStatus(voter)
                .orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((status, error) -> {
                    if (error == null && status.getUnreachableLeaderId().equals(nodeId)) {
                        reportingVoterIds.add(voter.nodeId());
                    } else {
                        reportingVoterIds.remove(voter.nodeId());
                    }
                });
    }
}
