package io.gridshed.client.http;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's view of itself. {@code logs} is keyed by {@code center}, or by {@code control} and {@code readings}. */
public record NodeInfo(String nodeId, String site, boolean isReady, Map<String, Log> logs) {
    /** The node's replica of one log. {@code leaderId} is the node that it believes to be the leader. */
    public record Log(
            boolean isReady, boolean isLeader, @Nullable String leaderId, long term, long appliedIndex) {}
}
