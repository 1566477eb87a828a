package io.gridshed.gateway.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BatchSocketTest {
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    private static final InetSocketAddress WILDCARD = new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 0);
    private static final long DEADLINE_NANOS = 100;

    private record Datagram(String hexPayload, PeerAddress sender) {}

    private long nowNanos;

    static Stream<SocketProvider> listProviders() {
        return Stream.of(SocketProvider.getDefault(), SocketProvider.PORTABLE).distinct();
    }

    @Test
    @EnabledOnOs(
            value = OS.LINUX,
            architectures = {"amd64", "aarch64"},
            disabledReason = "The portable socket has one queue")
    void receivesResponsesApartFromRequests() throws IOException {
        List<BatchSocket> sockets = SocketProvider.LINUX.bindSockets(
                WILDCARD, "127.0.0.1", 1, () -> nowNanos, /* separatesResponses= */ true);
        try (BatchSocket socket = sockets.getFirst();
                DatagramSocket peer = openPeer("127.0.0.1")) {
            List<String> requests = List.of("58020001", "58", "583f0002");
            for (String payload : Iterables.concat(List.of("57440003"), requests, List.of("57a10004"))) {
                sendFromPeer(peer, payload, "127.0.0.1", socket);
            }
            List<String> responses = new ArrayList<>();

            await().until(() -> {
                socket.receiveResponses(
                        (array, length, _) -> responses.add(HexFormat.of().formatHex(array, 0, length)));
                return responses.size() >= 2;
            });

            assertThat(responses).containsExactly("57440003", "57a10004");
            assertThat(receiveDatagrams(socket, 3)).map(Datagram::hexPayload).isEqualTo(requests);
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void exchangesMoreDatagramsThanOneBatchHolds(SocketProvider provider) throws IOException {
        try (BatchSocket socket = bindSocket(provider, LOOPBACK);
                DatagramSocket peer = openPeer("127.0.0.1")) {
            List<String> expected = new ArrayList<>();
            for (int length = 1; length <= BatchSocket.BATCH_SIZE + 10; length++) {
                expected.add(HexFormat.of().toHexDigits((byte) length).repeat(length));
                sendFromPeer(peer, expected.getLast(), "127.0.0.1", socket);
            }

            for (Datagram datagram : receiveDatagrams(socket, expected.size())) {
                sendPayload(socket, datagram.hexPayload(), datagram.sender(), DEADLINE_NANOS);
            }
            socket.flushDatagrams();

            for (String payload : expected) {
                assertThat(formatPayload(receivePacket(peer))).isEqualTo(payload);
            }
            assertThat(socket.getSentCount()).isEqualTo(expected.size());
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void servesIpv6OnItsOwnAddressAndOnTheWildcard(SocketProvider provider) throws IOException {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "The host has no IPv6");
        for (InetSocketAddress address : List.of(new InetSocketAddress(InetAddress.ofLiteral("::1"), 0), WILDCARD)) {
            try (BatchSocket socket = bindSocket(provider, address)) {
                assertReplyComesFrom("::1", "::1", socket);
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void repliesFromAnAddressThatNoInterfaceLists() throws IOException {
        assertThat(SocketProvider.getDefault()).isEqualTo(SocketProvider.LINUX);
        try (BatchSocket dualStack = bindSocket(SocketProvider.LINUX, WILDCARD);
                BatchSocket ipv4Only = LinuxSocket.bindSocket(
                        NativeBuffer.AF_INET, WILDCARD, false, new LocalAddressTable(), () -> nowNanos)) {
            for (String host : List.of("127.0.0.9", "127.0.0.1", "127.0.0.7", "127.0.0.9")) {
                assertReplyComesFrom(host, "127.0.0.1", dualStack);
                assertReplyComesFrom(host, "127.0.0.1", ipv4Only);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void dropsOnlyTheDatagramsThatAreLateOrRefused(SocketProvider provider) throws IOException {
        try (BatchSocket socket = bindSocket(provider, LOOPBACK);
                DatagramSocket peer = openPeer("127.0.0.1")) {
            sendPayload(socket, "01", getAddress(peer), DEADLINE_NANOS);
            sendPayload(socket, "02", getAddress(peer), nowNanos);
            // The kernel refuses port 0 as a destination.
            sendPayload(socket, "03", PeerAddress.fromSocketAddress(LOOPBACK), DEADLINE_NANOS);
            sendPayload(socket, "04", getAddress(peer), DEADLINE_NANOS);
            socket.flushDatagrams();

            assertThat(formatPayload(receivePacket(peer))).isEqualTo("01");
            assertThat(formatPayload(receivePacket(peer))).isEqualTo("04");
            assertThat(socket.getDroppedCount()).isEqualTo(2);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void checksTheDeadlineAtTheSystemCall() throws IOException {
        assertThat(SocketProvider.getDefault()).isEqualTo(SocketProvider.LINUX);
        try (BatchSocket socket = bindSocket(SocketProvider.LINUX, LOOPBACK);
                DatagramSocket peer = openPeer("127.0.0.1")) {
            sendPayload(socket, "01", getAddress(peer), DEADLINE_NANOS);
            sendPayload(socket, "02", getAddress(peer), DEADLINE_NANOS + 1);
            nowNanos = DEADLINE_NANOS;
            socket.flushDatagrams();

            assertThat(formatPayload(receivePacket(peer))).isEqualTo("02");
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void sendsSegmentsAsSeparateDatagrams(SocketProvider provider) throws IOException {
        try (BatchSocket socket = bindSocket(provider, LOOPBACK);
                DatagramSocket peer = openPeer("127.0.0.1")) {
            socket.sendSegments(new byte[] {1, 2, 3, 4, 5, 6}, 5, 2, getAddress(peer), DEADLINE_NANOS);
            socket.flushDatagrams();

            for (String expected : List.of("0102", "0304", "05")) {
                assertThat(formatPayload(receivePacket(peer))).isEqualTo(expected);
            }
            assertThat(socket.getSentCount()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void truncatesAnOversizedDatagramWithoutChangingTheNext(SocketProvider provider) throws IOException {
        try (BatchSocket socket = bindSocket(provider, LOOPBACK);
                DatagramSocket peer = openPeer("127.0.0.1")) {
            sendFromPeer(peer, "aa".repeat(3000), "127.0.0.1", socket);
            sendFromPeer(peer, "bb", "127.0.0.1", socket);

            assertThat(receiveDatagrams(socket, 2))
                    .extracting(Datagram::hexPayload)
                    .containsExactly("aa".repeat(BatchSocket.MAX_RECEIVED_LENGTH), "bb");
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void namesTheAddressThatIsInUse(SocketProvider provider) throws IOException {
        try (DatagramSocket holder = openPeer("127.0.0.1")) {
            var address = (InetSocketAddress) holder.getLocalSocketAddress();

            assertThatIOException()
                    .isThrownBy(() -> bindSocket(provider, address))
                    .withMessageContainingAll("Cannot bind UDP address=" + address, "in use");
        }
    }

    @Test
    void leavesTheSourceAddressToTheKernelOnceTheTableIsFull() {
        var table = new LocalAddressTable();
        for (int index = 1; index <= PeerAddress.MAX_LOCAL_INDEX; index++) {
            assertThat(table.internAddress(1, index, 0)).isEqualTo(index);
        }

        assertThat(table.internAddress(2, 1, 0)).isEqualTo(PeerAddress.DEFAULT_LOCAL_INDEX);
        assertThat(table.internAddress(1, 7, 0)).isEqualTo(7);
    }

    private BatchSocket bindSocket(SocketProvider provider, InetSocketAddress address) throws IOException {
        return provider.bindSockets(address, "127.0.0.1", 1, () -> nowNanos).getFirst();
    }

    private static void assertReplyComesFrom(String host, String peerHost, BatchSocket socket) throws IOException {
        try (DatagramSocket peer = openPeer(peerHost)) {
            sendFromPeer(peer, "01", host, socket);
            PeerAddress sender = receiveDatagrams(socket, 1).getFirst().sender();
            sendPayload(socket, "02", sender, DEADLINE_NANOS);
            socket.flushDatagrams();

            assertThat(sender.toSocketAddress()).isEqualTo(peer.getLocalSocketAddress());
            assertThat(receivePacket(peer).getSocketAddress())
                    .isEqualTo(new InetSocketAddress(host, socket.getLocalPort()));
        }
    }

    private static List<Datagram> receiveDatagrams(BatchSocket socket, int expectedCount) {
        List<Datagram> datagrams = new ArrayList<>();
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    socket.receiveDatagrams((array, length, sender) -> datagrams.add(
                            new Datagram(HexFormat.of().formatHex(array, 0, length), sender.createCopy())));
                    return datagrams.size() == expectedCount;
                });
        return datagrams;
    }

    private static void sendPayload(
            BatchSocket socket, String hexPayload, PeerAddress destination, long deadlineNanos) {
        byte[] payload = HexFormat.of().parseHex(hexPayload);
        socket.sendDatagram(Arrays.copyOf(payload, payload.length + 1), payload.length, destination, deadlineNanos);
    }

    private static DatagramSocket openPeer(String host) throws IOException {
        var peer = new DatagramSocket(new InetSocketAddress(host, 0));
        peer.setSoTimeout(60_000);
        return peer;
    }

    private static PeerAddress getAddress(DatagramSocket peer) {
        return PeerAddress.fromSocketAddress((InetSocketAddress) peer.getLocalSocketAddress());
    }

    private static void sendFromPeer(DatagramSocket peer, String hexPayload, String host, BatchSocket socket)
            throws IOException {
        byte[] payload = HexFormat.of().parseHex(hexPayload);
        peer.send(new DatagramPacket(payload, payload.length, new InetSocketAddress(host, socket.getLocalPort())));
    }

    private static DatagramPacket receivePacket(DatagramSocket peer) throws IOException {
        var packet = new DatagramPacket(new byte[2000], 2000);
        peer.receive(packet);
        return packet;
    }

    private static String formatPayload(DatagramPacket packet) {
        return HexFormat.of().formatHex(packet.getData(), 0, packet.getLength());
    }
}
