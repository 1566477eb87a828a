package io.gridshed.gateway.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** The two implementations of {@link BatchSocket}. */
public enum SocketProvider {
    /** {@code recvmmsg} and {@code sendmmsg}, without allocation, on Linux for x86-64 and AArch64. */
    LINUX,
    /** The JDK's channels, with a system call and an address object per datagram. */
    PORTABLE;

    public static SocketProvider getDefault() {
        return System.getProperty("os.name").equals("Linux")
                        && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
                ? LINUX
                : PORTABLE;
    }

    /** Binds a client's socket, whose source address the kernel selects and whose deadlines follow {@link System#nanoTime}. */
    public BatchSocket bindSocket(InetSocketAddress address) throws IOException {
        return this == LINUX
                ? LinuxSocket.bindSocket(address, /* isPortShared= */ false, null, System::nanoTime)
                : PortableSocket.bindSocket(
                        List.of(address.getAddress()), address.getPort(), /* isPortShared= */ false, System::nanoTime);
    }

    /**
     * Binds a server's sockets to one port. The kernel divides the senders among them, and each can answer any sender
     * from the local address that it dialed.
     *
     * @param publicHost the name under which peers know this host
     * @param nanoClock the clock of the write deadlines
     */
    public List<BatchSocket> bindSockets(
            InetSocketAddress address, String publicHost, int socketCount, LongSupplier nanoClock) throws IOException {
        return bindSockets(address, publicHost, socketCount, nanoClock, /* separatesResponses= */ false);
    }

    /** @param separatesResponses whether {@link BatchSocket#receiveResponses} is to have its own queue, as far as possible */
    public List<BatchSocket> bindSockets(
            InetSocketAddress address,
            String publicHost,
            int socketCount,
            LongSupplier nanoClock,
            boolean separatesResponses)
            throws IOException {
        List<BatchSocket> sockets = new ArrayList<>();
        try {
            var localAddresses = address.getAddress().isAnyLocalAddress() ? new LocalAddressTable() : null;
            List<InetAddress> hosts =
                    this == LINUX ? List.of() : LocalAddresses.listAddresses(address.getAddress(), publicHost);
            while (sockets.size() < socketCount) {
                sockets.add(
                        this == LINUX
                                ? LinuxSocket.bindSocket(
                                        address, socketCount > 1 || separatesResponses, localAddresses, nanoClock)
                                : PortableSocket.bindSocket(
                                        hosts, address.getPort(), socketCount * hosts.size() > 1, nanoClock));
            }
            if (this == LINUX && separatesResponses) {
                LinuxSocket.separateResponses(
                        sockets.stream().map(LinuxSocket.class::cast).toList(),
                        new InetSocketAddress(
                                address.getAddress(), sockets.getFirst().getLocalPort()),
                        localAddresses);
            }
            return sockets;
        } catch (IOException e) {
            sockets.forEach(BatchSocket::close);
            throw new IOException("Cannot bind UDP address=" + address + ": " + e.getMessage(), e);
        }
    }
}
