package io.gridshed.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of its group, which may be out of date.
 *
 * @param isReady whether the node has caught up since its start
 * @param isLeader the value last passed to {@link LeadershipListener}
 * @param leaderId the node that this one believes to be the leader, if any
 */
public record LogStatus(
        String nodeId,
        boolean isReady,
        boolean isLeader,
        @Nullable String leaderId,
        long term,
        long appliedIndex,
        List<LogPeer> members) {}
