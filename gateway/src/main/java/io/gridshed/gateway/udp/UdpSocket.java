package io.gridshed.gateway.udp;

import io.gridshed.gateway.coap.DatagramInput;
import io.gridshed.gateway.coap.DatagramOutput;
import io.gridshed.gateway.coap.RoutedAddress;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.protocol.coap.Coap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One UDP socket of a port for each local address. It gathers outgoing datagrams into one system call. One thread uses it. */
final class UdpSocket implements DatagramOutput {
    private static final Logger LOG = LoggerFactory.getLogger(UdpSocket.class);

    private record PendingDatagram(int offset, int length, InetSocketAddress destination, long writeDeadlineNanos) {}

    private final List<DatagramChannel> channels;
    private final LongSupplier nanoClock;
    private final GatewayCounters counters;
    private final List<PendingDatagram> pendingDatagrams = new ArrayList<>();
    private final byte[] pendingBytes = new byte[Worker.BATCH_SIZE * Coap.MAX_DATAGRAM_LENGTH];
    private int pendingLength;
    private long receivedCount;

    UdpSocket(List<DatagramChannel> channels, LongSupplier nanoClock, GatewayCounters counters) {
        this.channels = channels;
        this.nanoClock = nanoClock;
        this.counters = counters;
    }

    /** Binds one channel. Called on the thread of {@code eventLoop}, which must run for the result to complete. */
    ChannelFuture bindChannel(int localIndex, EventLoop eventLoop, InetSocketAddress address, DatagramInput input) {
        DatagramChannel channel = channels.get(localIndex);
        channel.pipeline().addLast(new SimpleChannelInboundHandler<DatagramPacket>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                receivedCount++;
                if (packet.content().readableBytes() > Coap.MAX_DATAGRAM_LENGTH) {
                    counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
                } else {
                    InetSocketAddress sender = packet.sender();
                    input.receiveDatagram(
                            ByteBufUtil.getBytes(packet.content()),
                            localIndex == 0
                                    ? sender
                                    : new RoutedAddress(sender.getAddress(), sender.getPort(), localIndex));
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (cause instanceof IOException) {
                    // Such as an unreachable destination. The socket stays usable.
                    counters.incrementCount(GatewayCounter.WRITES_DROPPED);
                    LOG.debug("I/O error on address={}", address, cause);
                } else {
                    LOG.error("Cannot handle a datagram on address={}", address, cause);
                }
            }
        });
        eventLoop.register(channel).syncUninterruptibly();
        return channel.bind(address);
    }

    long getReceivedCount() {
        return receivedCount;
    }

    @Override
    public void sendDatagram(byte[] array, int length, InetSocketAddress destination, long writeDeadlineNanos) {
        if (pendingDatagrams.size() == Worker.BATCH_SIZE) {
            flushDatagrams();
        }
        System.arraycopy(array, 0, pendingBytes, pendingLength, length);
        pendingDatagrams.add(new PendingDatagram(pendingLength, length, destination, writeDeadlineNanos));
        pendingLength += length;
    }

    /** Writes the gathered datagrams, except those whose deadline passed meanwhile, as in a garbage collection. */
    void flushDatagrams() {
        if (pendingDatagrams.isEmpty()) {
            return;
        }
        ByteBuf buffer =
                channels.getFirst().alloc().directBuffer(pendingLength).writeBytes(pendingBytes, 0, pendingLength);
        int writtenChannelMask = 0;
        long nowNanos = nanoClock.getAsLong();
        for (PendingDatagram datagram : pendingDatagrams) {
            int localIndex = RoutedAddress.getLocalIndex(datagram.destination());
            DatagramChannel channel = channels.get(localIndex);
            // While the kernel's buffer is full, Netty would queue without bound and without regard to the deadlines.
            // Only the state before this batch counts, since any unflushed write makes a channel unwritable.
            boolean isWritable = (writtenChannelMask & 1 << localIndex) != 0 || channel.isWritable();
            if (isWritable && nowNanos - datagram.writeDeadlineNanos() < 0) {
                writtenChannelMask |= 1 << localIndex;
                var packet = new DatagramPacket(
                        buffer.retainedSlice(datagram.offset(), datagram.length()), datagram.destination());
                var _ = channel.write(packet, channel.voidPromise());
            } else {
                counters.incrementCount(GatewayCounter.WRITES_DROPPED);
            }
        }
        for (int mask = writtenChannelMask; mask != 0; mask &= mask - 1) {
            channels.get(Integer.numberOfTrailingZeros(mask)).flush();
        }
        buffer.release();
        pendingDatagrams.clear();
        pendingLength = 0;
    }
}
