package io.gridshed.gateway.socket;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** One channel for each local address, whose position is the local index. It sends at once. */
final class PortableSocket extends AbstractBatchSocket {
    private final List<DatagramChannel> channels = new ArrayList<>();
    private final LongSupplier nanoClock;
    private final ByteBuffer received = ByteBuffer.allocate(MAX_RECEIVED_LENGTH);
    private final PeerAddress sender = new PeerAddress();
    private int lastReadIndex;

    private PortableSocket(int localPort, LongSupplier nanoClock) {
        this.localPort = localPort;
        this.nanoClock = nanoClock;
    }

    static PortableSocket bindSocket(List<InetAddress> hosts, int port, boolean isPortShared, LongSupplier nanoClock)
            throws IOException {
        var socket = new PortableSocket(port, nanoClock);
        try {
            for (InetAddress host : hosts) {
                socket.bindChannel(host, isPortShared);
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return socket;
    }

    @Override
    public int receiveDatagrams(DatagramInput input) {
        int count = 0;
        try {
            // The first channel rotates, so that a busy address cannot starve the others.
            for (int step = 0; step < channels.size() && count < BATCH_SIZE; step++) {
                lastReadIndex = (lastReadIndex + 1) % channels.size();
                DatagramChannel channel = channels.get(lastReadIndex);
                while (count < BATCH_SIZE && channel.receive(received.clear()) instanceof InetSocketAddress source) {
                    sender.setAddress(source, lastReadIndex);
                    input.receiveDatagram(received.array(), received.position(), sender);
                    count++;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot receive on UDP port=" + localPort, e);
        }
        return count;
    }

    @Override
    public void sendSegments(
            byte[] array, int length, int segmentLength, PeerAddress destination, long writeDeadlineNanos) {
        DatagramChannel channel = channels.get(destination.getLocalIndex());
        InetSocketAddress address = destination.toSocketAddress();
        for (int offset = 0; offset < length; offset += segmentLength) {
            var segment = ByteBuffer.wrap(array, offset, Math.min(segmentLength, length - offset));
            if (nanoClock.getAsLong() - writeDeadlineNanos < 0 && trySend(channel, segment, address)) {
                sentCount++;
            } else {
                droppedCount++;
            }
        }
    }

    @Override
    public void flushDatagrams() {}

    @Override
    public void close() {
        channels.forEach(channel -> channel.socket().close());
    }

    private void bindChannel(InetAddress host, boolean isPortShared) throws IOException {
        DatagramChannel channel = DatagramChannel.open();
        channels.add(channel);
        if (isPortShared) {
            channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
        }
        channel.setOption(StandardSocketOptions.SO_RCVBUF, REQUESTED_BUFFER_BYTES)
                .setOption(StandardSocketOptions.SO_SNDBUF, REQUESTED_BUFFER_BYTES)
                .bind(new InetSocketAddress(host, localPort))
                .configureBlocking(false);
        localPort = channel.socket().getLocalPort();
        receiveBufferBytes = channel.getOption(StandardSocketOptions.SO_RCVBUF);
    }

    private static boolean trySend(DatagramChannel channel, ByteBuffer datagram, InetSocketAddress destination) {
        try {
            return channel.send(datagram, destination) > 0;
        } catch (IOException | UnsupportedAddressTypeException _) {
            // Such as an unreachable destination. The socket stays usable.
            return false;
        }
    }
}
