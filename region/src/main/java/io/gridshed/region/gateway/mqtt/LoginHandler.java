package io.gridshed.region.gateway.mqtt;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.region.gateway.shard.GatewayCore;
import io.gridshed.region.gateway.shard.GatewayCounter;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles a connection until its CONNECT packet has authenticated a device, then hands it to {@link DeviceConnection}. */
final class LoginHandler extends SimpleChannelInboundHandler<MqttMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(LoginHandler.class);

    /** For the TLS handshake and the CONNECT packet together. */
    private static final int LOGIN_TIMEOUT_SECONDS = 15;

    /** Replaces a longer keep alive, and 0, so that the connections of vanished devices end. */
    private static final int MAX_KEEP_ALIVE_SECONDS = 600;

    private final GatewayCore core;
    private final ConnectionTable table;
    private final byte[] deviceSecret;
    private final long connectionNumber;
    private @Nullable Future<?> loginTimeout;
    private boolean isRefused;

    LoginHandler(GatewayCore core, ConnectionTable table, byte[] deviceSecret, long connectionNumber) {
        this.core = core;
        this.table = table;
        this.deviceSecret = deviceSecret;
        this.connectionNumber = connectionNumber;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Runnable closeChannel = () -> {
            var _ = context.close();
        };
        loginTimeout = context.executor().schedule(closeChannel, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (loginTimeout != null) {
            loginTimeout.cancel(false);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        if (!isRefused && message.decoderResult().isSuccess() && message instanceof MqttConnectMessage connect) {
            handleConnect(context, connect);
        } else {
            isRefused = true;
            core.getCounters().incrementCount(GatewayCounter.MESSAGES_INVALID);
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug(
                "Closing the MQTT connection from address={}", context.channel().remoteAddress(), cause);
        var _ = context.close();
    }

    private void handleConnect(ChannelHandlerContext context, MqttConnectMessage connect) {
        boolean isVersion5 = connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
        DeviceRegistry registry = core.getRegistry();
        String deviceId = connect.payload().userName();
        byte[] password = connect.payload().passwordInBytes();
        int deviceIndex =
                deviceId == null || password == null ? DeviceIdTable.NOT_FOUND : registry.findDeviceIndex(deviceId);
        int keyGeneration = deviceIndex == DeviceIdTable.NOT_FOUND ? 0 : registry.getKeyGeneration(deviceIndex);
        if (deviceIndex == DeviceIdTable.NOT_FOUND
                || !MqttBinding.isPasswordValid(
                        new DeviceKeyDeriver(deviceSecret).deriveKey(deviceId, keyGeneration), password)) {
            refuseLogin(context, isVersion5);
            return;
        }
        int requestedSeconds = connect.variableHeader().keepAliveTimeSeconds();
        int keepAliveSeconds =
                requestedSeconds == 0 ? MAX_KEEP_ALIVE_SECONDS : Math.min(requestedSeconds, MAX_KEEP_ALIVE_SECONDS);
        var connection = new DeviceConnection(
                core,
                table,
                context.channel(),
                new DeviceConnection.Login(deviceIndex, keyGeneration, connectionNumber, isVersion5),
                new MqttBinding(deviceId));
        table.addConnection(connection);
        context.channel().closeFuture().addListener(_ -> table.removeConnection(connection));
        context.pipeline()
                .addLast(new IdleStateHandler(keepAliveSeconds * 1500L, 0, 0, TimeUnit.MILLISECONDS), connection);
        var _ = context.writeAndFlush(createAcceptance(connect, keepAliveSeconds));
        context.pipeline().remove(this);
    }

    private MqttMessage createAcceptance(MqttConnectMessage connect, int keepAliveSeconds) {
        return MqttMessageBuilders.connAck()
                .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
                .properties(properties -> {
                    properties
                            .maximumQos((byte) 1)
                            .maximumPacketSize(MqttTransport.MAX_PACKET_LENGTH)
                            .serverKeepAlive(keepAliveSeconds)
                            .sessionExpiryInterval(0)
                            .subscriptionIdentifiersAvailable(false)
                            .sharedSubscriptionAvailable(false)
                            .wildcardSubscriptionAvailable(true);
                    if (connect.payload().clientIdentifier().isEmpty()) {
                        properties.assignedClientId("connection" + connectionNumber);
                    }
                })
                .build();
    }

    private void refuseLogin(ChannelHandlerContext context, boolean isVersion5) {
        isRefused = true;
        core.getCounters().incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
        MqttConnectReturnCode code = isVersion5
                ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD
                : MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD;
        context.writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
                .addListener(ChannelFutureListener.CLOSE);
    }
}
