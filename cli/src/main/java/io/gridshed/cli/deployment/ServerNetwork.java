package io.gridshed.cli.deployment;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Carries all traffic between the nodes of a local cluster, with delay and partitions, and without root.
 *
 * <p>Each node gets its own hosts file, in which every other node's name resolves to a loopback address reserved for
 * the dialing node. A proxy there knows the source from the address and the destination from the port. This needs the
 * whole of 127.0.0.0/8 on the loopback interface, as on Linux.
 */
public final class ServerNetwork implements FaultyNetwork {
    private static final String HOST_SUFFIX = ".gridshed.test";

    private final Path hostsDirectory;
    /** Links by source and destination node. */
    private final Table<String, String, ServerLink> links = HashBasedTable.create();

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Map<ProxiedConnection, Set<String>> nodeIdsByConnection = new ConcurrentHashMap<>();

    private ServerNetwork(Path hostsDirectory) {
        this.hostsDirectory = hostsDirectory;
    }

    /** Returns {@code config} with a host name per node, as {@link #startNetwork} requires. */
    public static ClusterConfig assignHostNames(ClusterConfig config) {
        return config.withNodes(config.nodes().stream()
                .map(node -> new NodeConfig(
                        node.id(),
                        node.site(),
                        node.zone(),
                        node.role(),
                        node.id() + HOST_SUFFIX,
                        node.bindHost(),
                        node.publicHost(),
                        node.basePort()))
                .toList());
    }

    /** Starts the proxies. {@code roundTripByNodes} gives the round-trip time between two nodes. */
    public static ServerNetwork startNetwork(
            ClusterConfig config, Path hostsDirectory, BiFunction<NodeConfig, NodeConfig, Duration> roundTripByNodes)
            throws IOException {
        var network = new ServerNetwork(Files.createDirectories(hostsDirectory));
        for (NodeConfig source : config.nodes()) {
            for (NodeConfig destination : config.nodes()) {
                Duration roundTrip = roundTripByNodes.apply(source, destination);
                network.links.put(source.id(), destination.id(), new ServerLink(roundTrip.toNanos() / 2));
            }
        }
        for (int index = 0; index < config.nodes().size(); index++) {
            InetAddress proxyAddress = InetAddress.getByAddress(new byte[] {127, 1, (byte) index, 1});
            network.startProxies(config, config.nodes().get(index), proxyAddress);
        }
        List<ConnectorProcessConfig> processes = ConnectorConfig.listRunnableProcesses(config.connectors());
        for (int index = 0; index < processes.size(); index++) {
            ConnectorProcessConfig process = processes.get(index);
            // A connector's process has the delays of a node of its region that shares no zone.
            var source = new NodeConfig(
                    process.id(),
                    process.region(),
                    NodeConfig.Role.NON_VOTER,
                    process.id() + HOST_SUFFIX,
                    process.bindHost(),
                    process.publicHost(),
                    process.basePort());
            for (NodeConfig node : config.nodes()) {
                long delayNanos = roundTripByNodes.apply(source, node).toNanos() / 2;
                network.links.put(source.id(), node.id(), new ServerLink(delayNanos));
                network.links.put(node.id(), source.id(), new ServerLink(delayNanos));
            }
            network.startProxies(config, source, InetAddress.getByAddress(new byte[] {127, 2, (byte) index, 1}));
        }
        return network;
    }

    /** Returns the JVM option that routes a node's connections through this network. */
    public String getJavaOption(String nodeId) {
        return "-Djdk.net.hosts.file=" + hostsDirectory.resolve(nodeId);
    }

    @Override
    public void setPartitioned(List<String> sourceIds, List<String> destinationIds, boolean isPartitioned) {
        for (String sourceId : sourceIds) {
            destinationIds.forEach(id -> getLink(sourceId, id).setBlocked(ServerLink.Blocker.PARTITION, isPartitioned));
        }
    }

    @Override
    public void healLinks() {
        links.values().forEach(link -> link.setBlocked(ServerLink.Blocker.PARTITION, false));
    }

    /** Silences a node: its peers get neither data nor a reset. */
    @Override
    public boolean silenceNode(String nodeId) {
        setPowerCut(nodeId, true);
        return true;
    }

    /** Resets the connections of the node's previous process, and lets new ones through. */
    @Override
    public List<String> connectNode(String nodeId) {
        nodeIdsByConnection.forEach((connection, nodeIds) -> {
            if (nodeIds.contains(nodeId)) {
                connection.close();
            }
        });
        setPowerCut(nodeId, false);
        return List.of(getJavaOption(nodeId));
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        nodeIdsByConnection.keySet().forEach(ProxiedConnection::close);
    }

    private void setPowerCut(String nodeId, boolean isCut) {
        links.row(nodeId).values().forEach(link -> link.setBlocked(ServerLink.Blocker.SOURCE_POWER, isCut));
        links.column(nodeId).values().forEach(link -> link.setBlocked(ServerLink.Blocker.DESTINATION_POWER, isCut));
    }

    private ServerLink getLink(String sourceId, String destinationId) {
        return Objects.requireNonNull(links.get(sourceId, destinationId));
    }

    private void startProxies(ClusterConfig config, NodeConfig source, InetAddress proxyAddress) throws IOException {
        List<String> hostsLines = new ArrayList<>();
        hostsLines.add(ClusterLayout.LOOPBACK_ADDRESS + " localhost " + source.host() + " "
                + InetAddress.getLocalHost().getHostName());
        for (NodeConfig destination : config.nodes()) {
            if (destination.equals(source)) {
                continue;
            }
            hostsLines.add(proxyAddress.getHostAddress() + " " + destination.host());
            startProxy(source, destination, proxyAddress, NodePort.RPC);
            if (destination.site().equals(source.site())) {
                startProxy(source, destination, proxyAddress, NodePort.CONTROL_LOG);
                startProxy(source, destination, proxyAddress, NodePort.READINGS_LOG);
            }
        }
        Files.write(hostsDirectory.resolve(source.id()), hostsLines);
    }

    private void startProxy(NodeConfig source, NodeConfig destination, InetAddress proxyAddress, NodePort port)
            throws IOException {
        var listener = new ServerSocket(destination.getPort(port), 0, proxyAddress);
        listeners.add(listener);
        InetSocketAddress serverAddress = destination.getBindAddress(port);
        Thread.ofVirtual().name("link-listener").start(() -> {
            try {
                while (true) {
                    var connection = new ProxiedConnection(listener.accept(), nodeIdsByConnection::remove);
                    nodeIdsByConnection.put(connection, Set.of(source.id(), destination.id()));
                    connection.connectToServer(
                            serverAddress,
                            getLink(source.id(), destination.id()),
                            getLink(destination.id(), source.id()));
                }
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    throw new UncheckedIOException(e);
                }
            }
        });
    }
}
