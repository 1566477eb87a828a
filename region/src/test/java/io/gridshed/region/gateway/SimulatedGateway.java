package io.gridshed.region.gateway;

import io.gridshed.agent.AgentSettings;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.region.gateway.shard.GatewayCore;
import java.util.Map;

/** One gateway of a {@link SimulatedCell} with one enrolled device, for the tests of the transports' packages. */
public final class SimulatedGateway {
    private final SimulatedCell cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of());

    public GatewayCore getCore() {
        return cell.nodes.getFirst().core;
    }

    public byte[] getDeviceSecret() {
        return SimulatedCell.DEVICE_SECRET;
    }

    public DeviceCredentials getCredentials() {
        return cell.devices.getFirst().credentials;
    }

    public void advanceClock(long durationMillis) {
        cell.clock.advanceBy(durationMillis);
    }
}
