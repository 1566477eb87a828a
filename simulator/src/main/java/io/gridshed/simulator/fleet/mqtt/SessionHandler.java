package io.gridshed.simulator.fleet.mqtt;

import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.mqtt.Publication;
import io.netty.buffer.ByteBufUtil;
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
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client's side of an MQTT 5 connection with one subscription. Any refusal or error closes the connection. */
final class SessionHandler extends SimpleChannelInboundHandler<MqttMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(SessionHandler.class);

    private final DeviceCredentials credentials;
    private final String topicFilter;
    private final MqttSession.Listener listener;
    private final SocketDrainTracker drainTracker;

    SessionHandler(
            DeviceCredentials credentials,
            String topicFilter,
            MqttSession.Listener listener,
            SocketDrainTracker drainTracker) {
        this.credentials = credentials;
        this.topicFilter = topicFilter;
        this.listener = listener;
        this.drainTracker = drainTracker;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // The agent's syncs serve as keepalives, so the MQTT keepalive stays off.
        var _ = context.writeAndFlush(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId(credentials.deviceId())
                .cleanSession(true)
                .username(credentials.deviceId())
                .password(credentials.formatKey().getBytes(StandardCharsets.US_ASCII))
                .build());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        switch (message) {
            case MqttConnAckMessage ack
            when ack.variableHeader().connectReturnCode() == MqttConnectReturnCode.CONNECTION_ACCEPTED -> {
                var _ = context.writeAndFlush(MqttMessageBuilders.subscribe()
                        .messageId(1)
                        .addSubscription(MqttQoS.AT_MOST_ONCE, topicFilter)
                        .build());
            }
            case MqttSubAckMessage ack
            when ack.payload().reasonCodes().equals(List.of(MqttQoS.AT_MOST_ONCE.value())) -> listener.onSubscribed();
            case MqttPublishMessage publish ->
                listener.onPublication(
                        new Publication(publish.variableHeader().topicName(), ByteBufUtil.getBytes(publish.payload())),
                        drainTracker.getDrainedMicros());
            default -> closeConnection(context, message);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(context, cause);
    }

    private void closeConnection(ChannelHandlerContext context, Object reason) {
        LOG.debug("Closing the connection of deviceId={} after {}", credentials.deviceId(), reason);
        var _ = context.close();
    }
}
