package io.gridshed.agent.platform;

/**
 * Everything that one agent needs from its device. The agent calls it on the caller's thread, and it must not call back
 * into the agent.
 */
public interface DevicePlatform
        extends ApplianceControl, DurableStorage, ReadingBuffer, DatagramOutput, AgentListener {}
