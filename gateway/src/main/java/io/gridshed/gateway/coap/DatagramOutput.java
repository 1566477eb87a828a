package io.gridshed.gateway.coap;

import java.net.InetSocketAddress;

/** The socket of one shard or backlog worker. Only that worker's thread calls it. */
@FunctionalInterface
public interface DatagramOutput {
    /**
     * Sends a copy of the first {@code length} bytes of {@code array} without blocking, or drops them.
     *
     * @param writeDeadlineNanos the monotonic time after which the datagram must not be written to the socket
     */
    void sendDatagram(byte[] array, int length, InetSocketAddress destination, long writeDeadlineNanos);
}
