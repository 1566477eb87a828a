package io.gridshed.gateway.socket;

/** Takes the datagrams of one socket, on the thread that reads it. */
@FunctionalInterface
public interface DatagramInput {
    /** Takes the first {@code length} bytes of {@code array}. Both objects are valid only during the call. */
    void receiveDatagram(byte[] array, int length, PeerAddress sender);

    /** Ends a series of {@link #receiveDatagram} calls. Until then, the datagrams may wait in this object. */
    default void flushDatagrams() {}
}
