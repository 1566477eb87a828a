package io.gridshed.gateway.mqtt;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_ACCEPTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.SimulatedGateway;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.server.node.ConnectionBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

/** The answers to a CONNECT packet, and the properties that it sets. All durations are simulated time. */
class LoginTest {
    private static final int MAX_PACKET_LENGTH = 4096;

    private final SimulatedGateway gateway = new SimulatedGateway();
    private final ConnectionTable table = new ConnectionTable();
    private final ConnectionBudget<Channel> budget = new ConnectionBudget<>(
            () -> new ConnectionBudget.Limits(100, 100), Duration.ofSeconds(15), () -> 0, connection -> {
                var _ = connection.close();
            });

    @Test
    void countsAFailedHandshake() {
        EmbeddedChannel channel = openChannel();

        channel.pipeline().fireExceptionCaught(new SSLException("not an SSL/TLS record"));

        assertThat(channel.isOpen()).isFalse();
        assertThat(gateway.getCore().getCounters().getCount(GatewayCounter.MQTT_HANDSHAKES_FAILED))
                .isOne();
    }

    @Test
    void judgesNoKeyBeforeItHasCaughtUp() {
        DeviceCredentials revoked = gateway.getCredentials();
        gateway.setCutOff(true);
        gateway.rotateKey();

        assertThat(readReturnCode(logIn())).isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);
        assertThat(readReturnCode(logIn(revoked, MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);

        gateway.setCutOff(false);
        assertThat(readReturnCode(logIn(revoked, MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD);
    }

    @Test
    void acceptsAValidKeyWithoutAMajority() {
        gateway.completeBarrier();
        gateway.setCutOff(true);

        assertThat(readReturnCode(logIn(gateway.getCredentials(), MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_ACCEPTED);
    }

    @Test
    void servesNoKeyWhoseRevocationItHasMissed() {
        DeviceCredentials revoked = gateway.getCredentials();
        gateway.completeBarrier();
        gateway.setCutOff(true);
        gateway.rotateKey();
        EmbeddedChannel channel = logIn(revoked, MAX_PACKET_LENGTH);

        assertThat(sendSync(channel)).singleElement().asString().contains("unavailable");
        gateway.setCutOff(false);
        runForThreeSeconds(channel);
        sendSync(channel);

        assertThat(channel.isOpen()).isFalse();
        assertThat(gateway.isDeviceObserved()).isFalse();
    }

    @Test
    void acceptsAKeyThatALaggingNodeLearnsDuringTheLogin() {
        gateway.completeBarrier();
        gateway.setCutOff(true);
        gateway.rotateKey();
        gateway.setCutOff(false);

        EmbeddedChannel channel = logIn();

        assertThat(readReturnCode(channel)).isEqualTo(CONNECTION_ACCEPTED);
        assertThat(channel.<Object>readOutbound()).isInstanceOf(MqttSubAckMessage.class);
    }

    @Test
    void recordsAnOptOutThatPrecedesTheConnackOfAClosedConnection() {
        sendOptOutAndClose(gateway.getCredentials());

        assertThat(gateway.isDeviceOptedOut()).isTrue();
        assertThat(table.findSubscriber(0)).isNull();
        assertThat(budget.getConnectionCount()).isZero();
    }

    @Test
    void ignoresThePacketsOfAClosedConnectionWhoseKeyTheBarrierRevokes() {
        DeviceCredentials revoked = gateway.getCredentials();
        gateway.completeBarrier();
        gateway.setCutOff(true);
        gateway.rotateKey();
        gateway.setCutOff(false);

        sendOptOutAndClose(revoked);

        assertThat(gateway.isDeviceOptedOut()).isFalse();
    }

    @Test
    void answersAnUnsupportedProtocolLevel() {
        EmbeddedChannel channel = openChannel();

        channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex("100c00044d5154540602003c0000")));

        assertThat(readReturnCode(channel)).isEqualTo(CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
    }

    @Test
    void repeatsAnUnsignedRequestId() {
        assertThat(sendSync(logIn())).first().asString().contains("\"request_id\":3000000000", "current");
    }

    @Test
    void reportsAReplyAboveTheMaximumPacketSize() {
        assertThat(sendSync(logIn(gateway.getCredentials(), 256)))
                .first()
                .asString()
                .contains("Maximum Packet Size");
    }

    @Test
    void countsASecondUnitWithTheSameKey() {
        logIn();
        logIn();

        assertThat(gateway.getCore().getCounters().getCount(GatewayCounter.SESSIONS_REPLACED))
                .isEqualTo(1);
    }

    @Test
    void refusesNoKeyAsWrongDuringARebuild() {
        gateway.startRebuild();

        assertThat(readReturnCode(logIn(createCredentials("unknown", new byte[16]), MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);
    }

    @Test
    void refusesNoKeyOfThisDeploymentAsWrongBeforeItsDeviceArrives() {
        byte[] key = new DeviceKeyDeriver(gateway.getDeviceSecrets()).deriveKey("arriving", 2);

        assertThat(readReturnCode(logIn(createCredentials("arriving", key), MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);
        assertThat(readReturnCode(
                        logIn(createCredentials(gateway.getCredentials().deviceId(), key), MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD);
    }

    @Test
    void refusesNoKeyOfAnArrivingDeviceThatWasRotatedAfterARestoreOfTheCenter() {
        long restoreMillis = 1_800_000_000_000L;
        var deriver = new DeviceKeyDeriver(gateway.getDeviceSecrets());
        byte[] key = deriver.deriveKey("arriving", deriver.getMinGenerationAfterRestore(restoreMillis));
        DeviceCredentials revoked = gateway.getCredentials();
        gateway.raiseEpoch(restoreMillis);
        gateway.rotateKey();

        assertThat(readReturnCode(logIn(createCredentials("arriving", key), MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);
        assertThat(readReturnCode(logIn(revoked, MAX_PACKET_LENGTH)))
                .isEqualTo(CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD);
    }

    /** The key that the older secret gives for that generation may be known to whoever has that secret. */
    @Test
    void judgesNoKeyWhoseSecretItLacks() {
        gateway.rotateKey(1_000_000);

        assertThat(readReturnCode(logIn())).isEqualTo(CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);
    }

    private DeviceCredentials createCredentials(String deviceId, byte[] key) {
        return new DeviceCredentials(deviceId, key, gateway.getCredentials().bootstrapNodes());
    }

    private EmbeddedChannel openChannel() {
        return new EmbeddedChannel(
                new MqttDecoder(),
                new LoginHandler(
                        new ConnectionContext(
                                table,
                                new CoreBackend(gateway.getCore(), gateway.getDeviceSecrets()),
                                gateway.getCore().getSettings(),
                                gateway.getCore().getCounters()),
                        budget,
                        1));
    }

    private EmbeddedChannel logIn() {
        return logIn(gateway.getCredentials(), MAX_PACKET_LENGTH);
    }

    private EmbeddedChannel logIn(DeviceCredentials credentials, int maxPacketLength) {
        EmbeddedChannel channel = startLogin(credentials, maxPacketLength);
        runForThreeSeconds(channel);
        return channel;
    }

    /** The opt-out follows a packet whose PUBACK cannot be written. */
    private void sendOptOutAndClose(DeviceCredentials credentials) {
        EmbeddedChannel channel = startLogin(credentials, MAX_PACKET_LENGTH);
        for (int counter = 0; counter <= 1; counter++) {
            String status = """
                    {"request_id": 1, "epoch": 0, "index": 0, "energy_j": 0, "uptime_ms": 1, "power_w": 1,
                     "is_opted_out": %b, "opt_out_counter": %d}
                    """.formatted(counter == 1, counter);
            channel.writeInbound(MqttMessageBuilders.publish()
                    .topicName("devices/device-0/up/sync")
                    .qos(MqttQoS.AT_LEAST_ONCE)
                    .messageId(2 + counter)
                    .payload(Unpooled.copiedBuffer(status, UTF_8))
                    .build());
        }
        assertThat(channel.outboundMessages()).isEmpty();
        // EmbeddedChannel.close() would also cancel the event loop's scheduled tasks.
        var _ = channel.pipeline().close();
        runForThreeSeconds(channel);
    }

    /** Subscribes without waiting for the CONNACK, as MQTT allows. */
    private EmbeddedChannel startLogin(DeviceCredentials credentials, int maxPacketLength) {
        var properties = new MqttProperties();
        properties.add(new MqttProperties.IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, maxPacketLength));
        EmbeddedChannel channel = openChannel();
        channel.writeInbound(
                MqttMessageBuilders.connect()
                        .protocolVersion(MqttVersion.MQTT_5)
                        .clientId("client")
                        .properties(properties)
                        .username(credentials.deviceId())
                        .password(HexFormat.of().formatHex(credentials.key()).getBytes(UTF_8))
                        .build(),
                MqttMessageBuilders.subscribe()
                        .messageId(1)
                        .addSubscription(MqttQoS.AT_MOST_ONCE, "devices/device-0/down/#")
                        .build());
        return channel;
    }

    /** Returns the PUBLISH packets that answer the sync, as text. */
    private List<String> sendSync(EmbeddedChannel channel) {
        channel.writeInbound(MqttMessageBuilders.publish()
                .topicName("devices/device-0/up/sync")
                .qos(MqttQoS.AT_MOST_ONCE)
                .payload(Unpooled.copiedBuffer("""
                        {"request_id": 3000000000, "epoch": 0, "index": 0, "energy_j": 0, "uptime_ms": 1, "power_w": 1500.5}
                        """, UTF_8))
                .build());
        runForThreeSeconds(channel);
        return channel.outboundMessages().stream()
                .filter(ByteBuf.class::isInstance)
                .map(packet -> ((ByteBuf) packet).toString(UTF_8))
                .toList();
    }

    private void runForThreeSeconds(EmbeddedChannel channel) {
        for (int step = 0; step < 300; step++) {
            gateway.advanceClock(10);
            gateway.getCore().getShards().workers().forEach(GatewayShard::runOnce);
            channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }

    private static MqttConnectReturnCode readReturnCode(EmbeddedChannel channel) {
        return channel.<MqttConnAckMessage>readOutbound().variableHeader().connectReturnCode();
    }
}
