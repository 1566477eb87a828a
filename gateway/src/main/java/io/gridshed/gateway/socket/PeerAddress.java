package io.gridshed.gateway.socket;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/**
 * A reusable socket address, with the index of the local address to which that peer sent. Routers and connected sockets
 * drop a datagram from any other. The host is 16 bytes in two big-endian longs, and IPv4-mapped for IPv4. Not
 * thread-safe.
 */
public final class PeerAddress {
    /** The local index with which the kernel selects the source address. */
    public static final int DEFAULT_LOCAL_INDEX = 0;

    public static final int MAX_LOCAL_INDEX = 0xFF;

    private static final long IPV4_MAPPED_PREFIX = 0xFFFF_0000_0000L;

    private long hostHigh;
    private long hostLow;
    private int port;
    private int localIndex;

    /** {@code address} must be resolved. */
    public static PeerAddress fromSocketAddress(InetSocketAddress address) {
        var peer = new PeerAddress();
        peer.setAddress(address, DEFAULT_LOCAL_INDEX);
        return peer;
    }

    /** Returns the low 8 bytes of the IPv4-mapped form of {@code ipv4Host}, whose high 8 bytes are 0. */
    public static long mapIpv4Host(int ipv4Host) {
        return IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(ipv4Host);
    }

    public void setAddress(long hostHigh, long hostLow, int port, int localIndex) {
        this.hostHigh = hostHigh;
        this.hostLow = hostLow;
        this.port = port;
        this.localIndex = localIndex;
    }

    void setAddress(InetSocketAddress address, int localIndex) {
        ByteBuffer host = ByteBuffer.wrap(address.getAddress().getAddress());
        if (host.capacity() == Integer.BYTES) {
            setAddress(0, mapIpv4Host(host.getInt()), address.getPort(), localIndex);
        } else {
            setAddress(host.getLong(0), host.getLong(Long.BYTES), address.getPort(), localIndex);
        }
    }

    public void copyFrom(PeerAddress source) {
        setAddress(source.hostHigh, source.hostLow, source.port, source.localIndex);
    }

    public PeerAddress createCopy() {
        var copy = new PeerAddress();
        copy.copyFrom(this);
        return copy;
    }

    public long getHostHigh() {
        return hostHigh;
    }

    public long getHostLow() {
        return hostLow;
    }

    public int getPort() {
        return port;
    }

    /** Returns an index that is valid for all sockets of one {@link SocketProvider#bindSockets} call. */
    public int getLocalIndex() {
        return localIndex;
    }

    public boolean isIpv4() {
        return hostHigh == 0 && hostLow == mapIpv4Host((int) hostLow);
    }

    public InetSocketAddress toSocketAddress() {
        byte[] host = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(hostHigh)
                .putLong(hostLow)
                .array();
        try {
            // InetAddress turns an IPv4-mapped address into an Inet4Address.
            return new InetSocketAddress(InetAddress.getByAddress(host), port);
        } catch (UnknownHostException e) {
            throw new IllegalStateException("InetAddress refused length=" + host.length, e);
        }
    }

    @Override
    public String toString() {
        return toSocketAddress().toString();
    }
}
