package io.gridshed.simulator.fleet.link;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.protocol.message.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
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
    private static final int SENDER_HASH_COUNT = 1 << 13;

    /** By the hash of a sender: the datagrams that it has queued since the last flush. */
    private final byte[] queuedCounts = new byte[SENDER_HASH_COUNT];

    private final List<ServerPort> portsByIndex = new ArrayList<>();
    private final List<BatchSocket> sockets = new ArrayList<>();
    private final List<SendQueue> sendQueues = new ArrayList<>();
    private final Map<AddressKey, ServerPort> portsByAddress = new HashMap<>();
    private final Map<NodeAddress, ServerPort> devicePorts = new HashMap<>();
    private final Map<NodeAddress, ServerPort> backlogPorts = new HashMap<>();
    private long receivedCount;

    private record AddressKey(long hostHigh, long hostLow, int port) {
        AddressKey(PeerAddress address) {
            this(address.getHostHigh(), address.getHostLow(), address.getPort());
        }
    }

    /** Receives datagrams from ports that some device has sent to. */
    public interface Receiver {
        /** {@code array} is valid only during the call. */
        void receiveDatagram(ServerPort source, int socketIndex, byte[] array, int length);
    }

    /**
     * @param serverHosts at least one. If all are loopback addresses of one family, the sockets bind to loopback alone.
     */
    public SharedSockets(int socketCount, Collection<String> serverHosts) throws IOException {
        List<InetAddress> addresses = new ArrayList<>();
        for (String host : serverHosts) {
            addresses.add(InetAddress.getByName(host));
        }
        long ipv4Count =
                addresses.stream().filter(Inet4Address.class::isInstance).count();
        boolean isLoopback = (ipv4Count == 0 || ipv4Count == addresses.size())
                && addresses.stream().allMatch(InetAddress::isLoopbackAddress);
        var localAddress = isLoopback ? new InetSocketAddress(addresses.getFirst(), 0) : new InetSocketAddress(0);
        var segments = new byte[BatchSocket.MAX_SEGMENTED_LENGTH];
        for (int index = 0; index < socketCount; index++) {
            sockets.add(SocketProvider.getDefault().bindSocket(localAddress));
            sendQueues.add(new SendQueue(sockets.getLast(), number -> portsByIndex.get(number - 1), segments));
        }
    }

    public int getSocketCount() {
        return sockets.size();
    }

    public ServerPort resolvePort(NodeAddress node, MessageKind kind) {
        Map<NodeAddress, ServerPort> ports = kind == MessageKind.BACKLOG_UPLOAD ? backlogPorts : devicePorts;
        ServerPort port = ports.get(node);
        if (port == null) {
            try {
                InetAddress host = InetAddress.getByName(node.host());
                var address = PeerAddress.fromSocketAddress(new InetSocketAddress(host, kind.selectUdpPort(node)));
                port = portsByAddress.computeIfAbsent(new AddressKey(address), _ -> {
                    portsByIndex.add(new ServerPort(portsByIndex.size() + 1, address, host.isLoopbackAddress()));
                    return portsByIndex.getLast();
                });
                ports.put(node, port);
            } catch (UnknownHostException e) {
                throw new UncheckedIOException("Cannot resolve node=" + node, e);
            }
        }
        return port;
    }

    /**
     * Queues a datagram until {@link #flushDatagrams}. One that the kernel then refuses is lost. Those of one {@code sender} from
     * one socket keep their order.
     */
    public void sendDatagram(int sender, int socketIndex, int portNumber, byte[] array, int offset, int length) {
        int hash = sender & (SENDER_HASH_COUNT - 1);
        if (queuedCounts[hash] == SendQueue.MAX_ROUND) {
            flushDatagrams();
        }
        sendQueues.get(socketIndex).addDatagram(queuedCounts[hash]++, portNumber, array, offset, length);
    }

    public void flushDatagrams() {
        sendQueues.forEach(SendQueue::flushDatagrams);
        Arrays.fill(queuedCounts, (byte) 0);
    }

    /** Receives at most {@link BatchSocket#BATCH_SIZE} datagrams from each socket, and returns whether more may be waiting. */
    public boolean pollDatagrams(Receiver receiver) {
        boolean hasMore = false;
        for (int socketIndex = 0; socketIndex < sockets.size(); socketIndex++) {
            hasMore |= pollSocket(socketIndex, receiver) == BatchSocket.BATCH_SIZE;
        }
        return hasMore;
    }

    public DatagramCounts getCounts() {
        return new DatagramCounts(
                sockets.stream().mapToLong(BatchSocket::getSentCount).sum(),
                receivedCount,
                sockets.stream().mapToLong(BatchSocket::getDroppedCount).sum());
    }

    @Override
    public void close() {
        sockets.forEach(BatchSocket::close);
    }

    private int pollSocket(int socketIndex, Receiver receiver) {
        return sockets.get(socketIndex).receiveDatagrams((array, length, sender) -> {
            ServerPort source = portsByAddress.get(new AddressKey(sender));
            if (source != null) {
                receivedCount++;
                receiver.receiveDatagram(source, socketIndex, array, length);
            }
        });
    }
}
