package io.gridshed.region.gateway.udp;

import io.gridshed.region.gateway.coap.CoapBinding;
import io.gridshed.region.gateway.coap.DatagramInput;
import io.gridshed.region.gateway.shard.GatewayCore;
import io.gridshed.region.gateway.shard.Worker;
import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The device port and the backlog port, with one thread and one socket for each worker of the gateway core. */
public final class UdpTransport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UdpTransport.class);

    /** The backlog port is idle most of the time and never urgent, so its threads wake up this much less often. */
    private static final int BACKLOG_POLL_FACTOR = 5;

    private final SocketProvider provider;
    private final List<UdpSocket> deviceSockets;
    private final List<UdpSocket> backlogSockets;
    private final CoapBinding binding;
    private final List<WorkerThread> threads = new ArrayList<>();

    private UdpTransport(GatewayCore core, byte[] deviceSecret, SocketProvider provider) {
        this.provider = provider;
        deviceSockets = createSockets(core, provider, core.getShards().size());
        backlogSockets = createSockets(core, provider, core.getBacklogWorkers().size());
        binding = new CoapBinding(core, deviceSecret, new SecureRandom(), deviceSockets::get, backlogSockets::get);
    }

    /** Binds both ports and starts driving the workers of {@code core}, which other transports rely on too. */
    public static UdpTransport startTransport(
            GatewayCore core,
            byte[] deviceSecret,
            InetSocketAddress deviceAddress,
            InetSocketAddress backlogAddress,
            SocketProvider provider)
            throws IOException {
        var transport = new UdpTransport(core, deviceSecret, provider);
        CoapBinding binding = transport.binding;
        int pollIntervalMillis = core.getSettings().pollIntervalMs();
        try {
            transport.startThreads(
                    "gateway-shard-",
                    core.getShards(),
                    transport.deviceSockets,
                    binding::createDeviceInput,
                    deviceAddress,
                    pollIntervalMillis);
            transport.startThreads(
                    "gateway-backlog-",
                    core.getBacklogWorkers(),
                    transport.backlogSockets,
                    binding::createBacklogInput,
                    backlogAddress,
                    BACKLOG_POLL_FACTOR * pollIntervalMillis);
        } catch (IOException e) {
            transport.close();
            throw e;
        }
        return transport;
    }

    /** Returns the approximate number of OSCORE sessions. */
    public int getSessionCount() {
        return binding.getSessionCount();
    }

    @Override
    public void close() {
        threads.forEach(WorkerThread::close);
    }

    private void startThreads(
            String namePrefix,
            List<? extends Worker> workers,
            List<UdpSocket> sockets,
            Supplier<DatagramInput> inputs,
            InetSocketAddress address,
            int pollIntervalMillis)
            throws IOException {
        for (int index = 0; index < workers.size(); index++) {
            var thread = new WorkerThread(
                    namePrefix + index,
                    workers.get(index),
                    sockets.get(index),
                    inputs.get(),
                    address,
                    provider,
                    pollIntervalMillis);
            threads.add(thread);
            thread.startThread();
        }
    }

    private static List<UdpSocket> createSockets(GatewayCore core, SocketProvider provider, int socketCount) {
        List<UdpSocket> sockets = new ArrayList<>();
        for (int index = 0; index < socketCount; index++) {
            DatagramChannel channel = provider.createDatagramChannel(socketCount > 1);
            int bufferBytes = channel.config().getReceiveBufferSize();
            if (index == 0 && bufferBytes < SocketProvider.SOCKET_BUFFER_BYTES) {
                LOG.info(
                        "UDP receive buffers hold {} bytes; set net.core.rmem_max={} to lose fewer datagrams in a burst",
                        bufferBytes,
                        SocketProvider.SOCKET_BUFFER_BYTES);
            }
            sockets.add(new UdpSocket(channel, core.getTimeSource(), core.getCounters()));
        }
        return sockets;
    }
}
