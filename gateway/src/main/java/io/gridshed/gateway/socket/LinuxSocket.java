package io.gridshed.gateway.socket;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.gateway.socket.NativeBuffer.AF_INET;
import static io.gridshed.gateway.socket.NativeBuffer.AF_INET6;
import static io.gridshed.gateway.socket.NativeBuffer.SOCKADDR_SIZE;

import io.gridshed.gateway.socket.SystemCalls.Function;
import java.io.IOException;
import java.lang.ref.Reference;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A socket that moves a batch with one {@code recvmmsg} or {@code sendmmsg}, and allocates nothing once it is bound. */
final class LinuxSocket extends AbstractBatchSocket {
    private static final int SOCK_DGRAM = 2;
    private static final int SOCK_NONBLOCK = 0x800;
    private static final int SOCK_CLOEXEC = 0x80000;
    private static final int SOCKET_TYPE = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
    private static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_RCVBUF = 8;
    private static final int SO_REUSEPORT = 15;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
    private static final int IPV6_V6ONLY = 26;
    private static final int IPV6_RECVPKTINFO = 49;
    private static final int SIOCOUTQ = 0x5411;
    private static final int CLOSED_DESCRIPTOR = -1;

    /** What the kernel charges to a socket for one short datagram. */
    private static final int BYTES_PER_QUEUED_DATAGRAM = 832;

    private final SystemCalls system = new SystemCalls();
    private final int family;
    private final LongSupplier nanoClock;
    private final NativeBuffer addressArgument = new NativeBuffer(SOCKADDR_SIZE);
    private final NativeBuffer intArguments = new NativeBuffer(2 * Integer.BYTES);
    private final MessageVector received;
    private final byte[] receivedPayload = new byte[MAX_RECEIVED_LENGTH];
    private final PeerAddress sender = new PeerAddress();
    private final MessageVector pending;
    private final long[] pendingDeadlineNanos = new long[BATCH_SIZE];
    private final int[] pendingSegmentCounts = new int[BATCH_SIZE];
    private int descriptor;
    private @Nullable LinuxSocket responseSocket;
    private int pendingCount;
    private int pendingBytes;

    private LinuxSocket(int family, @Nullable LocalAddressTable localAddresses, LongSupplier nanoClock)
            throws IOException {
        this.family = family;
        this.nanoClock = nanoClock;
        received = new MessageVector(family, localAddresses);
        pending = new MessageVector(family, localAddresses);
        descriptor = system.callChecked(Function.SOCKET, family, SOCKET_TYPE, 0, 0, 0);
    }

    /**
     * As in the JDK, a wildcard address of either family serves both, unless the kernel lacks IPv6.
     *
     * @param localAddresses where to number the addresses that peers dial; null leaves the source address to the kernel
     */
    static LinuxSocket bindSocket(
            InetSocketAddress address,
            boolean isPortShared,
            @Nullable LocalAddressTable localAddresses,
            LongSupplier nanoClock)
            throws IOException {
        boolean isIpv6 =
                address.getAddress().isAnyLocalAddress() ? hasIpv6() : address.getAddress() instanceof Inet6Address;
        return bindSocket(isIpv6 ? AF_INET6 : AF_INET, address, isPortShared, localAddresses, nanoClock);
    }

    static LinuxSocket bindSocket(
            int family,
            InetSocketAddress address,
            boolean isPortShared,
            @Nullable LocalAddressTable localAddresses,
            LongSupplier nanoClock)
            throws IOException {
        var socket = new LinuxSocket(family, localAddresses, nanoClock);
        try {
            socket.setOptions(isPortShared, /* needsPacketInfo= */ localAddresses != null);
            socket.bindAddress(address);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return socket;
    }

    /**
     * Gives each of {@code sockets}, which share a port, a second socket that receives only CoAP responses. A kernel that refuses
     * the filter divides all datagrams among all sockets, which loses only the priority.
     *
     * @param sockets in the order of their binding
     */
    static void separateResponses(
            List<LinuxSocket> sockets, InetSocketAddress address, @Nullable LocalAddressTable localAddresses)
            throws IOException {
        for (LinuxSocket socket : sockets) {
            socket.responseSocket =
                    bindSocket(socket.family, address, /* isPortShared= */ true, localAddresses, socket.nanoClock);
        }
        LinuxSocket first = sockets.getFirst();
        NativeBuffer filter = ResponseFilter.createProgram(sockets.size());
        try {
            var _ = first.system.callFunction(
                    Function.SETSOCKOPT,
                    first.descriptor,
                    SOL_SOCKET,
                    SO_ATTACH_REUSEPORT_CBPF,
                    filter.getPointer(0),
                    ResponseFilter.HEADER_SIZE);
        } finally {
            Reference.reachabilityFence(filter);
        }
    }

    @Override
    public int receiveResponses(DatagramInput input) {
        return (responseSocket == null ? this : responseSocket).receiveDatagrams(input);
    }

    @Override
    public int receiveDatagrams(DatagramInput input) {
        checkState(descriptor != CLOSED_DESCRIPTOR, "The socket of UDP port=%s is closed", localPort);
        // An open, unconnected socket fails only with EAGAIN, EINTR or ENOMEM, which all mean that the caller polls
        // again.
        int count =
                SystemCalls.callWithoutErrno(Function.RECVMMSG, descriptor, received.getHeaderPointer(0), BATCH_SIZE);
        for (int index = 0; index < count; index++) {
            input.receiveDatagram(receivedPayload, received.readMessage(index, receivedPayload, sender), sender);
        }
        return count;
    }

    @Override
    public void sendSegments(
            byte[] array, int length, int segmentLength, PeerAddress destination, long writeDeadlineNanos) {
        int segmentCount = segmentLength < length ? Math.ceilDiv(length, segmentLength) : 1;
        if (family == AF_INET && !destination.isIpv4()) {
            droppedCount += segmentCount;
            return;
        }
        if (pendingCount == BATCH_SIZE || pendingBytes + length > MessageVector.PAYLOAD_CAPACITY) {
            flushDatagrams();
        }
        pending.writePayload(pendingCount, pendingBytes, array, length);
        pending.writeDestination(pendingCount, destination, segmentCount > 1 ? segmentLength : 0);
        pendingDeadlineNanos[pendingCount] = writeDeadlineNanos;
        pendingSegmentCounts[pendingCount] = segmentCount;
        pendingCount++;
        pendingBytes += length;
    }

    @Override
    public void flushDatagrams() {
        int index = 0;
        while (index < pendingCount) {
            int endIndex = index + sendMessages(index);
            if (endIndex == index) {
                droppedCount += pendingSegmentCounts[index++];
            }
            while (index < endIndex) {
                sentCount += pendingSegmentCounts[index++];
            }
        }
        pendingCount = 0;
        pendingBytes = 0;
    }

    @Override
    public int getQueuedCount() {
        intArguments.hostOrder.putInt(0, 0);
        var _ = SystemCalls.callWithoutErrno(Function.IOCTL, descriptor, SIOCOUTQ, intArguments.getPointer(0));
        return pendingCount + intArguments.hostOrder.getInt(0) / BYTES_PER_QUEUED_DATAGRAM;
    }

    /** The process reuses the descriptor's number, so no later call may name it. */
    @Override
    public void close() {
        var _ = system.callFunction(Function.CLOSE, descriptor, 0, 0, 0, 0);
        descriptor = CLOSED_DESCRIPTOR;
        if (responseSocket != null) {
            responseSocket.close();
        }
    }

    /**
     * Sends from {@code startIndex} up to the first message that the kernel refuses or whose deadline has passed, as in a
     * garbage collection. Returns the number sent.
     */
    private int sendMessages(int startIndex) {
        long nowNanos = nanoClock.getAsLong();
        int count = 0;
        while (startIndex + count < pendingCount && nowNanos - pendingDeadlineNanos[startIndex + count] < 0) {
            count++;
        }
        long headers = pending.getHeaderPointer(startIndex);
        return count == 0 ? 0 : SystemCalls.callWithoutErrno(Function.SENDMMSG, descriptor, headers, count);
    }

    private static boolean hasIpv6() {
        var system = new SystemCalls();
        int descriptor = system.callFunction(Function.SOCKET, AF_INET6, SOCKET_TYPE, 0, 0, 0);
        boolean isSupported = descriptor >= 0 || system.getErrorNumber() != SystemCalls.EAFNOSUPPORT;
        var _ = system.callFunction(Function.CLOSE, descriptor, 0, 0, 0, 0);
        return isSupported;
    }

    private void setOptions(boolean isPortShared, boolean needsPacketInfo) throws IOException {
        setOption(SOL_SOCKET, SO_REUSEPORT, isPortShared ? 1 : 0);
        setOption(SOL_SOCKET, SO_SNDBUF, REQUESTED_BUFFER_BYTES);
        setOption(SOL_SOCKET, SO_RCVBUF, REQUESTED_BUFFER_BYTES);
        // Linux doubles the value, to allow for its bookkeeping.
        receiveBufferBytes = getOption(SOL_SOCKET, SO_RCVBUF) / 2;
        if (family == AF_INET6) {
            setOption(MessageVector.IPPROTO_IPV6, IPV6_V6ONLY, 0);
            setOption(MessageVector.IPPROTO_IPV6, IPV6_RECVPKTINFO, needsPacketInfo ? 1 : 0);
        } else {
            setOption(MessageVector.IPPROTO_IP, MessageVector.IP_PKTINFO, needsPacketInfo ? 1 : 0);
        }
    }

    private void setOption(int level, int option, int value) throws IOException {
        intArguments.hostOrder.putInt(0, value);
        system.callChecked(Function.SETSOCKOPT, descriptor, level, option, intArguments.getPointer(0), Integer.BYTES);
    }

    private int getOption(int level, int option) throws IOException {
        intArguments.hostOrder.putInt(Integer.BYTES, Integer.BYTES);
        long lengthPointer = intArguments.getPointer(Integer.BYTES);
        system.callChecked(Function.GETSOCKOPT, descriptor, level, option, intArguments.getPointer(0), lengthPointer);
        return intArguments.hostOrder.getInt(0);
    }

    private void bindAddress(InetSocketAddress address) throws IOException {
        PeerAddress local = PeerAddress.fromSocketAddress(address);
        if (address.getAddress().isAnyLocalAddress()) {
            local.setAddress(0, 0, address.getPort(), PeerAddress.DEFAULT_LOCAL_INDEX);
        }
        int scopeId = address.getAddress() instanceof Inet6Address host ? host.getScopeId() : 0;
        long addressPointer = addressArgument.getPointer(0);
        addressArgument.writeSocketAddress(0, family, local, scopeId);
        system.callChecked(Function.BIND, descriptor, addressPointer, SOCKADDR_SIZE, 0, 0);
        intArguments.hostOrder.putInt(0, SOCKADDR_SIZE);
        system.callChecked(Function.GETSOCKNAME, descriptor, addressPointer, intArguments.getPointer(0), 0, 0);
        localPort = addressArgument.readPort(0);
    }
}
