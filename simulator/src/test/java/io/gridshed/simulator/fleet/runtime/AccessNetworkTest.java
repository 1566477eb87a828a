package io.gridshed.simulator.fleet.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.link.RouterMappings;
import io.gridshed.simulator.fleet.link.SharedSockets;
import io.gridshed.simulator.fleet.settings.Distribution;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import io.gridshed.simulator.fleet.timer.EventLoop;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessNetworkTest {
    private static final String HOST = "127.0.0.1";

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void refreshesARouterMappingOnlyWithADatagramThatIsNotLost(double loss, boolean expectsMapping) throws IOException {
        try (var sockets = new SharedSockets(1, List.of(HOST));
                var server = new DatagramSocket(0, InetAddress.ofLiteral(HOST))) {
            var node = new NodeAddress(HOST, server.getLocalPort(), server.getLocalPort(), server.getLocalPort());
            int endpointNumber = sockets.resolvePort(node, MessageKind.SYNC).number();
            var mappings = new RouterMappings(1, 1, 1);
            long refreshMillis = 1000;
            int socketIndex = mappings.refreshMapping(0, endpointNumber, 1, refreshMillis);
            // The loop never starts, so it needs no worker.
            var network = new AccessNetwork(new EventLoop(null), sockets, mappings, new SimulatedDevice[1]);
            var link = new HomeLink(
                    1, 0, NetworkSettings.DEFAULT, new LinkClass("home", 1, loss, 0, Distribution.ofConstant(0), 0));

            network.sendDatagram(0, link, node, MessageKind.SYNC, new ByteWriter(1).writeByte(0), null);

            assertThat(mappings.hasMapping(0, endpointNumber, socketIndex, refreshMillis + 1))
                    .isEqualTo(expectsMapping);
        }
    }
}
