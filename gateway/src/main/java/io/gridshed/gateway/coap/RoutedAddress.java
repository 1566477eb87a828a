package io.gridshed.gateway.coap;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * A device's address, with the index of the local address to which it sent. Routers and connected sockets drop a
 * datagram from any other. A plain {@link InetSocketAddress} stands for index 0.
 */
public final class RoutedAddress extends InetSocketAddress {
    private static final long serialVersionUID = 1;

    private final int localIndex;

    public RoutedAddress(InetAddress host, int port, int localIndex) {
        super(host, port);
        this.localIndex = localIndex;
    }

    public static int getLocalIndex(InetSocketAddress address) {
        return address instanceof RoutedAddress routed ? routed.localIndex : 0;
    }
}
