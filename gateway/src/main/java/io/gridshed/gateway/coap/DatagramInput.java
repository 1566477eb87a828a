package io.gridshed.gateway.coap;

import java.net.InetSocketAddress;

/** Takes the datagrams of one socket, on the thread of that socket's worker. */
@FunctionalInterface
public interface DatagramInput {
    /** Queues {@code datagram} for the worker that owns its device. The caller must not change the array afterwards. */
    void receiveDatagram(byte[] datagram, InetSocketAddress sender);
}
