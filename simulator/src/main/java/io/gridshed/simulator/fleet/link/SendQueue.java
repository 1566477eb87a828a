package io.gridshed.simulator.fleet.link;

import io.gridshed.gateway.socket.BatchSocket;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The datagrams that one socket is to send. Not thread-safe.
 *
 * <p>Those of equal length for one loopback port cross the network stack as one packet, which the kernel splits on this
 * thread before it reaches the server's socket. Toward another machine each is a packet of its own, since a virtual
 * network could deliver a segmented packet whole, and so spare the server work that real devices would cause.
 */
final class SendQueue {
    private static final int LENGTH_BITS = 16;
    private static final long WRITE_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(1);

    private final BatchSocket socket;
    private final List<ServerPort> destinations = new ArrayList<>();
    private final List<byte[]> datagrams = new ArrayList<>();
    /** From the high bits: the destination's number, the complement of the length, and the index in the two lists. */
    private final LongArrayList sortKeys = new LongArrayList();

    private final byte[] segments = new byte[BatchSocket.MAX_SEGMENTED_LENGTH];

    SendQueue(BatchSocket socket) {
        this.socket = socket;
    }

    void addDatagram(ServerPort destination, byte[] datagram) {
        long group = (long) destination.number() << LENGTH_BITS | ((1 << LENGTH_BITS) - 1 - datagram.length);
        sortKeys.add(group << Integer.SIZE | datagrams.size());
        destinations.add(destination);
        datagrams.add(datagram);
    }

    void flushDatagrams() {
        if (sortKeys.isEmpty()) {
            return;
        }
        Arrays.sort(sortKeys.elements(), 0, sortKeys.size());
        long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT_NANOS;
        int position = 0;
        while (position < sortKeys.size()) {
            position = sendPacket(position, deadlineNanos);
        }
        socket.flushDatagrams();
        sortKeys.clear();
        destinations.clear();
        datagrams.clear();
    }

    /** Sends the datagrams that can share a packet with the one at {@code startPosition}, and returns the next position. */
    private int sendPacket(int startPosition, long deadlineNanos) {
        int firstIndex = (int) sortKeys.getLong(startPosition);
        ServerPort destination = destinations.get(firstIndex);
        int segmentLength = datagrams.get(firstIndex).length;
        int maxCount = destination.isLoopback() ? Math.min(BatchSocket.BATCH_SIZE, segments.length / segmentLength) : 1;
        int endPosition = Math.min(sortKeys.size(), startPosition + maxCount);
        int position = startPosition;
        int length = 0;
        // Only the last segment may be shorter than the first.
        for (; position < endPosition && length == (position - startPosition) * segmentLength; position++) {
            int index = (int) sortKeys.getLong(position);
            if (destinations.get(index).number() != destination.number()) {
                break;
            }
            byte[] datagram = datagrams.get(index);
            System.arraycopy(datagram, 0, segments, length, datagram.length);
            length += datagram.length;
        }
        socket.sendSegments(segments, length, segmentLength, destination.address(), deadlineNanos);
        return position;
    }
}
