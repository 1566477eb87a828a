package io.gridshed.agent.released;

import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.protocol.credential.DeviceCredentials;
import java.util.random.RandomGenerator;

/** Boots agents of release 0.3.0, with its default settings, that share one thread. */
public final class ReleasedFirmware {
    private final AgentRuntime runtime;

    public ReleasedFirmware(int readingIntervalSeconds, RandomGenerator random) {
        runtime = new AgentRuntime(AgentSettings.DEFAULTS.withReadingIntervalSeconds(readingIntervalSeconds), random);
    }

    /** @param connectionId appears in every datagram from a node */
    public Agent bootAgent(DeviceCredentials credentials, int connectionId, DevicePlatform platform, long nowMillis) {
        return new DeviceAgent(runtime, credentials, connectionId, platform, nowMillis);
    }
}
