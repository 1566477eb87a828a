package io.gridshed.agent.platform;

/** Storage that survives a power loss. */
public interface DurableStorage {
    /** Returns the last stored state, or {@link DurableState#FACTORY_NEW}. */
    DurableState loadState();

    /** Replaces the state atomically, and returns once it is durable. If it throws, the agent has not acted. */
    void storeState(DurableState state);
}
