package io.gridshed.cli.broker;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** One MQTT 3.1.1 connection that subscribes to the topic named like its client identifier. */
final class BrokerClient extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int MAX_PACKET_ID = 65_535;

    private final Channel channel;
    private final String topic;
    private final BiConsumer<BrokerClient, MqttQoS> messageListener;
    private final CompletableFuture<Void> subscription = new CompletableFuture<>();
    private int lastPacketId;

    /** @param messageListener called on the connection's event loop; what it publishes is flushed afterwards */
    BrokerClient(Channel channel, String topic, BiConsumer<BrokerClient, MqttQoS> messageListener) {
        this.channel = channel;
        this.topic = topic;
        this.messageListener = messageListener;
    }

    CompletableFuture<Void> getSubscription() {
        return subscription;
    }

    Future<?> closeConnection() {
        return channel.close();
    }

    /** Runs {@code task} on the connection's event loop, and flushes what it has published. */
    void runTask(Runnable task) {
        channel.eventLoop().execute(() -> {
            task.run();
            channel.flush();
        });
    }

    /** Call it on the connection's event loop. */
    void publishMessage(String destinationTopic, MqttQoS qos, int payloadBytes) {
        lastPacketId = lastPacketId % MAX_PACKET_ID + 1;
        writeMessage(MqttMessageBuilders.publish()
                .topicName(destinationTopic)
                .qos(qos)
                .messageId(lastPacketId)
                .payload(Unpooled.wrappedBuffer(new byte[payloadBytes]))
                .build());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        writeMessage(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_3_1_1)
                .clientId(topic)
                .cleanSession(true)
                .keepAlive(3600)
                .build());
        channel.flush();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) throws IOException {
        switch (message) {
            case MqttConnAckMessage reply -> {
                MqttConnectReturnCode code = reply.variableHeader().connectReturnCode();
                if (code != MqttConnectReturnCode.CONNECTION_ACCEPTED) {
                    throw new IOException("The broker refused client " + topic + " with " + code);
                }
                writeMessage(MqttMessageBuilders.subscribe()
                        .messageId(MAX_PACKET_ID)
                        .addSubscription(MqttQoS.AT_LEAST_ONCE, topic)
                        .build());
            }
            case MqttSubAckMessage _ -> subscription.complete(null);
            case MqttPublishMessage publication -> {
                if (publication.fixedHeader().qosLevel() == MqttQoS.AT_LEAST_ONCE) {
                    writeMessage(MqttMessageBuilders.pubAck()
                            .packetId(publication.variableHeader().packetId())
                            .build());
                }
                messageListener.accept(this, publication.fixedHeader().qosLevel());
            }
            default -> {}
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        channel.flush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        subscription.completeExceptionally(cause);
        var _ = context.close();
    }

    private void writeMessage(MqttMessage message) {
        var _ = channel.write(message);
    }
}
