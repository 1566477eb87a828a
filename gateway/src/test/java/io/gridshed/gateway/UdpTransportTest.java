package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

class UdpTransportTest {
    private static final int DEVICE_COUNT = 100;

    private final AgentRuntime runtime =
            new AgentRuntime(AgentSettings.DEFAULTS.withKeepaliveMillis(2000, 2000), new SplittableRandom(1));
    private final List<TestDevice> devices = new ArrayList<>();
    private LoopbackCell cell;
    private DatagramChannel socket;

    static Stream<SocketProvider> listProviders() {
        return Stream.of(SocketProvider.getDefault(), SocketProvider.PORTABLE).distinct();
    }

    @BeforeEach
    void createCell(@TempDir Path directory) throws IOException {
        cell = new LoopbackCell(directory, DEVICE_COUNT, Map.of("shard_count", 2));
        socket = DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        socket.configureBlocking(false);
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            devices.add(new TestDevice(
                    runtime,
                    deviceIndex,
                    cell.directory.getSecrets().readDeviceSecrets(),
                    0,
                    BootstrapNodes.createNodeList(cell.config, LoopbackCell.REGION),
                    this::sendDatagram,
                    getNowMillis()));
        }
    }

    @AfterEach
    void closeCell() throws IOException {
        socket.close();
        cell.close();
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void runsEventAndBacklogAndInformsBothReplicas(SocketProvider provider) throws IOException {
        for (int count = 0; count < 3; count++) {
            cell.startNode(provider);
        }
        devices.forEach(device -> device.bufferReadings(576, SystemTimeSource.INSTANCE.getEpochMillis()));
        runDevicesUntil(() -> devices.stream().allMatch(device -> device.acknowledgedIntervalStarts.size() >= 576));
        assertThat(cell.readings.countReadings(Priority.BACKLOG)).isGreaterThan(560L * DEVICE_COUNT);

        cell.log.curtailAllDevices("E1");
        runDevicesUntil(() -> cell.nodes.stream().allMatch(node -> isFullyConfirmed(node.digests())));
        assertThat(devices).allMatch(device -> device.agent.isCurtailing());

        cell.log.cancelEvent();
        runDevicesUntil(() -> devices.stream().noneMatch(device -> device.agent.isCurtailing()));
        assertThat(cell.nodes.getFirst().context().metrics().scrape())
                .containsPattern("gridshed_gateway_syncs_total [1-9]")
                .containsPattern("gridshed_gateway_udp_sessions [1-9]");
    }

    @Test
    void startingNodeCopiesObservationsOfPeer() throws IOException {
        DigestExchange first = cell.startNode(SocketProvider.getDefault()).digests();
        IntStream.range(0, DEVICE_COUNT)
                .forEach(index -> first.getObservations().recordContact(index, 1234));

        DigestExchange second = cell.startNode(SocketProvider.getDefault()).digests();

        RoaringBitmap expected = first.getObservations().findObservedDevices(second.getRanks()::isLocalReplica);
        assertThat(expected.getCardinality()).isBetween(DEVICE_COUNT / 3, DEVICE_COUNT - 1);
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        second.getObservations().findObservedDevices(_ -> true).equals(expected));
    }

    @Test
    void namesPortThatIsInUseAndReleasesOthers() throws IOException {
        InetSocketAddress address = cell.config.getNode("north-1").getBindAddress(NodePort.BACKLOG_UDP);
        try (var _ = new DatagramSocket(address)) {
            assertThatIOException()
                    .isThrownBy(() -> cell.startNode(SocketProvider.getDefault()))
                    .withMessageContaining("Cannot bind UDP address=" + address);
        }

        cell.startNode(SocketProvider.getDefault());

        runDevicesUntil(() -> devices.stream().anyMatch(device -> device.agent.isConnected()));
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    @EnabledOnOs(value = OS.LINUX, disabledReason = "Other systems have no address 127.0.0.2")
    void repliesFromTheAddressThatTheDeviceDialed(SocketProvider provider) throws IOException {
        cell.directory.writeConfig(cell.config.withNodes(cell.config.nodes().stream()
                .map(node -> new NodeConfig(
                        node.id(), node.site(), node.role(), node.host(), "0.0.0.0", "127.0.0.2", node.basePort()))
                .toList()));
        NodeConfig node = cell.startNode(provider).context().node();
        var reply = ByteBuffer.allocate(4);

        for (NodePort port : List.of(NodePort.DEVICE_UDP, NodePort.BACKLOG_UDP)) {
            for (String host : List.of("127.0.0.2", "127.0.0.1")) {
                var address = new InetSocketAddress(host, node.getPort(port));
                // An empty confirmable message, whose answer is a Reset.
                socket.send(ByteBuffer.wrap(new byte[] {0x40, 0, 0, 9}), address);

                await().atMost(Duration.ofMinutes(1)).until(() -> address.equals(socket.receive(reply.clear())));
                assertThat(reply.getInt(0)).isEqualTo(0x70000009);
            }
        }
    }

    private boolean isFullyConfirmed(DigestExchange digests) {
        long expectedIndex = cell.log.getCommittedState().getAppliedIndex();
        return IntStream.range(0, DEVICE_COUNT)
                .filter(digests.getRanks()::isLocalReplica)
                .allMatch(index -> digests.getObservations().getConfirmedIndex(index) == expectedIndex);
    }

    private void runDevicesUntil(BooleanSupplier condition) {
        var buffer = ByteBuffer.allocate(Coap.MAX_DATAGRAM_LENGTH);
        await().atMost(Duration.ofMinutes(2))
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .until(() -> {
                    while (socket.receive(buffer.clear()) != null) {
                        devices.get((int) runtime.readConnectionId(buffer.array(), 0, buffer.position()))
                                .agent
                                .receiveDatagram(buffer.array(), 0, buffer.position(), getNowMillis());
                    }
                    devices.forEach(device -> device.agent.advanceTime(getNowMillis()));
                    return condition.getAsBoolean();
                });
    }

    private void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        try {
            socket.send(
                    ByteBuffer.wrap(datagram.getArray(), 0, datagram.getLength()),
                    new InetSocketAddress(node.host(), kind.selectUdpPort(node)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long getNowMillis() {
        return SystemTimeSource.INSTANCE.getMonotonicNanos() / 1_000_000;
    }
}
