package io.gridshed.gateway.udp;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A node's bound UDP sockets. They need only the configuration, so a process can bind them before anything else.
 *
 * @param deviceSockets one for each shard
 * @param backlogSockets one for each backlog worker
 */
public record UdpPorts(List<BatchSocket> deviceSockets, List<BatchSocket> backlogSockets) implements AutoCloseable {
    /** Read once, because a container's limit may change between the binding of the sockets and the creation of the shards. */
    public static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    public static UdpPorts bindPorts(NodeConfig node, GatewaySettings settings, SocketProvider provider)
            throws IOException {
        int shardCount = settings.computeShardCount(PROCESSOR_COUNT);
        List<BatchSocket> deviceSockets = bindPort(node, NodePort.DEVICE_UDP, shardCount, provider);
        try {
            return new UdpPorts(
                    deviceSockets, bindPort(node, NodePort.BACKLOG_UDP, settings.backlogThreadCount(), provider));
        } catch (IOException e) {
            deviceSockets.forEach(BatchSocket::close);
            throw e;
        }
    }

    @Override
    public void close() {
        deviceSockets.forEach(BatchSocket::close);
        backlogSockets.forEach(BatchSocket::close);
    }

    private static List<BatchSocket> bindPort(NodeConfig node, NodePort port, int socketCount, SocketProvider provider)
            throws IOException {
        var address = new InetSocketAddress(InetAddress.getByName(node.bindHost()), node.getPort(port));
        return provider.bindSockets(
                address,
                node.publicHost(),
                socketCount,
                SystemTimeSource.INSTANCE::getMonotonicNanos,
                /* separatesResponses= */ port == NodePort.DEVICE_UDP);
    }
}
