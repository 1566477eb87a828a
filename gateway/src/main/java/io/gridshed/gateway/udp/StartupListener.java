package io.gridshed.gateway.udp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.gateway.coap.StartupRequests;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.SocketProvider;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;

/**
 * Binds a node's UDP ports at the start of its process, and records the requests on the device port until the gateway
 * takes the sockets over.
 */
public final class StartupListener implements AutoCloseable {
    private static final long POLL_INTERVAL_NANOS = 2_000_000;

    private final UdpPorts ports;
    private final StartupRequests requests = new StartupRequests();
    private final Thread thread =
            Thread.ofPlatform().name("gateway-startup").daemon().unstarted(this::recordDatagrams);
    private volatile boolean isStopped;

    private StartupListener(UdpPorts ports) {
        this.ports = ports;
    }

    public static StartupListener startListening(ClusterConfig config, NodeConfig node) throws IOException {
        return startListening(config, node, SocketProvider.getDefault());
    }

    public static StartupListener startListening(ClusterConfig config, NodeConfig node, SocketProvider provider)
            throws IOException {
        GatewaySettings settings =
                config.getSettings(GatewaySettings.SECTION, GatewaySettings.class, GatewaySettings.DEFAULTS);
        var listener = new StartupListener(UdpPorts.bindPorts(node, settings, provider));
        listener.thread.start();
        return listener;
    }

    StartupRequests getRequests() {
        return requests;
    }

    /** Stops reading, and makes the caller the owner of the sockets. */
    UdpPorts transferPorts() {
        isStopped = true;
        Uninterruptibles.joinUninterruptibly(thread);
        return ports;
    }

    /** Closes the sockets, unless they were transferred. */
    @Override
    public void close() {
        if (!isStopped) {
            transferPorts().close();
        }
    }

    private void recordDatagrams() {
        DatagramInput input = requests::tryRecord;
        while (!isStopped) {
            boolean isDrained = true;
            for (BatchSocket socket : ports.deviceSockets()) {
                isDrained &= socket.receiveDatagrams(input) < BatchSocket.BATCH_SIZE;
                isDrained &= socket.receiveResponses(input) < BatchSocket.BATCH_SIZE;
            }
            if (isDrained) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }
    }
}
