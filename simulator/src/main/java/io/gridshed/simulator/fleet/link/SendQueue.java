package io.gridshed.simulator.fleet.link;

import com.google.common.primitives.Bytes;
import io.gridshed.gateway.socket.BatchSocket;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * The datagrams that one socket is to send. Not thread-safe.
 *
 * <p>Those of equal length for one loopback port cross the network stack as one packet, which the kernel splits on this
 * thread before it reaches the server's socket. Toward another machine each is a packet of its own, since a virtual
 * network could deliver a segmented packet whole, and so spare the server work that real devices would cause.
 */
final class SendQueue {
    static final int MAX_ROUND = 127;

    private static final int LENGTH_BITS = 11;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int PORT_SHIFT = Integer.SIZE + LENGTH_BITS;
    private static final long WRITE_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(1);

    private final BatchSocket socket;
    private final IntFunction<ServerPort> ports;
    private final byte[] segments;

    /** From the high bits: the round, the destination's number, the complement of the length, and the offset in {@link #datagrams}. */
    private final LongArrayList sortKeys = new LongArrayList();

    private byte[] datagrams = new byte[0];
    private int usedLength;

    /** @param segments is overwritten by each flush, and has {@link BatchSocket#MAX_SEGMENTED_LENGTH} bytes */
    SendQueue(BatchSocket socket, IntFunction<ServerPort> ports, byte[] segments) {
        this.socket = socket;
        this.ports = ports;
        this.segments = segments;
    }

    /** @param round at most {@link #MAX_ROUND}; a flush sends a lower round before a higher one, and each in any order */
    void addDatagram(int round, int portNumber, byte[] array, int offset, int length) {
        long group = (long) round << ServerPort.NUMBER_BITS | portNumber;
        sortKeys.add(group << PORT_SHIFT | (long) (LENGTH_MASK - length) << Integer.SIZE | usedLength);
        datagrams = Bytes.ensureCapacity(datagrams, usedLength + length, usedLength);
        System.arraycopy(array, offset, datagrams, usedLength, length);
        usedLength += length;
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
        usedLength = 0;
    }

    /** Sends the datagrams that can share a packet with the one at {@code startPosition}, and returns the next position. */
    private int sendPacket(int startPosition, long deadlineNanos) {
        long firstKey = sortKeys.getLong(startPosition);
        ServerPort destination = ports.apply((int) (firstKey >>> PORT_SHIFT) & ServerPort.MAX_NUMBER);
        int segmentLength = getLength(firstKey);
        int maxCount = destination.isLoopback() ? Math.min(BatchSocket.BATCH_SIZE, segments.length / segmentLength) : 1;
        int endPosition = Math.min(sortKeys.size(), startPosition + maxCount);
        int position = startPosition;
        int length = 0;
        // Only the last segment may be shorter than the first.
        for (; position < endPosition && length == (position - startPosition) * segmentLength; position++) {
            long key = sortKeys.getLong(position);
            if (key >>> PORT_SHIFT != firstKey >>> PORT_SHIFT) {
                break;
            }
            System.arraycopy(datagrams, (int) key, segments, length, getLength(key));
            length += getLength(key);
        }
        socket.sendSegments(segments, length, segmentLength, destination.address(), deadlineNanos);
        return position;
    }

    private static int getLength(long sortKey) {
        return LENGTH_MASK - ((int) (sortKey >>> Integer.SIZE) & LENGTH_MASK);
    }
}
