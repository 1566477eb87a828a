package io.gridshed.cli.broker;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Devices and backend connections on a broker. A backend publishes a command, and the device a confirmation. */
final class BrokerLoad implements AutoCloseable {
    // The approximate sizes of Gridshed's JSON payloads.
    private static final int COMMAND_BYTES = 256;
    private static final int CONFIRMATION_BYTES = 64;

    private static final int BACKEND_COUNT = 4;
    private static final int MAX_UNCONFIRMED_PER_BACKEND = 500;
    private static final int CONNECT_BATCH_SIZE = 50;
    private static final long TIMEOUT_SECONDS = 60;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(BACKEND_COUNT, NioIoHandler.newFactory());
    private final InetSocketAddress address;
    private final SslContext tls;
    private final MqttQoS qos;
    private final int deviceCount;
    private final List<Backend> backends = new ArrayList<>();

    /** Commands every {@link #BACKEND_COUNT}th device. Its fields belong to its connection's event loop. */
    private final class Backend {
        private final int firstDevice;
        private final BrokerClient client;
        private int nextDevice;
        private int unconfirmedCount;
        private CompletableFuture<Void> round = new CompletableFuture<>();

        Backend(int firstDevice) {
            this.firstDevice = firstDevice;
            client = connectClient("backend" + firstDevice, _ -> {
                        unconfirmedCount--;
                        publishCommands();
                    })
                    .join();
        }

        CompletableFuture<Void> startRound() {
            var newRound = new CompletableFuture<Void>();
            client.runTask(() -> {
                round = newRound;
                nextDevice = firstDevice;
                publishCommands();
            });
            return newRound;
        }

        private void publishCommands() {
            while (nextDevice < deviceCount && unconfirmedCount < MAX_UNCONFIRMED_PER_BACKEND) {
                client.publishMessage("device" + nextDevice, COMMAND_BYTES);
                nextDevice += BACKEND_COUNT;
                unconfirmedCount++;
            }
            if (unconfirmedCount == 0) {
                round.complete(null);
            }
        }
    }

    BrokerLoad(InetSocketAddress address, SslContext tls, MqttQoS qos, int deviceCount) {
        this.address = address;
        this.tls = tls;
        this.qos = qos;
        this.deviceCount = deviceCount;
    }

    /** Returns when every device and backend has subscribed. */
    void connectClients() {
        List<CompletableFuture<?>> batch = new ArrayList<>();
        for (int device = 0; device < deviceCount; device++) {
            String backendTopic = "backend" + device % BACKEND_COUNT;
            batch.add(connectClient(
                    "device" + device, client -> client.publishMessage(backendTopic, CONFIRMATION_BYTES)));
            if (batch.size() == CONNECT_BATCH_SIZE || device == deviceCount - 1) {
                batch.forEach(CompletableFuture::join);
                batch.clear();
            }
        }
        for (int index = 0; index < BACKEND_COUNT; index++) {
            backends.add(new Backend(index));
        }
    }

    /** Sends one command to every device, and returns when all have confirmed. */
    void runRound() {
        backends.stream()
                .map(Backend::startRound)
                .toList()
                .forEach(round ->
                        round.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join());
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private CompletableFuture<BrokerClient> connectClient(String topic, Consumer<BrokerClient> messageListener) {
        var result = new CompletableFuture<BrokerClient>();
        var _ = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var client = new BrokerClient(channel, topic, qos, messageListener);
                        channel.pipeline()
                                .addLast(tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()))
                                .addLast(MqttEncoder.INSTANCE, new MqttDecoder(), client);
                        var _ = client.getSubscription().whenComplete((_, failure) -> {
                            if (failure == null) {
                                result.complete(client);
                            } else {
                                result.completeExceptionally(failure);
                            }
                        });
                    }
                })
                .connect(address)
                .addListener(connection -> {
                    if (!connection.isSuccess()) {
                        result.completeExceptionally(connection.cause());
                    }
                });
        return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
