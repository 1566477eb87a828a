package io.gridshed.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of its group, which may be out of date.
 *
 * @param isReady whether the node has caught up since its start
 * @param isLeader the value last passed to {@link LeadershipListener}
 * @param leaderId the node that this one believes to be the leader, if it has heard from one recently
 * @param isStalled whether this node makes no progress in writing or applying entries
 */
public record LogStatus(
        String nodeId,
        boolean isReady,
        boolean isLeader,
        @Nullable String leaderId,
        long term,
        long appliedIndex,
        List<LogPeer> members,
        boolean isStalled) {

    /** Creates the status of a log that cannot stall. */
    public LogStatus(
            String nodeId,
            boolean isReady,
            boolean isLeader,
            @Nullable String leaderId,
            long term,
            long appliedIndex,
            List<LogPeer> members) {
        this(nodeId, isReady, isLeader, leaderId, term, appliedIndex, members, false);
    }

    /** Returns whether the node has caught up, knows a leader and makes progress. */
    public boolean canServe() {
        return isReady && leaderId != null && !isStalled;
    }
}
