package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.net.HostAndPort;
import io.gridshed.protocol.message.NodeAddress;

/**
 * One process of a connector.
 *
 * @param publicHost the name or address that equipment dials
 * @param basePort the adapter's port. The next one serves health and metrics.
 */
public record ConnectorProcessConfig(String id, String region, String bindHost, String publicHost, int basePort) {
    public static final int PORT_COUNT = 2;

    public ConnectorProcessConfig {
        ClusterConfig.checkName("id", id);
        RegionConfig.checkRegionName("region", region);
        checkArgument(bindHost != null && publicHost != null, "process %s: bind_host and public_host are required", id);
        bindHost = NodeConfig.parseHost(id, "bind_host", bindHost);
        publicHost = NodeConfig.parseHost(id, "public_host", publicHost);
        checkArgument(
                basePort >= 1 && basePort + PORT_COUNT <= 65_536,
                "process %s: base_port=%s must leave %s ports below 65536",
                id,
                basePort,
                PORT_COUNT);
    }

    @JsonIgnore
    public int getStatusPort() {
        return basePort + 1;
    }

    /** Returns the process as an entry of a device's node list, in which only the MQTT port is served. */
    public NodeAddress toNodeAddress() {
        return new NodeAddress(publicHost, basePort, basePort, basePort);
    }

    /** Returns where equipment dials the process. */
    public String formatAddress() {
        return HostAndPort.fromParts(publicHost, basePort).toString();
    }
}
