package io.gridshed.gateway.mqtt;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.SimulatedGateway;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.server.node.ConnectionBudget;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timeouts and the packet rate of one connection. All durations are simulated time. */
class ConnectionLimitsTest {
    private static final int MAX_PACKET_COUNT = 160;

    private final SimulatedGateway gateway = new SimulatedGateway();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private long nowNanos;
    private final ConnectionBudget<Channel> budget = new ConnectionBudget<>(
            () -> new ConnectionBudget.Limits(100, 100), Duration.ofSeconds(15), () -> nowNanos, connection -> {
                var _ = connection.close();
            });

    @BeforeEach
    void acceptConnection() {
        gateway.completeBarrier();
        channel.freezeTime();
        channel.pipeline()
                .addLast(new LoginHandler(
                        new ConnectionContext(
                                new ConnectionTable(),
                                new CoreBackend(gateway.getCore(), gateway.getDeviceSecrets()),
                                gateway.getCore().getSettings(),
                                gateway.getCore().getCounters()),
                        budget,
                        1));
    }

    @Test
    void closesConnectionWithoutLoginAfter15Seconds() {
        advanceTime(14_999);
        assertThat(channel.isOpen()).isTrue();
        advanceTime(1);
        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"20,30000", "0,900000", "65535,900000"})
    void closesIdleConnectionAfterOneAndHalfKeepAlives(int keepAliveSeconds, long timeoutMillis) {
        logIn(keepAliveSeconds);
        advanceTime(timeoutMillis - 1);
        sendPings(1);
        advanceTime(timeoutMillis - 1);
        assertThat(channel.isOpen()).isTrue();

        advanceTime(1);
        assertDisconnected(Disconnect.KEEP_ALIVE_TIMEOUT);
    }

    @Test
    void closesConnectionAbovePacketRate() {
        logIn(60);
        sendPings(MAX_PACKET_COUNT);
        advanceTime(10_000);
        sendPings(MAX_PACKET_COUNT);
        assertThat(channel.isOpen()).isTrue();

        sendPings(1);
        assertDisconnected(Disconnect.MESSAGE_RATE_TOO_HIGH);
        assertThat(gateway.getCore().getCounters().getCount(GatewayCounter.MESSAGES_RATE_LIMITED))
                .isEqualTo(1);
    }

    @Test
    void answersThePacketsThatAClientSendsBeforeItsConnack() {
        sendConnect(60);
        sendPings(20);

        awaitConnack();

        assertThat(channel.isOpen()).isTrue();
        assertThat(channel.outboundMessages())
                .filteredOn(MqttMessage.PINGRESP::equals)
                .hasSize(20);
    }

    private void logIn(int keepAliveSeconds) {
        sendConnect(keepAliveSeconds);
        awaitConnack();
    }

    private void awaitConnack() {
        while (channel.isOpen() && channel.outboundMessages().isEmpty()) {
            advanceTime(1);
        }
    }

    private void sendConnect(int keepAliveSeconds) {
        channel.writeInbound(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId("client")
                .keepAlive(keepAliveSeconds)
                .username(gateway.getCredentials().deviceId())
                .password(
                        HexFormat.of().formatHex(gateway.getCredentials().key()).getBytes(US_ASCII))
                .build());
    }

    private void sendPings(int pingCount) {
        for (int ping = 0; ping < pingCount; ping++) {
            channel.writeInbound(MqttMessage.PINGREQ);
        }
    }

    private void advanceTime(long durationMillis) {
        nowNanos += Duration.ofMillis(durationMillis).toNanos();
        budget.closeExcessConnections();
        gateway.advanceClock(durationMillis);
        channel.advanceTimeBy(durationMillis, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
    }

    private void assertDisconnected(Disconnect expectedReason) {
        assertThat(channel.isOpen()).isFalse();
        var lastPacket =
                (MqttMessage) channel.outboundMessages().stream().toList().getLast();
        assertThat(((MqttReasonCodeAndPropertiesVariableHeader) lastPacket.variableHeader()).reasonCode())
                .isEqualTo(expectedReason.byteValue());
    }
}
