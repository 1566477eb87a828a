package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/** What this node's replica knows of its group. */
public interface ReplicaView {
    /** Returns the member that this replica believes to be the leader. */
    Optional<LogPeer> findLeader();

    List<LogPeer> getMembers();

    /** Returns the sets of which a quorum needs a majority each: two during a membership change, else one. */
    List<List<LogPeer>> getVoterSets();

    ReplicaStatus getStatus();
}
