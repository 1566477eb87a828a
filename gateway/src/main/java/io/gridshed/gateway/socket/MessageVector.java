package io.gridshed.gateway.socket;

import static io.gridshed.gateway.socket.BatchSocket.BATCH_SIZE;
import static io.gridshed.gateway.socket.NativeBuffer.AF_INET;
import static io.gridshed.gateway.socket.NativeBuffer.SOCKADDR_SIZE;

import io.gridshed.gateway.socket.LocalAddressTable.LocalAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An array of {@code struct mmsghdr} for one direction, with the addresses, control messages and payloads to which it
 * points. Offsets are those of 64-bit Linux, under the names of recvmmsg(2), cmsg(3), ip(7) and ipv6(7).
 */
final class MessageVector {
    static final int IPPROTO_IP = 0;
    static final int IPPROTO_IPV6 = 41;
    static final int IP_PKTINFO = 8;
    static final int PAYLOAD_CAPACITY = BATCH_SIZE * BatchSocket.MAX_RECEIVED_LENGTH;

    private static final int IPV6_PKTINFO = 50;
    private static final int IPPROTO_UDP = 17;
    private static final int UDP_SEGMENT = 103;

    private static final int MSG_NAME = 0;
    private static final int MSG_NAMELEN = 8;
    private static final int MSG_IOV = 16;
    private static final int MSG_IOVLEN = 24;
    private static final int MSG_CONTROL = 32;
    private static final int MSG_CONTROLLEN = 40;
    private static final int MSG_LEN = 56;
    private static final int MMSGHDR_SIZE = 64;

    private static final int CMSG_LEVEL = 8;
    private static final int CMSG_TYPE = 12;
    private static final int CMSG_DATA = 16;
    private static final int IPI_SPEC_DST = 4;
    private static final int IN_PKTINFO_SIZE = 12;
    private static final int IPI6_IFINDEX = 16;
    private static final int IN6_PKTINFO_SIZE = 20;

    /** Each message's metadata is a {@code struct iovec}, a socket address and its control messages. */
    private static final int IOV_BASE = 0;

    private static final int IOV_LEN = 8;
    private static final int NAME = 16;
    private static final int CONTROL = 48;
    private static final int METADATA_SIZE = 128;
    private static final int PAYLOADS = BATCH_SIZE * (MMSGHDR_SIZE + METADATA_SIZE);

    private final NativeBuffer memory = new NativeBuffer(PAYLOADS + PAYLOAD_CAPACITY);
    private final ByteBuffer fields = memory.hostOrder;
    private final int family;
    private final @Nullable LocalAddressTable localAddresses;

    /** @param localAddresses null unless the socket reports the destination address of each datagram */
    MessageVector(int family, @Nullable LocalAddressTable localAddresses) {
        this.family = family;
        this.localAddresses = localAddresses;
        for (int index = 0; index < BATCH_SIZE; index++) {
            int header = index * MMSGHDR_SIZE;
            int metadata = getMetadataOffset(index);
            fields.putLong(header + MSG_NAME, memory.getPointer(metadata + NAME))
                    .putInt(header + MSG_NAMELEN, SOCKADDR_SIZE)
                    .putLong(header + MSG_IOV, memory.getPointer(metadata + IOV_BASE))
                    .putLong(header + MSG_IOVLEN, 1)
                    .putLong(header + MSG_CONTROL, memory.getPointer(metadata + CONTROL))
                    .putLong(header + MSG_CONTROLLEN, METADATA_SIZE - CONTROL);
            setPayloadRange(index, index * BatchSocket.MAX_RECEIVED_LENGTH, BatchSocket.MAX_RECEIVED_LENGTH);
        }
    }

    long getHeaderPointer(int index) {
        return memory.getPointer(index * MMSGHDR_SIZE);
    }

    /** Copies a received message, prepares its header for the next call, and returns its length. */
    int readMessage(int index, byte[] payload, PeerAddress sender) {
        int header = index * MMSGHDR_SIZE;
        int length = fields.getInt(header + MSG_LEN);
        fields.get(PAYLOADS + index * BatchSocket.MAX_RECEIVED_LENGTH, payload, 0, length);
        memory.readSocketAddress(getMetadataOffset(index) + NAME, family, readLocalIndex(index), sender);
        fields.putLong(header + MSG_CONTROLLEN, METADATA_SIZE - CONTROL);
        return length;
    }

    /** Copies {@code payload[0..length)} to {@code payloadOffset} of the {@link #PAYLOAD_CAPACITY} bytes. */
    void writePayload(int index, int payloadOffset, byte[] payload, int length) {
        fields.put(PAYLOADS + payloadOffset, payload, 0, length);
        setPayloadRange(index, payloadOffset, length);
    }

    /** @param segmentLength 0 for a single datagram */
    void writeDestination(int index, PeerAddress destination, int segmentLength) {
        int metadata = getMetadataOffset(index);
        int controlEnd = metadata + CONTROL;
        int scopeId = 0;
        if (localAddresses != null && destination.getLocalIndex() != PeerAddress.DEFAULT_LOCAL_INDEX) {
            LocalAddress source = localAddresses.getAddress(destination.getLocalIndex());
            scopeId = source.scopeId();
            controlEnd = writeSourceAddress(controlEnd, source);
        }
        if (segmentLength > 0) {
            fields.putChar(controlEnd + CMSG_DATA, (char) segmentLength);
            controlEnd = writeControlHeader(controlEnd, IPPROTO_UDP, UDP_SEGMENT, Character.BYTES);
        }
        memory.writeSocketAddress(metadata + NAME, family, destination, scopeId);
        fields.putLong(index * MMSGHDR_SIZE + MSG_CONTROLLEN, (long) controlEnd - metadata - CONTROL);
    }

    /** The packet information is the only control message that the socket has enabled. */
    private int readLocalIndex(int index) {
        if (localAddresses == null || fields.getLong(index * MMSGHDR_SIZE + MSG_CONTROLLEN) == 0) {
            return PeerAddress.DEFAULT_LOCAL_INDEX;
        }
        int metadata = getMetadataOffset(index);
        int hostOffset = metadata + CONTROL + CMSG_DATA + (family == AF_INET ? IPI_SPEC_DST : 0);
        return localAddresses.internAddress(
                memory.readHostHigh(hostOffset, family),
                memory.readHostLow(hostOffset, family),
                memory.readScopeId(metadata + NAME, family));
    }

    /** Returns the offset of the next control message. Interface index 0 leaves the route to the kernel. */
    private int writeSourceAddress(int offset, LocalAddress source) {
        int data = offset + CMSG_DATA;
        if (family == AF_INET) {
            memory.networkOrder.putInt(data, 0).putInt(data + IPI_SPEC_DST, (int) source.hostLow());
            return writeControlHeader(offset, IPPROTO_IP, IP_PKTINFO, IN_PKTINFO_SIZE);
        }
        memory.writeIpv6Host(data, source.hostHigh(), source.hostLow());
        fields.putInt(data + IPI6_IFINDEX, 0);
        return writeControlHeader(offset, IPPROTO_IPV6, IPV6_PKTINFO, IN6_PKTINFO_SIZE);
    }

    /** Returns the offset of the next control message. */
    private int writeControlHeader(int offset, int level, int type, int dataLength) {
        fields.putLong(offset, (long) CMSG_DATA + dataLength)
                .putInt(offset + CMSG_LEVEL, level)
                .putInt(offset + CMSG_TYPE, type);
        return offset + CMSG_DATA + Math.ceilDiv(dataLength, Long.BYTES) * Long.BYTES;
    }

    private void setPayloadRange(int index, int payloadOffset, int length) {
        int metadata = getMetadataOffset(index);
        fields.putLong(metadata + IOV_BASE, memory.getPointer(PAYLOADS + payloadOffset))
                .putLong(metadata + IOV_LEN, length);
    }

    private static int getMetadataOffset(int index) {
        return BATCH_SIZE * MMSGHDR_SIZE + index * METADATA_SIZE;
    }
}
