package io.gridshed.connector.ocpp;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.connector.api.Adapter;
import io.gridshed.gateway.socket.HandshakeQueue;
import io.gridshed.server.node.ConnectionBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The port to which chargers connect: WebSockets over TLS, with a password for each charger (security profile 2). */
final class OcppServer implements Adapter {
    private static final int ACCEPT_QUEUE_LENGTH = 4096;
    private static final int MAX_THREAD_COUNT = 4;

    /** For the TLS handshake and the upgrade together. */
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("ocpp", /* daemon= */ true),
            NioIoHandler.newFactory());

    private final ConnectionBudget<Channel> budget = new ConnectionBudget<>(
            () -> ConnectionBudget.Limits.computeMqttLimits(ConnectionBudget.readOpenFileLimit(), Integer.MAX_VALUE),
            LOGIN_TIMEOUT,
            System::nanoTime,
            channel -> {
                var _ = channel.close();
            });

    private final Map<EventExecutor, HandshakeQueue> handshakeQueues = Maps.toMap(eventLoops, HandshakeQueue::new);
    private final int port;

    OcppServer(OcppContext context, InetSocketAddress address, Supplier<SslContext> tlsContext) throws IOException {
        ChannelFuture binding = HandshakeQueue.createBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_LENGTH)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        budget.addConnection(channel);
                        var _ = channel.closeFuture().addListener(_ -> budget.removeConnection(channel));
                        requireNonNull(handshakeQueues.get(channel.eventLoop()))
                                .addConnection(
                                        channel,
                                        () -> channel.pipeline()
                                                .addLast(
                                                        new FirstReadHandler(),
                                                        tlsContext.get().newHandler(channel.alloc()),
                                                        new HttpServerCodec(),
                                                        new HttpObjectAggregator(/* maxContentLength= */ 0),
                                                        new UpgradeHandler(context, budget)));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException("Cannot bind OCPP address=" + address + ": " + binding.cause(), binding.cause());
        }
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
        var _ = eventLoops.scheduleWithFixedDelay(budget::closeExcessConnections, 1, 1, TimeUnit.SECONDS);
        context.metrics().gauge("gridshed.ocpp.connections", budget, ConnectionBudget::getConnectionCount);
    }

    int getPort() {
        return port;
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private final class FirstReadHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            budget.markHandshaking(context.channel());
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
        }
    }
}
