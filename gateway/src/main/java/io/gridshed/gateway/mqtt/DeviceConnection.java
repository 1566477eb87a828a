package io.gridshed.gateway.mqtt;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.SessionReplacements;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection. Any thread may call the getters and the {@code schedule} methods. */
final class DeviceConnection extends SimpleChannelInboundHandler<MqttMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceConnection.class);
    private static final int RATE_WINDOW_SECONDS = 10;

    /** Leaves room for confirmations, pings and both kinds of upload beside the requests that the core admits. */
    private static final int PACKETS_PER_REQUEST = 4;

    /**
     * @param connectionNumber counts the node's connections in the order of their acceptance
     * @param maxPacketLength the client's Maximum Packet Size
     */
    record Login(DeviceIdentity device, long connectionNumber, boolean isVersion5, long maxPacketLength) {}

    private final ConnectionContext shared;
    private final Channel channel;
    private final Login login;
    private final MqttBinding binding;
    private final TopicFilters filters = new TopicFilters();
    private boolean hasSubscribed;
    private boolean isClosing;
    private long rateWindowNumber;
    private int windowPacketCount;

    DeviceConnection(ConnectionContext shared, Channel channel, Login login, MqttBinding binding) {
        this.shared = shared;
        this.channel = channel;
        this.login = login;
        this.binding = binding;
    }

    int getDeviceIndex() {
        return login.device().deviceIndex();
    }

    long getConnectionNumber() {
        return login.connectionNumber();
    }

    /** Publishes at QoS 0, unless the deadline passes first. The core repeats what the device does not confirm. */
    void schedulePublication(Downlink message, long writeDeadlineNanos) {
        channel.eventLoop().execute(() -> publishMessage(message, writeDeadlineNanos));
    }

    void scheduleDisconnect(Disconnect reason) {
        channel.eventLoop().execute(() -> disconnectDevice(reason));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        handlePacket(message);
    }

    /** Also accepts the packets that a closed connection had sent before its CONNACK. Call it on the event loop. */
    void handlePacket(MqttMessage message) {
        if (isClosing || disconnectIfRevoked()) {
            return;
        }
        if (isAboveRateLimit()) {
            shared.counters().incrementCount(GatewayCounter.MESSAGES_RATE_LIMITED);
            disconnectDevice(Disconnect.MESSAGE_RATE_TOO_HIGH);
        } else if (message.decoderResult().isFailure()) {
            shared.counters().incrementCount(GatewayCounter.MESSAGES_INVALID);
            disconnectDevice(Disconnect.MALFORMED_PACKET);
        } else {
            switch (message.fixedHeader().messageType()) {
                case PUBLISH -> handlePublish((MqttPublishMessage) message);
                case SUBSCRIBE -> handleSubscribe((MqttSubscribeMessage) message);
                case UNSUBSCRIBE -> handleUnsubscribe((MqttUnsubscribeMessage) message);
                case PINGREQ -> writePacket(MqttMessage.PINGRESP);
                case DISCONNECT -> closeChannel();
                default -> disconnectDevice(Disconnect.PROTOCOL_ERROR);
            }
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            disconnectDevice(Disconnect.KEEP_ALIVE_TIMEOUT);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug(
                "Closing the MQTT connection of deviceIndex={}", login.device().deviceIndex(), cause);
        closeChannel();
    }

    private void handlePublish(MqttPublishMessage publish) {
        String topic = publish.variableHeader().topicName();
        MqttQoS qos = publish.fixedHeader().qosLevel();
        if (!binding.ownsTopic(topic)) {
            shared.counters().incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
            disconnectDevice(Disconnect.NOT_AUTHORIZED);
            return;
        }
        if (qos == MqttQoS.EXACTLY_ONCE) {
            disconnectDevice(Disconnect.QOS_NOT_SUPPORTED);
            return;
        }
        try {
            submitUplink(binding.decodeUplink(new Publication(topic, ByteBufUtil.getBytes(publish.payload()))));
        } catch (MalformedMessageException e) {
            shared.counters().incrementCount(GatewayCounter.MESSAGES_INVALID);
            DeviceConnection target = findReplyTarget();
            if (target != null) {
                target.schedulePublication(
                        new Downlink.ErrorReport(String.valueOf(e.getMessage())),
                        shared.backend().getMonotonicNanos() + ControlTiming.DELIVERY_TIMEOUT.toNanos());
            }
        }
        if (qos == MqttQoS.AT_LEAST_ONCE) {
            writePacket(MqttMessageBuilders.pubAck()
                    .packetId(publish.variableHeader().packetId())
                    .build());
        }
    }

    /**
     * Fixes the reply's connection when the request arrives. On a later connection, a rebooted device could take the
     * reply for the answer to a newer request, and so trust an old state and an old time.
     */
    private void submitUplink(Uplink message) {
        DeviceConnection target = findReplyTarget();
        shared.backend()
                .submitUplink(
                        login.device(),
                        message,
                        shared.table(),
                        target == null ? (_, _) -> {} : target::schedulePublication);
    }

    private @Nullable DeviceConnection findReplyTarget() {
        return hasSubscribed
                ? this
                : shared.table().findSubscriber(login.device().deviceIndex());
    }

    private void handleSubscribe(MqttSubscribeMessage subscribe) {
        if (!channel.isActive()) {
            // It must neither replace the device's subscriber nor send its replies there.
            hasSubscribed = true;
            return;
        }
        MqttReasonCodes.SubAck refusal =
                login.isVersion5() ? MqttReasonCodes.SubAck.NOT_AUTHORIZED : MqttReasonCodes.SubAck.UNSPECIFIED_ERROR;
        List<MqttReasonCodes.SubAck> results = new ArrayList<>();
        for (MqttTopicSubscription subscription : subscribe.payload().topicSubscriptions()) {
            String filter = subscription.topicFilter();
            results.add(
                    binding.ownsTopic(filter) && filters.addFilter(filter)
                            ? MqttReasonCodes.SubAck.GRANTED_QOS_0
                            : refusal);
        }
        if (results.contains(MqttReasonCodes.SubAck.GRANTED_QOS_0)) {
            if (!hasSubscribed && shared.table().findSubscriber(login.device().deviceIndex()) != null) {
                SessionReplacements.recordReplacement(shared.counters(), login.device()::deviceId);
            }
            hasSubscribed = true;
            shared.table().addSubscriber(this);
        }
        writePacket(new MqttSubAckMessage(
                createHeader(MqttMessageType.SUBACK),
                MqttMessageIdVariableHeader.from(subscribe.variableHeader().messageId()),
                new MqttSubAckPayload(results.toArray(MqttReasonCodes.SubAck[]::new))));
    }

    private void handleUnsubscribe(MqttUnsubscribeMessage unsubscribe) {
        var reply = MqttMessageBuilders.unsubAck()
                .packetId(unsubscribe.variableHeader().messageId());
        for (String filter : unsubscribe.payload().topics()) {
            MqttReasonCodes.UnsubAck result = filters.removeFilter(filter)
                    ? MqttReasonCodes.UnsubAck.SUCCESS
                    : MqttReasonCodes.UnsubAck.NO_SUBSCRIPTION_EXISTED;
            if (login.isVersion5()) {
                reply.addReasonCode(result.byteValue());
            }
        }
        writePacket(reply.build());
    }

    private void publishMessage(Downlink message, long writeDeadlineNanos) {
        if (isClosing || disconnectIfRevoked()) {
            return;
        }
        Publication publication = binding.encodeDownlink(message);
        if (!filters.matchesTopic(publication.topic())) {
            return;
        }
        if (shared.backend().getMonotonicNanos() - writeDeadlineNanos >= 0) {
            shared.counters().incrementCount(GatewayCounter.WRITES_DROPPED);
            return;
        }
        ByteWriter packet = PublishPackets.encodePacket(publication, login.isVersion5());
        int packetLength = packet.getLength();
        if (packetLength > login.maxPacketLength()) {
            shared.counters().incrementCount(GatewayCounter.WRITES_DROPPED);
            if (!(message instanceof Downlink.ErrorReport)) {
                publishMessage(
                        new Downlink.ErrorReport("packet length=" + packetLength + " exceeds your Maximum Packet Size"),
                        writeDeadlineNanos);
            }
            return;
        }
        writePacket(channel.alloc().directBuffer(packetLength).writeBytes(packet.getArray(), 0, packetLength));
    }

    /** Closes a connection whose device has stopped reading, since a queue would grow and outlive the deadlines. */
    private void writePacket(Object packet) {
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(packet, channel.voidPromise());
        } else {
            shared.counters().incrementCount(GatewayCounter.WRITES_DROPPED);
            ReferenceCountUtil.release(packet);
            if (channel.isActive()) {
                closeChannel();
            }
        }
    }

    private boolean disconnectIfRevoked() {
        boolean isRevoked = shared.backend().isRevoked(login.device());
        if (isRevoked) {
            disconnectDevice(Disconnect.NOT_AUTHORIZED);
        }
        return isRevoked;
    }

    /** The core limits requests per device. This limit comes before the cost of parsing, and covers every packet. */
    private boolean isAboveRateLimit() {
        long windowNumber = Math.floorDiv(shared.backend().getMonotonicNanos(), RATE_WINDOW_SECONDS * 1_000_000_000L);
        if (windowNumber != rateWindowNumber) {
            rateWindowNumber = windowNumber;
            windowPacketCount = 0;
        }
        GatewaySettings settings = shared.settings();
        int requestCount = settings.deviceRequestBurst() + RATE_WINDOW_SECONDS * settings.deviceRequestsPerS();
        return ++windowPacketCount > PACKETS_PER_REQUEST * requestCount;
    }

    private void disconnectDevice(Disconnect reason) {
        if (login.isVersion5() && !isClosing) {
            writePacket(MqttMessageBuilders.disconnect()
                    .reasonCode(reason.byteValue())
                    .build());
        }
        closeChannel();
    }

    private void closeChannel() {
        isClosing = true;
        var _ = channel.close();
    }

    private static MqttFixedHeader createHeader(MqttMessageType type) {
        return new MqttFixedHeader(type, /* isDup= */ false, MqttQoS.AT_MOST_ONCE, /* isRetain= */ false, 0);
    }
}
