package io.gridshed.simulator.fleet.link;

import com.google.common.io.Closer;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The non-blocking UDP sockets that the devices of one event loop share. Not thread-safe.
 *
 * <p>Several sockets multiply the kernel's buffer limit, and spread the load over a server's receiving threads.
 */
public final class SharedSockets implements Closeable {
    private static final int BUFFER_BYTES = 16 << 20;
    private static final int MAX_DATAGRAMS_PER_POLL = 64;

    private final List<DatagramChannel> channels = new ArrayList<>();
    private final Map<SocketAddress, ServerPort> portsByAddress = new HashMap<>();
    private final Map<NodeAddress, ServerPort> devicePorts = new HashMap<>();
    private final Map<NodeAddress, ServerPort> backlogPorts = new HashMap<>();
    private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(Coap.MAX_DATAGRAM_LENGTH);
    private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(Coap.MAX_DATAGRAM_LENGTH);
    private final byte[] receiveArray = new byte[Coap.MAX_DATAGRAM_LENGTH];
    private long sentCount;
    private long receivedCount;
    private long dropCount;

    /** Receives datagrams from ports that some device has sent to. */
    public interface Receiver {
        /** {@code array} is valid only during the call. */
        void receiveDatagram(ServerPort source, int socketIndex, byte[] array, int length);
    }

    /**
     * @param serverHosts at least one. If any has an IPv6 address, the sockets are dual-stack. If all are loopback
     *     addresses of one family, the sockets bind to loopback alone.
     */
    public SharedSockets(int socketCount, Collection<String> serverHosts) throws IOException {
        List<InetAddress> addresses = new ArrayList<>();
        for (String host : serverHosts) {
            addresses.add(InetAddress.getByName(host));
        }
        long ipv4Count =
                addresses.stream().filter(Inet4Address.class::isInstance).count();
        var family = ipv4Count == addresses.size() ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6;
        boolean isLoopback = (ipv4Count == 0 || ipv4Count == addresses.size())
                && addresses.stream().allMatch(InetAddress::isLoopbackAddress);
        var localAddress = isLoopback ? new InetSocketAddress(addresses.getFirst(), 0) : null;
        for (int index = 0; index < socketCount; index++) {
            DatagramChannel channel = DatagramChannel.open(family);
            channels.add(channel);
            channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES)
                    .setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES)
                    .bind(localAddress)
                    .configureBlocking(false);
        }
    }

    public int getSocketCount() {
        return channels.size();
    }

    public ServerPort resolvePort(NodeAddress node, MessageKind kind) {
        Map<NodeAddress, ServerPort> ports = kind == MessageKind.BACKLOG_UPLOAD ? backlogPorts : devicePorts;
        ServerPort port = ports.get(node);
        if (port == null) {
            try {
                var address = new InetSocketAddress(InetAddress.getByName(node.host()), kind.selectUdpPort(node));
                port = portsByAddress.computeIfAbsent(address, _ -> new ServerPort(portsByAddress.size() + 1, address));
                ports.put(node, port);
            } catch (UnknownHostException e) {
                throw new UncheckedIOException("Cannot resolve node=" + node, e);
            }
        }
        return port;
    }

    /** A datagram that the kernel refuses is lost. */
    public void sendDatagram(int socketIndex, ServerPort destination, byte[] datagram) {
        sendBuffer.clear().put(datagram).flip();
        try {
            if (channels.get(socketIndex).send(sendBuffer, destination.address()) > 0) {
                sentCount++;
                return;
            }
        } catch (IOException _) {
            // For example, no route to a server that a fault has cut off.
        }
        dropCount++;
    }

    /** Receives a bounded number of datagrams from each socket, and returns whether more may be waiting. */
    public boolean pollDatagrams(Receiver receiver) {
        boolean hasMore = false;
        try {
            for (int socketIndex = 0; socketIndex < channels.size(); socketIndex++) {
                hasMore |= pollChannel(socketIndex, receiver);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return hasMore;
    }

    public DatagramCounts getCounts() {
        return new DatagramCounts(sentCount, receivedCount, dropCount);
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            channels.forEach(closer::register);
        }
    }

    private boolean pollChannel(int socketIndex, Receiver receiver) throws IOException {
        DatagramChannel channel = channels.get(socketIndex);
        for (int count = 0; count < MAX_DATAGRAMS_PER_POLL; count++) {
            SocketAddress address = channel.receive(receiveBuffer.clear());
            if (address == null) {
                return false;
            }
            ServerPort source = portsByAddress.get(address);
            if (source != null) {
                int length = receiveBuffer.position();
                receiveBuffer.get(0, receiveArray, 0, length);
                receivedCount++;
                receiver.receiveDatagram(source, socketIndex, receiveArray, length);
            }
        }
        return true;
    }
}
