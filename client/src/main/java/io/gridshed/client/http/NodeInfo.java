package io.gridshed.client.http;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of itself.
 *
 * @param isReady false while the node drains
 * @param startedAt identifies the node's process. A node of 0.3.0 does not report it.
 * @param logs by {@code center}, or by {@code control} and {@code readings}
 */
public record NodeInfo(
        String nodeId,
        String site,
        boolean isReady,
        boolean isDraining,
        @Nullable Instant startedAt,
        Map<String, Log> logs) {
    /** The node's replica of one log. {@code leaderId} is the node that it believes to be the leader. */
    public record Log(
            boolean isReady, boolean isLeader, @Nullable String leaderId, long term, long appliedIndex) {}
}
