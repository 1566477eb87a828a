package io.gridshed.server.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodePort;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds connector processes on one host to a configuration, with consecutive ports. */
public final class ConnectorLayout {
    private record PortRange(String host, int firstPort, int endPort) {}

    private final String publicHost;
    private ClusterConfig config;
    private int nextPort;

    /** @param basePort null for the port after the highest that {@code config} has on any host */
    public ConnectorLayout(ClusterConfig config, String publicHost, @Nullable Integer basePort) {
        this.config = config;
        this.publicHost = publicHost;
        nextPort = basePort != null
                ? basePort
                : streamPortRanges(config).mapToInt(PortRange::endPort).max().orElseThrow();
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Adds {@code connector}, or replaces the one with its name. */
    public void putConnector(ConnectorConfig connector) {
        Map<String, ConnectorConfig> connectors =
                new LinkedHashMap<>(Maps.uniqueIndex(config.connectors(), ConnectorConfig::name));
        connectors.put(connector.name(), connector);
        config = config.withConnectors(List.copyOf(connectors.values()));
    }

    /** @param wasIdUsed whether a removed process had the identifier, whose certificate would become valid again */
    public void addProcesses(String connectorName, String region, int processCount, Predicate<String> wasIdUsed) {
        ConnectorConfig connector = requireNonNull(
                Maps.uniqueIndex(config.connectors(), ConnectorConfig::name).get(connectorName));
        List<ConnectorProcessConfig> processes = new ArrayList<>(connector.processes());
        List<String> ids = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> connectorName + "-" + region + "-" + number)
                .filter(id -> connector.findProcess(id).isEmpty() && !wasIdUsed.test(id))
                .limit(processCount)
                .toList();
        String bindHost = ClusterLayout.selectBindHost(publicHost);
        for (String id : ids) {
            processes.add(new ConnectorProcessConfig(
                    id, region, bindHost, publicHost, allocatePorts(ConnectorProcessConfig.PORT_COUNT)));
        }
        putConnector(new ConnectorConfig(connectorName, connector.kind(), connector.settings(), processes));
    }

    /** Returns the first of the next {@code portCount} ports. */
    public int allocatePorts(int portCount) {
        int port = nextPort;
        checkArgument(
                streamPortRanges(config)
                        .noneMatch(range -> range.host().equals(publicHost)
                                && port < range.endPort()
                                && port + portCount > range.firstPort()),
                "base_port=%s overlaps the ports of another process on host=%s",
                port,
                publicHost);
        nextPort += portCount;
        return port;
    }

    private static Stream<PortRange> streamPortRanges(ClusterConfig config) {
        return Stream.concat(
                config.nodes().stream()
                        .map(node ->
                                new PortRange(node.publicHost(), node.basePort(), node.basePort() + NodePort.COUNT)),
                config.connectors().stream()
                        .flatMap(connector -> connector.processes().stream())
                        .map(process -> new PortRange(
                                process.publicHost(),
                                process.basePort(),
                                process.basePort() + ConnectorProcessConfig.PORT_COUNT)));
    }
}
