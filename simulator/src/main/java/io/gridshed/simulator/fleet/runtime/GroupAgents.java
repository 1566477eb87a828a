package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentTable;
import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.released.ReleasedFirmware;
import io.gridshed.simulator.fleet.population.FleetCredentials;
import java.util.SplittableRandom;

/** Boots the agents of one group. Those of this release that use UDP are kept in {@link #table}. */
final class GroupAgents {
    /** Session nonces must differ between runs against one cluster, so this stream is not seeded. */
    private final SplittableRandom random = new SplittableRandom();

    final AgentRuntime runtime;
    final AgentTable table;
    final FleetCredentials credentials;

    private final ReleasedFirmware releasedFirmware;

    GroupAgents(FleetBlueprint blueprint, int deviceCount) {
        runtime = new AgentRuntime(blueprint.createAgentSettings(), random);
        table = new AgentTable(deviceCount);
        credentials = blueprint.credentials();
        releasedFirmware = new ReleasedFirmware(runtime.getSettings().readingIntervalSeconds(), random);
    }

    DeviceAgent bootAgent(SimulatedDevice device) {
        return new DeviceAgent(runtime, device.getCredentials(), device.slot, device, device.getDeviceMillis());
    }

    Agent bootReleasedAgent(SimulatedDevice device) {
        return releasedFirmware.bootAgent(device.getCredentials(), device.slot, device, device.getDeviceMillis());
    }
}
