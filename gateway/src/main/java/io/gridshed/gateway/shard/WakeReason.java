package io.gridshed.gateway.shard;

/** Why the shards may have work that must not wait for their next poll. */
public enum WakeReason {
    COMMANDS_CHANGED,
    BARRIER_COMPLETED
}
