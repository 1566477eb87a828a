package io.gridshed.gateway.mqtt;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.server.node.ConnectionBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Handles a connection until its CONNECT packet has authenticated a device, then hands it to {@link DeviceConnection}. */
final class LoginHandler extends SimpleChannelInboundHandler<MqttMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(LoginHandler.class);
    private static final RateLimiter WARNING_LIMITER = RateLimiter.create(0.1);

    /** Replaces a longer keep alive, and 0, so that the connections of vanished devices end. */
    private static final int MAX_KEEP_ALIVE_SECONDS = 600;

    private static final int BARRIER_POLL_MILLIS = 50;

    /** A client may send packets before its CONNACK. More than these during a barrier close the connection. */
    private static final int MAX_EARLY_PACKET_COUNT = 160;

    private static final int MAX_EARLY_BYTES = 4 * MqttTransport.MAX_PACKET_LENGTH;

    private record PendingLogin(MqttConnectMessage connect, MqttBackend.LoginCheck check) {}

    private final ConnectionContext shared;
    private final ConnectionBudget<Channel> budget;
    private final long connectionNumber;
    private final ArrayDeque<MqttMessage> earlyPackets = new ArrayDeque<>(0);
    private int earlyBytes;
    private @Nullable PendingLogin pendingLogin;
    private boolean isRefused;

    LoginHandler(ConnectionContext shared, ConnectionBudget<Channel> budget, long connectionNumber) {

        this.shared = shared;
        this.budget = budget;
        this.connectionNumber = connectionNumber;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel channel = context.channel();
        budget.addConnection(channel);
        channel.closeFuture().addListener(_ -> budget.removeConnection(channel));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!earlyPackets.isEmpty()) {
            // Without an accepted login, the end of the pipeline releases the packet.
            context.fireChannelRead(earlyPackets.removeFirst());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        if (isRefused) {
            return;
        }
        boolean hasConnectPacket = pendingLogin != null;
        Throwable failure = message.decoderResult().cause();
        earlyBytes +=
                hasConnectPacket && failure == null ? message.fixedHeader().remainingLength() : 0;
        if (hasConnectPacket && earlyPackets.size() < MAX_EARLY_PACKET_COUNT && earlyBytes <= MAX_EARLY_BYTES) {
            earlyPackets.addLast(ReferenceCountUtil.retain(message));
        } else if (!hasConnectPacket && failure == null && message instanceof MqttConnectMessage connect) {
            pendingLogin = new PendingLogin(
                    connect,
                    shared.backend()
                            .startLogin(
                                    requireNonNullElse(connect.payload().userName(), ""),
                                    requireNonNullElse(connect.payload().passwordInBytes(), new byte[0])));
            decideAfterBarrier(context, pendingLogin);
        } else {
            isRefused = true;
            shared.counters().incrementCount(GatewayCounter.MESSAGES_INVALID);
            if (failure instanceof MqttUnacceptableProtocolVersionException) {
                refuseLogin(context, MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
            } else if (failure instanceof MqttIdentifierRejectedException) {
                refuseLogin(context, MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED);
            } else {
                var _ = context.close();
            }
        }
    }

    /** A closed connection is outside the budget, so its packets are kept only under a key that this node already has. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        PendingLogin login = pendingLogin;
        if (login != null
                && !isRefused
                && !earlyPackets.isEmpty()
                && authenticateDevice(context.channel(), login) != null) {
            List<MqttMessage> packets = List.copyOf(earlyPackets);
            earlyPackets.clear();
            handlePacketsAfterBarrier(context.channel(), login, packets);
        }
        context.fireChannelInactive();
    }

    private void handlePacketsAfterBarrier(Channel closedChannel, PendingLogin login, List<MqttMessage> packets) {
        BarrierWait.State state = login.check().pollState();
        if (state == BarrierWait.State.PENDING) {
            var _ = closedChannel
                    .eventLoop()
                    .schedule(
                            () -> handlePacketsAfterBarrier(closedChannel, login, packets),
                            BARRIER_POLL_MILLIS,
                            TimeUnit.MILLISECONDS);
            return;
        }
        try {
            DeviceConnection connection =
                    state == BarrierWait.State.COMPLETED ? authenticateDevice(closedChannel, login) : null;
            if (connection != null) {
                packets.forEach(connection::handlePacket);
            }
        } finally {
            packets.forEach(ReferenceCountUtil::release);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        shared.counters().incrementCount(GatewayCounter.MQTT_HANDSHAKES_FAILED);
        LOG.atLevel(WARNING_LIMITER.tryAcquire() ? Level.WARN : Level.DEBUG)
                .log(
                        "The MQTT handshake of address={} failed: {}",
                        context.channel().remoteAddress(),
                        Ascii.truncate(cause.toString(), 200, "..."));
        var _ = context.close();
    }

    /** The barrier brings in a key's revocation. Only a registry that is proven current may refuse a key, which ends a client's retries. */
    private void decideAfterBarrier(ChannelHandlerContext context, PendingLogin login) {
        if (isRefused || !context.channel().isActive()) {
            return;
        }
        MqttConnectMessage connect = login.connect();
        switch (login.check().pollState()) {
            case PENDING -> {
                var _ = context.executor()
                        .schedule(() -> decideAfterBarrier(context, login), BARRIER_POLL_MILLIS, TimeUnit.MILLISECONDS);
            }
            case TIMED_OUT -> {
                // Refusals would raise the client's backoff, and so delay a cancel once the majority is back.
                if (!login.check().hasCaughtUp() || !tryAcceptLogin(context, login)) {
                    refuseAsUnavailable(context, connect);
                }
            }
            case COMPLETED -> {
                if (tryAcceptLogin(context, login)) {
                    return;
                }
                if (login.check().mayBecomeValid()) {
                    refuseAsUnavailable(context, connect);
                } else {
                    shared.counters().incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
                    refuseLogin(
                            context,
                            isVersion5(connect)
                                    ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD
                                    : MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD);
                }
            }
        }
    }

    /** Returns a connection that no table or pipeline has yet, or null if the credentials are not known to be valid. */
    private @Nullable DeviceConnection authenticateDevice(Channel channel, PendingLogin login) {
        DeviceIdentity device = login.check().findIdentity();
        if (device == null) {
            return null;
        }
        MqttConnectMessage connect = login.connect();
        return new DeviceConnection(
                shared,
                channel,
                new DeviceConnection.Login(device, connectionNumber, isVersion5(connect), getMaxPacketLength(connect)),
                new MqttBinding(device.deviceId()));
    }

    /** Returns false, without an answer, if this node's registry does not have the credentials. */
    private boolean tryAcceptLogin(ChannelHandlerContext context, PendingLogin login) {
        MqttConnectMessage connect = login.connect();
        DeviceConnection connection = authenticateDevice(context.channel(), login);
        if (connection == null) {
            return false;
        }
        if (!budget.tryActivate(context.channel())) {
            shared.counters().incrementCount(GatewayCounter.MQTT_CONNECTIONS_REFUSED);
            refuseAsUnavailable(context, connect);
            return true;
        }
        int requestedSeconds = connect.variableHeader().keepAliveTimeSeconds();
        int keepAliveSeconds =
                requestedSeconds == 0 ? MAX_KEEP_ALIVE_SECONDS : Math.min(requestedSeconds, MAX_KEEP_ALIVE_SECONDS);
        shared.table().addConnection(connection);
        context.channel().closeFuture().addListener(_ -> shared.table().removeConnection(connection));
        context.pipeline()
                .addLast(new IdleStateHandler(keepAliveSeconds * 1500L, 0, 0, TimeUnit.MILLISECONDS), connection);
        var _ = context.writeAndFlush(createAcceptance(connect, keepAliveSeconds));
        context.pipeline().remove(this);
        return true;
    }

    private static boolean isVersion5(MqttConnectMessage connect) {
        return connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
    }

    private static long getMaxPacketLength(MqttConnectMessage connect) {
        return connect.variableHeader().properties().getProperty(MqttProperties.MAXIMUM_PACKET_SIZE)
                        instanceof MqttProperties.IntegerProperty property
                ? Integer.toUnsignedLong(property.value())
                : Long.MAX_VALUE;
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

    private void refuseAsUnavailable(ChannelHandlerContext context, MqttConnectMessage connect) {
        refuseLogin(
                context,
                isVersion5(connect)
                        ? MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5
                        : MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE);
    }

    private void refuseLogin(ChannelHandlerContext context, MqttConnectReturnCode code) {
        isRefused = true;
        context.writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
                .addListener(ChannelFutureListener.CLOSE);
    }
}
