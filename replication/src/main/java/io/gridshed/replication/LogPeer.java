package io.gridshed.replication;

/**
 * A member of a group.
 *
 * @param host the name that other members dial; the member's certificate must be valid for it
 * @param isVoter false for a member that only replicates the log
 */
public record LogPeer(String nodeId, String host, int port, boolean isVoter) {}
