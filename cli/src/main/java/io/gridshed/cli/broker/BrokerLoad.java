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
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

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
    private final int deviceCount;
    private final List<BrokerClient> devices = new ArrayList<>();
    private final List<Backend> backends = new ArrayList<>();

    /** Commands every {@link #BACKEND_COUNT}th device. Its fields belong to its connection's event loop. */
    private final class Backend {
        private final int firstDevice;
        private final BrokerClient client;
        private MqttQoS qos = MqttQoS.AT_MOST_ONCE;
        private int nextDevice;
        private int unconfirmedCount;
        private CompletableFuture<Void> round = new CompletableFuture<>();

        Backend(int firstDevice) {
            this.firstDevice = firstDevice;
            client = connectClient("backend" + firstDevice, (_, _) -> {
                        unconfirmedCount--;
                        publishCommands();
                    })
                    .join();
        }

        CompletableFuture<Void> startRound(MqttQoS roundQos) {
            var newRound = new CompletableFuture<Void>();
            client.runTask(() -> {
                round = newRound;
                qos = roundQos;
                nextDevice = firstDevice;
                publishCommands();
            });
            return newRound;
        }

        private void publishCommands() {
            while (nextDevice < deviceCount && unconfirmedCount < MAX_UNCONFIRMED_PER_BACKEND) {
                client.publishMessage("device" + nextDevice, qos, COMMAND_BYTES);
                nextDevice += BACKEND_COUNT;
                unconfirmedCount++;
            }
            if (unconfirmedCount == 0) {
                round.complete(null);
            }
        }
    }

    BrokerLoad(InetSocketAddress address, SslContext tls, int deviceCount) {
        this.address = address;
        this.tls = tls;
        this.deviceCount = deviceCount;
    }

    /** Closes the devices' earlier connections, and returns when every device has subscribed on a new one. */
    void connectDevices() {
        devices.stream().map(BrokerClient::closeConnection).toList().forEach(Future::syncUninterruptibly);
        devices.clear();
        List<CompletableFuture<BrokerClient>> batch = new ArrayList<>();
        for (int device = 0; device < deviceCount; device++) {
            String backendTopic = "backend" + device % BACKEND_COUNT;
            batch.add(connectClient(
                    "device" + device, (client, qos) -> client.publishMessage(backendTopic, qos, CONFIRMATION_BYTES)));
            if (batch.size() == CONNECT_BATCH_SIZE || device == deviceCount - 1) {
                batch.forEach(connection -> devices.add(connection.join()));
                batch.clear();
            }
        }
    }

    void connectBackends() {
        for (int index = 0; index < BACKEND_COUNT; index++) {
            backends.add(new Backend(index));
        }
    }

    /** Sends one command to every device, and returns when all have confirmed. */
    void runRound(MqttQoS qos) {
        backends.stream()
                .map(backend -> backend.startRound(qos))
                .toList()
                .forEach(round ->
                        round.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join());
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private CompletableFuture<BrokerClient> connectClient(
            String topic, BiConsumer<BrokerClient, MqttQoS> messageListener) {
        var result = new CompletableFuture<BrokerClient>();
        var _ = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var client = new BrokerClient(channel, topic, messageListener);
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
