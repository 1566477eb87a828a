package io.gridshed.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.simulator.fleet.link.SharedSockets;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedSocketsTest {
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
                    sockets.sendDatagram(0, sockets.resolvePort(node, MessageKind.BACKLOG_UPLOAD), new byte[] {7});

                    var packet = new DatagramPacket(new byte[1], 1);
                    server.receive(packet);
                    assertThat(packet.getData()).containsExactly(7);
                }
            }
        }
    }
}
