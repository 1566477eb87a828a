package io.gridshed.simulator.fleet.mqtt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sun.management.UnixOperatingSystemMXBean;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Opens the MQTT and OCPP connections of one process, on its own I/O threads. Thread-safe. */
public final class MqttConnector implements Closeable {
    private static final int CONNECTIONS_PER_THREAD = 4000;
    private static final int RESERVED_FILE_COUNT = 1000;

    private final EventLoopGroup threads;
    private final SslContext tlsContext;
    private final Map<EventExecutor, SocketDrainTracker> drainTrackers;

    /** @param authorityFile the certificate of the only CA that devices trust, in PEM */
    public MqttConnector(Path authorityFile, int deviceCount) throws IOException {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && deviceCount > system.getMaxFileDescriptorCount() - RESERVED_FILE_COUNT) {
            throw new InvalidInputException(
                    "%d MQTT and OCPP devices need more than the limit of %d open files; lower their fractions or use more shards"
                            .formatted(deviceCount, system.getMaxFileDescriptorCount()));
        }
        tlsContext = createTlsContext(authorityFile);
        threads = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(deviceCount, CONNECTIONS_PER_THREAD),
                new DefaultThreadFactory("fleet-mqtt", /* daemon= */ true),
                NioIoHandler.newFactory());
        drainTrackers = Maps.toMap(threads, SocketDrainTracker::startTracking);
    }

    /** Offers X25519 alone, as a small device does. Netty's default adds ML-KEM, which few brokers accept. */
    public static SslContext createTlsContext(Path authorityFile) throws IOException {
        return SslContextBuilder.forClient()
                .trustManager(authorityFile.toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                .build();
    }

    /** Connects, logs in and subscribes in the background. */
    public MqttSession openSession(
            NodeAddress node, DeviceCredentials credentials, String topicFilter, MqttSession.Listener listener) {
        Channel channel = openChannel(
                node.host(),
                node.mqttPort(),
                drainTracker -> List.of(
                        new MqttDecoder(2 * MqttBinding.MAX_PAYLOAD_LENGTH),
                        MqttEncoder.INSTANCE,
                        new SessionHandler(credentials, topicFilter, listener, drainTracker)));
        var _ = channel.closeFuture().addListener(_ -> listener.onClosed());
        return new MqttSession(channel);
    }

    /** Starts a TLS connection, whose channel closes on a failure. */
    public Channel openChannel(
            String host, int port, Function<SocketDrainTracker, List<ChannelHandler>> handlerFactory) {
        return new Bootstrap()
                .group(threads)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SocketDrainTracker drainTracker = requireNonNull(drainTrackers.get(channel.eventLoop()));
                        channel.pipeline().addLast(drainTracker, tlsContext.newHandler(channel.alloc(), host, port));
                        handlerFactory.apply(drainTracker).forEach(channel.pipeline()::addLast);
                    }
                })
                .connect(host, port)
                .addListener((ChannelFutureListener) connection -> {
                    if (!connection.isSuccess()) {
                        closeChannel(connection.channel());
                    }
                })
                .channel();
    }

    /** Also accepts a channel that got no file descriptor, whose own {@code close} throws. */
    public static void closeChannel(Channel channel) {
        if (channel.isOpen()) {
            var _ = channel.close();
        }
    }

    @Override
    public void close() {
        var _ = threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
