package io.gridshed.gateway.udp;

import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.coap.DatagramInput;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.Worker;
import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    private UdpTransport(GatewayCore core, byte[] deviceSecret, SocketProvider provider, int hostCount) {
        this.provider = provider;
        deviceSockets = createSockets(core, provider, core.getShards().workers().size(), hostCount);
        backlogSockets =
                createSockets(core, provider, core.getBacklogWorkers().workers().size(), hostCount);
        binding = new CoapBinding(core, deviceSecret, new SecureRandom(), deviceSockets::get, backlogSockets::get);
    }

    /** Binds both ports on each of {@code hosts} and starts driving the workers of {@code core}, which other transports rely on too. */
    public static UdpTransport startTransport(
            GatewayCore core,
            byte[] deviceSecret,
            List<InetAddress> hosts,
            int devicePort,
            int backlogPort,
            SocketProvider provider)
            throws IOException {
        var transport = new UdpTransport(core, deviceSecret, provider, hosts.size());
        CoapBinding binding = transport.binding;
        int pollIntervalMillis = core.getSettings().pollIntervalMs();
        try {
            transport.startThreads(
                    "gateway-shard-",
                    core.getShards().workers(),
                    transport.deviceSockets,
                    binding::createDeviceInput,
                    createAddresses(hosts, devicePort),
                    pollIntervalMillis);
            transport.startThreads(
                    "gateway-backlog-",
                    core.getBacklogWorkers().workers(),
                    transport.backlogSockets,
                    binding::createBacklogInput,
                    createAddresses(hosts, backlogPort),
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
            List<InetSocketAddress> addresses,
            int pollIntervalMillis)
            throws IOException {
        for (int index = 0; index < workers.size(); index++) {
            var thread = new WorkerThread(
                    namePrefix + index,
                    workers.get(index),
                    sockets.get(index),
                    inputs.get(),
                    addresses,
                    provider,
                    pollIntervalMillis);
            threads.add(thread);
            thread.startThread();
        }
    }

    private static List<InetSocketAddress> createAddresses(List<InetAddress> hosts, int port) {
        return hosts.stream().map(host -> new InetSocketAddress(host, port)).toList();
    }

    private static List<UdpSocket> createSockets(
            GatewayCore core, SocketProvider provider, int socketCount, int hostCount) {
        List<UdpSocket> sockets = new ArrayList<>();
        for (int index = 0; index < socketCount; index++) {
            List<DatagramChannel> channels = Stream.generate(
                            () -> provider.createDatagramChannel(socketCount * hostCount > 1))
                    .limit(hostCount)
                    .toList();
            int bufferBytes = channels.getFirst().config().getReceiveBufferSize();
            if (index == 0 && bufferBytes < SocketProvider.SOCKET_BUFFER_BYTES) {
                LOG.info(
                        "UDP receive buffers hold {} bytes; set net.core.rmem_max={} to lose fewer datagrams in a burst",
                        bufferBytes,
                        SocketProvider.SOCKET_BUFFER_BYTES);
            }
            sockets.add(new UdpSocket(channels, core.getClock()::getMonotonicNanos, core.getCounters()));
        }
        return sockets;
    }
}
