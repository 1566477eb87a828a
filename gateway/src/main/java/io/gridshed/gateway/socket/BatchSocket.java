package io.gridshed.gateway.socket;

import io.gridshed.protocol.coap.Coap;

/** A bound, non-blocking UDP socket. What it sends may wait until {@link #flushDatagrams}. Not thread-safe. */
public interface BatchSocket extends DatagramOutput, AutoCloseable {
    /** The most datagrams of one {@link #receiveDatagrams}, and the most segments of one {@link #sendSegments}. */
    int BATCH_SIZE = 64;

    /** A longer datagram is truncated to this length, which exceeds that of any valid one. */
    int MAX_RECEIVED_LENGTH = Coap.MAX_DATAGRAM_LENGTH + 8;

    /** The most bytes of one {@link #sendSegments}. */
    int MAX_SEGMENTED_LENGTH = 65_000;

    /** What a socket asks for in each direction. Linux grants at most {@code net.core.rmem_max} and {@code wmem_max}. */
    int REQUESTED_BUFFER_BYTES = 4 << 20;

    /** Passes the waiting datagrams to {@code input} and returns their number. Below {@link #BATCH_SIZE}, none is left. */
    int receiveDatagrams(DatagramInput input);

    /**
     * The same for CoAP responses, if they have a queue of their own, which a flood of requests then cannot fill. Otherwise it is
     * {@link #receiveDatagrams}. A reader must call both.
     */
    default int receiveResponses(DatagramInput input) {
        return receiveDatagrams(input);
    }

    /**
     * Sends {@code array[0..length)} as datagrams of {@code segmentLength} bytes, of which the last may be shorter. On
     * Linux they pass the network stack as one packet ({@code UDP_SEGMENT}).
     */
    void sendSegments(byte[] array, int length, int segmentLength, PeerAddress destination, long writeDeadlineNanos);

    @Override
    default void sendDatagram(byte[] array, int length, PeerAddress destination, long writeDeadlineNanos) {
        sendSegments(array, length, length, destination, writeDeadlineNanos);
    }

    void flushDatagrams();

    /** Returns the number of datagrams that the kernel has accepted. */
    long getSentCount();

    /** Returns the number of datagrams that missed their deadline, found the send buffer full or had no route. */
    long getDroppedCount();

    int getLocalPort();

    /** Returns how much of {@link #REQUESTED_BUFFER_BYTES} the kernel granted for received datagrams. */
    int getReceiveBufferBytes();

    @Override
    void close();
}
