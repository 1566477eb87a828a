package io.gridshed.gateway.mqtt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.client.config.TlsIdentity;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.socket.HandshakeQueue;
import io.gridshed.gateway.udp.UdpPorts;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.server.node.ConnectionBudget;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The MQTT port. Its own threads do TLS, framing and JSON, so that handshakes never delay a shard; they pass decoded
 * messages to the backend. Close it after the threads that drive the core.
 */
public final class MqttTransport implements AutoCloseable {
    /** The longest payload, and room for a topic and properties. */
    static final int MAX_PACKET_LENGTH = MqttBinding.MAX_PAYLOAD_LENGTH + 1024;

    private static final int ACCEPT_QUEUE_LENGTH = 4096;

    /** For the TLS handshake and the CONNECT packet together. */
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(15);

    /** Bytes that the kernel's send buffer had no room for. */
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(4096, 8192);

    private static final AttributeKey<Long> CONNECTION_NUMBER = AttributeKey.valueOf("gridshed.connectionNumber");

    private final ConnectionContext shared;
    private final Supplier<SslContext> tlsContext;
    private final EventLoopGroup eventLoops;
    private final ConnectionBudget<Channel> budget;
    private final Map<EventExecutor, HandshakeQueue> handshakeQueues;

    private MqttTransport(ConnectionContext shared, int threadCount, Supplier<SslContext> tlsContext) {
        this.shared = shared;
        this.tlsContext = tlsContext;
        SelectStrategyFactory strategies =
                () -> new BatchingSelectStrategy(shared.settings().pollIntervalMs());
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("gateway-mqtt", /* daemon= */ true),
                Epoll.isAvailable()
                        ? EpollIoHandler.newFactory(/* maxEvents= */ 0, strategies)
                        : NioIoHandler.newFactory(SelectorProvider.provider(), strategies));
        handshakeQueues = Maps.toMap(eventLoops, HandshakeQueue::new);
        budget = new ConnectionBudget<>(
                () -> ConnectionBudget.Limits.computeMqttLimits(
                        ConnectionBudget.readOpenFileLimit(), shared.settings().maxMqttConnectionCount()),
                LOGIN_TIMEOUT,
                System::nanoTime,
                channel -> {
                    shared.counters().incrementCount(GatewayCounter.MQTT_CONNECTIONS_REFUSED);
                    var _ = channel.close();
                });
        var _ = eventLoops.scheduleWithFixedDelay(budget::closeExcessConnections, 1, 1, TimeUnit.SECONDS);
    }

    /** Listens on {@code address} with the process's certificate and its PKCS #8 key. */
    public static MqttTransport startTransport(
            MqttBackend backend,
            GatewaySettings settings,
            GatewayCounters counters,
            InetSocketAddress address,
            Path certificateFile,
            Path keyFile)
            throws IOException {
        // A context with a key manager would convert the key again for each handshake.
        Supplier<SslContext> tlsContext = TlsIdentity.followFiles(
                certificateFile,
                keyFile,
                identity -> SslContextBuilder.forServer(identity.key(), identity.chain())
                        .protocols("TLSv1.3", "TLSv1.2")
                        // A task would only return to the same event loop, and enter the handshake a second time.
                        .option(OpenSslContextOption.USE_TASKS, false)
                        .build());
        var transport = new MqttTransport(
                new ConnectionContext(new ConnectionTable(), backend, settings, counters),
                settings.computeShardCount(UdpPorts.PROCESSOR_COUNT),
                tlsContext);
        ChannelFuture binding = HandshakeQueue.createBootstrap()
                .group(transport.eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_LENGTH)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_LIMITS)
                .handler(new ConnectionNumberer())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        transport.initializeConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            transport.close();
            throw new IOException("Cannot bind MQTT address=" + address + ": " + binding.cause(), binding.cause());
        }
        return transport;
    }

    /** Returns the number of open connections, authenticated or not. */
    public int getConnectionCount() {
        return budget.getConnectionCount();
    }

    public void registerMetrics(MeterRegistry metrics) {
        Gauge.builder("gridshed.gateway.mqtt.connections", this::getConnectionCount)
                .register(metrics);
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void initializeConnection(Channel channel) {
        channel.pipeline()
                .addLast(new LoginHandler(
                        shared, budget, channel.attr(CONNECTION_NUMBER).get()));
        requireNonNull(handshakeQueues.get(channel.eventLoop()))
                .addConnection(
                        channel,
                        () -> channel.pipeline()
                                .addFirst(
                                        tlsContext.get().newHandler(channel.alloc()),
                                        new MqttDecoder(MAX_PACKET_LENGTH),
                                        MqttEncoder.INSTANCE));
    }

    /** Numbers connections on the accepting thread, where their order is that of their arrival. */
    private static final class ConnectionNumberer extends ChannelInboundHandlerAdapter {
        private long connectionNumber;

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            ((Channel) accepted).attr(CONNECTION_NUMBER).set(++connectionNumber);
            context.fireChannelRead(accepted);
        }
    }
}
