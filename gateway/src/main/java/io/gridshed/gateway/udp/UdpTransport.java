package io.gridshed.gateway.udp;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.coap.StartupRequests;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.protocol.credential.Secret;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The device port and the backlog port, with one thread and one socket for each worker of the gateway core. */
public final class UdpTransport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UdpTransport.class);

    private final UdpPorts ports;
    private final CoapBinding binding;
    private final List<WorkerThread> shardThreads;
    private final List<WorkerThread> backlogThreads;

    private UdpTransport(GatewayCore core, List<Secret> deviceSecrets, UdpPorts ports, StartupRequests requests) {
        this.ports = ports;
        binding = new CoapBinding(
                core, deviceSecrets, new SecureRandom(), ports.deviceSockets()::get, ports.backlogSockets()::get);
        shardThreads = createThreads(
                core,
                "gateway-shard-",
                binding.deferStartupRequests(requests),
                ports.deviceSockets(),
                binding::createDeviceInput);
        backlogThreads = createThreads(
                core,
                "gateway-backlog-",
                core.getBacklogWorkers().workers(),
                ports.backlogSockets(),
                binding::createBacklogInput);
    }

    /** Starts driving the workers of {@code core}, which other transports rely on too. It takes over the sockets of {@code listener}. */
    public static UdpTransport startTransport(GatewayCore core, List<Secret> deviceSecrets, StartupListener listener) {
        UdpPorts ports = listener.transferPorts();
        int bufferBytes = ports.deviceSockets().getFirst().getReceiveBufferBytes();
        if (bufferBytes < BatchSocket.REQUESTED_BUFFER_BYTES) {
            LOG.info(
                    "UDP receive buffers hold {} bytes; set net.core.rmem_max={} to lose fewer datagrams in a burst",
                    bufferBytes,
                    BatchSocket.REQUESTED_BUFFER_BYTES);
        }
        var transport = new UdpTransport(core, deviceSecrets, ports, listener.getRequests());
        transport.shardThreads.forEach(thread -> core.addWakeListener(thread::wakeThread));
        transport.shardThreads.forEach(WorkerThread::startThread);
        transport.backlogThreads.forEach(WorkerThread::startThread);
        return transport;
    }

    /** Returns the approximate number of OSCORE sessions. */
    public int getSessionCount() {
        return binding.getSessionCount();
    }

    @Override
    public void close() {
        shardThreads.forEach(WorkerThread::close);
        backlogThreads.forEach(WorkerThread::close);
        ports.close();
    }

    private static List<WorkerThread> createThreads(
            GatewayCore core,
            String namePrefix,
            List<? extends Worker> workers,
            List<BatchSocket> sockets,
            Supplier<DatagramInput> inputs) {
        checkArgument(
                sockets.size() == workers.size(),
                "socketCount=%s is not workerCount=%s",
                sockets.size(),
                workers.size());
        long originNanos = System.nanoTime();
        return IntStream.range(0, workers.size())
                .mapToObj(index -> new WorkerThread(
                        namePrefix + index,
                        workers.get(index),
                        sockets.get(index),
                        inputs.get(),
                        new PollSchedule(core.getSettings().pollIntervalMs(), originNanos, workers.size() > 1),
                        core.getCounters()))
                .toList();
    }
}
