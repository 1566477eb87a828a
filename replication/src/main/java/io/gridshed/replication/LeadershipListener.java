package io.gridshed.replication;

/**
 * Tells a node when to run leader-only work, such as scheduling rounds.
 *
 * <p>Leadership is a hint and never a fence: two nodes can both believe that they lead. Safety must come from checks
 * in {@link StateMachine#applyEntry} and from {@link ReplicatedLog#readBarrier}.
 */
@FunctionalInterface
public interface LeadershipListener {
    /**
     * Called with alternating values, never concurrently, and must not block. {@code isLeader} becomes true only after
     * the node has applied every entry of earlier terms.
     */
    void onLeadershipChange(boolean isLeader);
}
