package io.gridshed.gateway.udp;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UdpSocketTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @Test
    void dropsDatagramWhoseWriteDeadlineHasPassed() throws IOException {
        SocketProvider provider = SocketProvider.getDefault();
        var counters = new GatewayCounters();
        var socket = new UdpSocket(
                List.of(provider.createDatagramChannel(false)), SystemTimeSource.INSTANCE::getMonotonicNanos, counters);
        var hasSent = new AtomicBoolean();
        try (var device = new DatagramSocket(ANY_PORT)) {
            var destination = (InetSocketAddress) device.getLocalSocketAddress();
            Worker worker = () -> {
                if (!hasSent.getAndSet(true)) {
                    long nowNanos = SystemTimeSource.INSTANCE.getMonotonicNanos();
                    socket.sendDatagram(new byte[] {1}, 1, destination, nowNanos);
                    socket.sendDatagram(new byte[] {2}, 1, destination, nowNanos + 600_000_000_000L);
                }
                return false;
            };
            var received = new DatagramPacket(new byte[1], 1);
            try (var thread = new WorkerThread("test", worker, socket, (_, _) -> {}, List.of(ANY_PORT), provider, 0)) {
                thread.startThread();
                device.setSoTimeout(60_000);
                device.receive(received);
            }

            assertThat(received.getData()).containsExactly(2);
            assertThat(counters.getCount(GatewayCounter.WRITES_DROPPED)).isEqualTo(1);
        }
    }
}
