package io.gridshed.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.simulator.fleet.link.SharedSockets;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharedSocketsTest {
    @Test
    void deliversEachQueuedDatagramSeparatelyToItsOwnPort() throws IOException {
        try (var sockets = new SharedSockets(1, List.of("127.0.0.1"));
                var first = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
                var second = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
            var node = new NodeAddress("127.0.0.1", first.getLocalPort(), second.getLocalPort(), 1);
            ListMultimap<DatagramSocket, ByteBuffer> expected = ArrayListMultimap.create();
            var random = new Random(1);
            for (int index = 0; index < 100; index++) {
                boolean isBacklog = index % 10 == 0;
                byte[] datagram = new byte[index % 6 == 0 ? 1 + random.nextInt(80) : 40];
                random.nextBytes(datagram);
                expected.put(isBacklog ? second : first, ByteBuffer.wrap(datagram));
                sockets.sendDatagram(
                        index,
                        0,
                        sockets.resolvePort(node, isBacklog ? MessageKind.BACKLOG_UPLOAD : MessageKind.SYNC)
                                .number(),
                        datagram,
                        0,
                        datagram.length);
            }
            sockets.flushDatagrams();

            assertThat(sockets.getCounts().sentCount()).isEqualTo(100);
            for (DatagramSocket server : expected.keySet()) {
                server.setSoTimeout(60_000);
                List<ByteBuffer> received = new ArrayList<>();
                while (received.size() < expected.get(server).size()) {
                    var packet = new DatagramPacket(new byte[5000], 5000);
                    server.receive(packet);
                    received.add(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
                }
                assertThat(received).containsExactlyInAnyOrderElementsOf(expected.get(server));
            }
        }
    }

    @Test
    void keepsTheOrderOfOneSendersDatagrams() throws IOException {
        try (var sockets = new SharedSockets(1, List.of("127.0.0.1"));
                var server = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
            server.setSoTimeout(60_000);
            var node = new NodeAddress("127.0.0.1", server.getLocalPort(), 1, 1);
            int datagramCount = 140;
            for (int length = 1; length <= datagramCount; length++) {
                sockets.sendDatagram(
                        7, 0, sockets.resolvePort(node, MessageKind.SYNC).number(), new byte[length], 0, length);
            }

            sockets.flushDatagrams();

            for (int length = 1; length <= datagramCount; length++) {
                var packet = new DatagramPacket(new byte[5000], 5000);
                server.receive(packet);
                assertThat(packet.getLength()).isEqualTo(length);
            }
        }
    }

    @Test
    void reachesNodesOfBothAddressFamilies() throws IOException {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "The host has no IPv6");
        List<String> hosts = List.of("127.0.0.1", "::1");
        try (var sockets = new SharedSockets(1, hosts)) {
            for (String host : hosts) {
                try (var server = new DatagramSocket(0, InetAddress.ofLiteral(host))) {
                    server.setSoTimeout(60_000);
                    int port = server.getLocalPort();
                    var node = new NodeAddress(host, port, port, port);
                    sockets.sendDatagram(
                            0,
                            0,
                            sockets.resolvePort(node, MessageKind.BACKLOG_UPLOAD)
                                    .number(),
                            new byte[] {7},
                            0,
                            1);
                    sockets.flushDatagrams();

                    var packet = new DatagramPacket(new byte[1], 1);
                    server.receive(packet);
                    assertThat(packet.getData()).containsExactly(7);
                }
            }
        }
    }
}
