package io.gridshed.gateway.udp;

import io.gridshed.gateway.shard.Worker;
import io.gridshed.protocol.coap.Coap;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.StandardSocketOptions;
import java.nio.channels.spi.SelectorProvider;

/** The two Netty transports on which a gateway runs. */
public enum SocketProvider {
    /** Linux only. It reads and writes many datagrams per system call. */
    EPOLL,
    NIO;

    /** The kernel grants at most {@code net.core.rmem_max} and {@code net.core.wmem_max}. */
    static final int SOCKET_BUFFER_BYTES = 4 << 20;

    /** A thread reads more than it processes per pass, so that a burst waits in the queues and not in the socket. */
    static final int MAX_DATAGRAMS_PER_PASS = 4 * Worker.BATCH_SIZE;

    /** Above the longest valid datagram, so that an oversized one is not mistaken for it after truncation. */
    private static final int RECEIVE_LENGTH = Coap.MAX_DATAGRAM_LENGTH + 8;

    public static SocketProvider getDefault() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    public IoHandlerFactory createIoHandlerFactory() {
        return createIoHandlerFactory(DefaultSelectStrategyFactory.INSTANCE);
    }

    public IoHandlerFactory createIoHandlerFactory(SelectStrategyFactory strategies) {
        return this == EPOLL
                ? EpollIoHandler.newFactory(/* maxEvents= */ 0, strategies)
                : NioIoHandler.newFactory(SelectorProvider.provider(), strategies);
    }

    public Class<? extends ServerChannel> getServerChannelType() {
        return this == EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** Returns an unbound channel. Several can bind one port, which also multiplies the port's receive buffer. */
    DatagramChannel createDatagramChannel(boolean isPortShared) {
        DatagramChannel channel;
        int readLength = RECEIVE_LENGTH;
        if (this == EPOLL) {
            var epollChannel = new EpollDatagramChannel();
            epollChannel.config().setReusePort(isPortShared).setMaxDatagramPayloadSize(RECEIVE_LENGTH);
            readLength *= Worker.BATCH_SIZE;
            channel = epollChannel;
        } else {
            channel = new NioDatagramChannel();
            channel.config().setOption(NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT), isPortShared);
        }
        channel.config()
                .setReceiveBufferSize(SOCKET_BUFFER_BYTES)
                .setSendBufferSize(SOCKET_BUFFER_BYTES)
                .setWriteBufferWaterMark(new WriteBufferWaterMark(1, 1))
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(readLength).maxMessagesPerRead(MAX_DATAGRAMS_PER_PASS));
        return channel;
    }
}
