package io.gridshed.gateway.socket;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The addresses on which a {@link PortableSocket} binds its port. The kernel picks the source address of a wildcard socket's datagram
 * by its route, and the JDK has no {@code IP_PKTINFO}, so each address that devices may dial gets its own sockets.
 */
final class LocalAddresses {
    private static final int MAX_ADDRESS_COUNT = 16;

    private LocalAddresses() {}

    /** Returns {@code bindAddress} and, if it is a wildcard, the local addresses of {@code publicHost} and of the interfaces. */
    static List<InetAddress> listAddresses(InetAddress bindAddress, String publicHost) throws IOException {
        if (!bindAddress.isAnyLocalAddress()) {
            return List.of(bindAddress);
        }
        Stream<InetAddress> candidates = Stream.concat(
                resolveHost(publicHost), NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses));
        return Stream.concat(Stream.of(bindAddress), candidates.filter(LocalAddresses::canBind))
                .distinct()
                .limit(MAX_ADDRESS_COUNT)
                .toList();
    }

    /** A public name need not resolve on the node itself. */
    private static Stream<InetAddress> resolveHost(String host) {
        try {
            return Stream.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return Stream.empty();
        }
    }

    private static boolean canBind(InetAddress address) {
        try (var _ = new DatagramSocket(0, address)) {
            return !address.isLinkLocalAddress();
        } catch (SocketException _) {
            return false;
        }
    }
}
