package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.gridshed.protocol.message.NodeAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One server process.
 *
 * @param site {@link ClusterConfig#CENTER} or the name of a region
 * @param zone the data center, or null for a node that shares no failure domain with another
 * @param host the name or address that other nodes dial
 * @param bindHost the local address on which the node listens
 * @param publicHost the name or address that devices and operators dial
 */
public record NodeConfig(
        String id,
        String site,
        @Nullable String zone,
        Role role,
        String host,
        String bindHost,
        String publicHost,
        int basePort) {
    /** RFC 1123 section 2.1, which both {@link URI} and the server name of TLS require. */
    private static final Pattern TLS_HOST_NAME =
            Pattern.compile("((?!-)[\\p{Alnum}-]{1,63}(?<!-)\\.)*(?!-|(?<=\\.)\\d)[\\p{Alnum}-]{1,63}(?<!-)");

    public enum Role {
        VOTER,
        /** Follows the logs and serves devices, but neither votes nor leads. */
        NON_VOTER
    }

    public NodeConfig {
        ClusterConfig.checkName("id", id);
        ClusterConfig.checkName("site", site);
        if (zone != null) {
            ClusterConfig.checkName("zone", zone);
        }
        checkArgument(role != null, "node %s: role is required (voter or non_voter)", id);
        checkArgument(
                host != null && bindHost != null && publicHost != null,
                "node %s: host, bind_host and public_host are required",
                id);
        host = parseHost(id, "host", host);
        checkArgument(
                InetAddresses.isInetAddress(host) || TLS_HOST_NAME.matcher(host).matches(),
                "node %s: host='%s' is not valid in TLS. Use an IP address, or a name of letters, digits and hyphens with no trailing dot",
                id,
                host);
        bindHost = parseHost(id, "bind_host", bindHost);
        publicHost = parseHost(id, "public_host", publicHost);
        checkArgument(
                basePort >= 1 && basePort + NodePort.COUNT <= 65_536,
                "node %s: base_port=%s must leave %s ports below 65536",
                id,
                basePort,
                NodePort.COUNT);
    }

    /** Creates a node without a zone. */
    public NodeConfig(
            String id, String site, Role role, String host, String bindHost, String publicHost, int basePort) {
        this(id, site, null, role, host, bindHost, publicHost, basePort);
    }

    public NodeConfig withZone(@Nullable String newZone) {
        return new NodeConfig(id, site, newZone, role, host, bindHost, publicHost, basePort);
    }

    /** Returns whether the loss of one zone loses both nodes. */
    public boolean sharesZoneWith(NodeConfig other) {
        return zone != null && zone.equals(other.zone) && site.equals(other.site);
    }

    @JsonIgnore
    public boolean isVoter() {
        return role == Role.VOTER;
    }

    @JsonIgnore
    public boolean isCenter() {
        return site.equals(ClusterConfig.CENTER);
    }

    public int getPort(NodePort port) {
        return basePort + port.ordinal();
    }

    public InetSocketAddress getBindAddress(NodePort port) {
        return new InetSocketAddress(bindHost, getPort(port));
    }

    /** Returns where devices reach the node. */
    public NodeAddress toNodeAddress() {
        return new NodeAddress(
                publicHost, getPort(NodePort.DEVICE_UDP), getPort(NodePort.BACKLOG_UDP), getPort(NodePort.MQTT));
    }

    /** Returns the base address of the node's operator API. */
    @JsonIgnore
    public URI getOperatorUri() {
        return URI.create("https://" + HostAndPort.fromParts(publicHost, getPort(NodePort.HTTPS)));
    }

    /** Returns {@code value} without the brackets of an IPv6 address. */
    static String parseHost(String nodeId, String key, String value) {
        if (value.startsWith("[") && InetAddresses.isUriInetAddress(value)) {
            return value.substring(1, value.length() - 1);
        }
        checkArgument(
                value.matches("[\\w.-]+") || InetAddresses.isInetAddress(value),
                "node %s: %s='%s' must be a host name or an IP address, without a port",
                nodeId,
                key,
                value);
        return value;
    }
}
