package io.gridshed.gateway.socket;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Zeroed native memory, and the layout of Linux's socket addresses in it. It uses byte buffers because their accessors
 * need no inlining, whereas those of a memory segment are slow until C2 has compiled their caller.
 */
final class NativeBuffer {
    static final int AF_INET = 2;
    static final int AF_INET6 = 10;

    /** The size of {@code sockaddr_in6}. An IPv4 socket accepts this length too. */
    static final int SOCKADDR_SIZE = 28;

    private static final int SIN_PORT = 2;
    private static final int SIN_ADDR = 4;
    private static final int SIN6_ADDR = 8;
    private static final int SIN6_SCOPE_ID = 24;

    /** Two views of the same bytes. */
    final ByteBuffer hostOrder;

    final ByteBuffer networkOrder;
    private final long baseAddress;

    NativeBuffer(int capacity) {
        networkOrder = ByteBuffer.allocateDirect(capacity);
        hostOrder = networkOrder.duplicate().order(ByteOrder.nativeOrder());
        baseAddress = MemorySegment.ofBuffer(networkOrder).address();
    }

    /** The pointer is valid while this object is reachable. */
    long getPointer(int offset) {
        return baseAddress + offset;
    }

    /** With {@code AF_INET}, {@code address} must be an IPv4 address. */
    void writeSocketAddress(int offset, int family, PeerAddress address, int scopeId) {
        hostOrder.putShort(offset, (short) family);
        networkOrder.putChar(offset + SIN_PORT, (char) address.getPort());
        if (family == AF_INET) {
            networkOrder.putInt(offset + SIN_ADDR, (int) address.getHostLow());
        } else {
            writeIpv6Host(offset + SIN6_ADDR, address.getHostHigh(), address.getHostLow());
            hostOrder.putInt(offset + SIN6_SCOPE_ID, scopeId);
        }
    }

    void writeIpv6Host(int offset, long hostHigh, long hostLow) {
        networkOrder.putLong(offset, hostHigh).putLong(offset + Long.BYTES, hostLow);
    }

    void readSocketAddress(int offset, int family, int localIndex, PeerAddress target) {
        int hostOffset = offset + (family == AF_INET ? SIN_ADDR : SIN6_ADDR);
        target.setAddress(
                readHostHigh(hostOffset, family), readHostLow(hostOffset, family), readPort(offset), localIndex);
    }

    int readPort(int socketAddressOffset) {
        return networkOrder.getChar(socketAddressOffset + SIN_PORT);
    }

    int readScopeId(int socketAddressOffset, int family) {
        return family == AF_INET ? 0 : hostOrder.getInt(socketAddressOffset + SIN6_SCOPE_ID);
    }

    long readHostHigh(int hostOffset, int family) {
        return family == AF_INET ? 0 : networkOrder.getLong(hostOffset);
    }

    long readHostLow(int hostOffset, int family) {
        return family == AF_INET
                ? PeerAddress.mapIpv4Host(networkOrder.getInt(hostOffset))
                : networkOrder.getLong(hostOffset + Long.BYTES);
    }
}
