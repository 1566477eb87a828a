package io.gridshed.gateway.socket;

/** The sending side of one socket. One thread calls it. */
@FunctionalInterface
public interface DatagramOutput {
    /**
     * Sends the first {@code length} bytes of {@code array} without blocking, or drops them. Both objects are valid only
     * during the call.
     *
     * @param writeDeadlineNanos the monotonic time from which the datagram must not be written to the socket
     */
    void sendDatagram(byte[] array, int length, PeerAddress destination, long writeDeadlineNanos);

    /** Returns about how many short datagrams wait in the kernel for the network interface, or 0 if that is unknown. */
    default int getQueuedCount() {
        return 0;
    }
}
