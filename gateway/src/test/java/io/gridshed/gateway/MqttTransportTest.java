package io.gridshed.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodePort;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.mqttv5.client.IMqttToken;
import org.eclipse.paho.mqttv5.client.MqttAsyncClient;
import org.eclipse.paho.mqttv5.client.MqttCallback;
import org.eclipse.paho.mqttv5.client.MqttConnectionOptions;
import org.eclipse.paho.mqttv5.client.MqttDisconnectResponse;
import org.eclipse.paho.mqttv5.common.MqttException;
import org.eclipse.paho.mqttv5.common.MqttMessage;
import org.eclipse.paho.mqttv5.common.packet.MqttProperties;
import org.eclipse.paho.mqttv5.common.packet.MqttReturnCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses Eclipse Paho as an independent client. */
@Timeout(120)
class MqttTransportTest {
    private static final MqttBinding BINDING = new MqttBinding(MemoryControlLog.getDeviceId(0));
    private static final Uplink SYNC =
            new Uplink.Sync(77, new SyncRequest(createStatus(SequenceNumber.ZERO), true, false, 0, 0, 0, null));

    private final List<Client> clients = new ArrayList<>();
    private LoopbackCell cell;
    private LoopbackCell.Node node;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        cell = new LoopbackCell(directory, 2, Map.of("shard_count", 2, "max_mqtt_connection_count", 5));
        node = cell.startNode(SocketProvider.getDefault());
    }

    @AfterEach
    void closeCell() throws MqttException {
        cell.close();
        for (Client client : clients) {
            await().atMost(Duration.ofMinutes(1)).until(() -> !client.paho.isConnected());
            client.paho.close(true);
        }
    }

    @Test
    void curtailsConfirmsCancelsAndStoresReadings() throws Exception {
        Client client = connectDevice(0).subscribeToDownlink();
        client.publishUplink(SYNC);
        assertThat(client.takeDownlink(Downlink.SyncResponse.class)).satisfies(response -> {
            assertThat(response.requestId()).isEqualTo(77);
            assertThat(response.reply()).isInstanceOf(SyncReply.Current.class);
        });

        cell.log.curtailAllDevices("E1");
        SequenceNumber curtailment = client.takePushedState(true).sequenceNumber();
        client.publishUplink(new Uplink.PushResponse(new Confirmation(createStatus(curtailment))));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> node.observations().getConfirmedIndex(0) == curtailment.index());
        cell.log.cancelEvent();
        assertThat(client.takePushedState(false).sequenceNumber()).isGreaterThan(curtailment);

        for (int readingCount : new int[] {2, 100}) {
            client.publishUplink(new Uplink.Upload(createChunk(readingCount)));
            assertThat(client.takeDownlink(Downlink.UploadResponse.class)
                            .reply()
                            .storedCount())
                    .isEqualTo(readingCount);
        }
        assertThat(cell.readings.countReadings(Priority.CURRENT)).isEqualTo(2);
        assertThat(cell.readings.countReadings(Priority.BACKLOG)).isEqualTo(98);
    }

    @Test
    void servesVersion311Client() throws Exception {
        var options = new MqttConnectOptions();
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setSocketFactory(createSocketFactory());
        options.setUserName(MemoryControlLog.getDeviceId(0));
        options.setPassword(derivePassword(0).toCharArray());
        var received = new CompletableFuture<Downlink>();
        try (var client = new org.eclipse.paho.client.mqttv3.MqttClient(getServerUri(), "any", null)) {
            client.connect(options);
            client.subscribe(
                    BINDING.getDownlinkFilter(),
                    (topic, message) ->
                            received.complete(BINDING.decodeDownlink(new Publication(topic, message.getPayload()))));
            Publication sync = BINDING.encodeUplink(SYNC);
            client.publish(sync.topic(), sync.payload(), 1, false);

            assertThat(received.get()).isInstanceOf(Downlink.SyncResponse.class);
            client.unsubscribe(BINDING.getDownlinkFilter());
            client.disconnect(0);
        }
    }

    @Test
    void refusesKeyOfOtherDeviceAndUnknownDevice() {
        // An unknown device may be arriving from another region, whose keys this one cannot check.
        Map<String, Integer> expectedCodes = Map.of(
                MemoryControlLog.getDeviceId(0),
                MqttReturnCode.RETURN_CODE_BAD_USERNAME_OR_PASSWORD,
                "unknown",
                Byte.toUnsignedInt(MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5.byteValue()));
        for (String deviceId : expectedCodes.keySet()) {
            assertThatThrownBy(() -> new Client(deviceId, derivePassword(1)))
                    .isInstanceOfSatisfying(
                            MqttException.class,
                            e -> assertThat(e.getReasonCode()).isEqualTo(expectedCodes.get(deviceId)));
        }
    }

    @Test
    void refusesTopicsOfOtherDevice() throws Exception {
        Client other = connectDevice(1);

        for (String filter : List.of("#", "devices/+/down/#", BINDING.getDownlinkFilter())) {
            assertThat(other.subscribeToFilter(filter)).isEqualTo(MqttReturnCode.RETURN_CODE_NOT_AUTHORIZED);
        }
        other.publishUplink(SYNC);

        assertThat(other.disconnectReason.get()).isEqualTo(MqttReturnCode.RETURN_CODE_NOT_AUTHORIZED);
        assertThat(node.observations().getLastHeardMillis(0)).isZero();
    }

    @Test
    void newerSubscriberReplacesOlderAndReceivesPushes() throws Exception {
        Client older = connectDevice(0).subscribeToDownlink();
        older.publishUplink(SYNC);
        older.takeDownlink(Downlink.SyncResponse.class);

        Client newer = connectDevice(0).subscribeToDownlink();

        assertThat(older.disconnectReason.get()).isEqualTo(MqttReturnCode.RETURN_CODE_SESSION_TAKEN_OVER);
        cell.log.curtailAllDevices("E1");
        assertThat(newer.takePushedState(true).eventId()).isEqualTo("E1");
    }

    @Test
    void lateSubscriptionOfOlderConnectionDoesNotReplaceNewer() throws Exception {
        Client older = connectDevice(0);
        Client newer = connectDevice(0).subscribeToDownlink();

        older.paho.subscribe(BINDING.getDownlinkFilter(), 0);

        assertThat(older.disconnectReason.get()).isEqualTo(MqttReturnCode.RETURN_CODE_SESSION_TAKEN_OVER);
        newer.publishUplink(SYNC);
        assertThat(newer.takeDownlink(Downlink.SyncResponse.class).requestId()).isEqualTo(77);
    }

    @Test
    void answersPublishOnlyConnectionOnSubscribedOne() throws Exception {
        Client subscriber = connectDevice(0).subscribeToDownlink();
        Client publisher = connectDevice(0);

        publisher.paho.publish(BINDING.encodeUplink(SYNC).topic(), "{".getBytes(US_ASCII), 1, false);
        assertThat(subscriber.takeDownlink(Downlink.ErrorReport.class).message())
                .isNotBlank();
        publisher.publishUplink(SYNC);

        assertThat(subscriber.takeDownlink(Downlink.SyncResponse.class).requestId())
                .isEqualTo(77);
    }

    @Test
    void closesConnectionOfRevokedKeyInsteadOfPushing() throws Exception {
        Client client = connectDevice(0).subscribeToDownlink();
        client.publishUplink(SYNC);
        client.takeDownlink(Downlink.SyncResponse.class);

        cell.log.revokeKey(0);
        cell.log.curtailAllDevices("E1");

        assertThat(client.disconnectReason.get()).isEqualTo(MqttReturnCode.RETURN_CODE_NOT_AUTHORIZED);
        assertThat(client.downlinks)
                .noneMatch(message -> message instanceof Downlink.Push push
                        && push.command().state().isCurtailment());
    }

    @Test
    void limitsConnectionsPerDeviceAndPerNode() throws Exception {
        Client subscriber = connectDevice(0).subscribeToDownlink();
        Client oldestPublisher = connectDevice(0);
        for (int count = 0; count < 3; count++) {
            connectDevice(0);
        }
        assertThat(oldestPublisher.disconnectReason.get()).isEqualTo(MqttReturnCode.RETURN_CODE_QUOTA_EXCEEDED);
        assertThat(subscriber.paho.isConnected()).isTrue();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> node.context().metrics().scrape().contains("gridshed_gateway_mqtt_connections 4"));

        connectDevice(1);

        assertThatThrownBy(() -> connectDevice(1)).isInstanceOf(MqttException.class);
    }

    @Test
    void admitsADeviceBesideIdleConnectionsAndKeepsTheOneThatIsLoggedIn() throws Exception {
        Client earlier = connectDevice(0).subscribeToDownlink();
        var limits = ConnectionBudget.Limits.computeMqttLimits(ConnectionBudget.readOpenFileLimit(), 5);
        try (Closer closer = Closer.create()) {
            List<Socket> idleSockets = new ArrayList<>();
            while (idleSockets.size() < limits.pendingCount() + limits.authenticatedCount() + 20) {
                idleSockets.add(closer.register(new Socket(
                        node.context().node().publicHost(),
                        node.context().node().getPort(NodePort.MQTT))));
            }

            assertThat(connectDevice(1).paho.isConnected()).isTrue();

            assertThat(node.context()
                            .metrics()
                            .get("gridshed.gateway.mqtt.connections")
                            .gauge()
                            .value())
                    .isLessThanOrEqualTo(limits.pendingCount() + limits.authenticatedCount());
            earlier.publishUplink(SYNC);
            assertThat(earlier.takeDownlink(Downlink.SyncResponse.class).requestId())
                    .isEqualTo(77);
        }
    }

    private Client connectDevice(int deviceIndex) throws MqttException {
        var client = new Client(MemoryControlLog.getDeviceId(deviceIndex), derivePassword(deviceIndex));
        clients.add(client);
        return client;
    }

    private String derivePassword(int deviceIndex) {
        return HexFormat.of()
                .formatHex(new DeviceKeyDeriver(cell.directory.getSecrets().readDeviceSecrets())
                        .deriveKey(MemoryControlLog.getDeviceId(deviceIndex), 0));
    }

    private String getServerUri() {
        return "ssl://127.0.0.1:" + node.context().node().getPort(NodePort.MQTT);
    }

    private SocketFactory createSocketFactory() {
        return KeyFiles.createClientContext(cell.directory.getSecrets().getAuthorityCertificateFile())
                .getSocketFactory();
    }

    private static DeviceStatus createStatus(SequenceNumber applied) {
        return new DeviceStatus(applied, false, false, 0, 0, 0, 1000);
    }

    private static ReadingChunk createChunk(int readingCount) {
        List<Reading> readings = IntStream.range(0, readingCount)
                .mapToObj(index -> new Reading(1_500_000_000_000L + index * 300_000L, 250, 0, SequenceNumber.ZERO))
                .toList();
        return ReadingChunk.encodeAll(300, readings).getFirst();
    }

    /** An MQTT 5 connection with an empty client identifier. It publishes on the topics of device 0. */
    private final class Client implements MqttCallback {
        final MqttAsyncClient paho = new MqttAsyncClient(getServerUri(), "", null);
        final BlockingQueue<Downlink> downlinks = new LinkedBlockingQueue<>();
        final CompletableFuture<Integer> disconnectReason = new CompletableFuture<>();

        Client(String deviceId, String password) throws MqttException {
            var options = new MqttConnectionOptions();
            options.setSocketFactory(createSocketFactory());
            options.setUserName(deviceId);
            options.setPassword(password.getBytes(US_ASCII));
            paho.setCallback(this);
            paho.connect(options).waitForCompletion();
        }

        Client subscribeToDownlink() throws MqttException {
            assertThat(subscribeToFilter(BINDING.getDownlinkFilter())).isZero();
            return this;
        }

        int subscribeToFilter(String filter) throws MqttException {
            IMqttToken token = paho.subscribe(filter, 1);
            token.waitForCompletion();
            return token.getReasonCodes()[0];
        }

        void publishUplink(Uplink message) throws MqttException {
            Publication publication = BINDING.encodeUplink(message);
            paho.publish(publication.topic(), publication.payload(), 1, false);
        }

        /** Skips other messages, such as retransmitted pushes. */
        <T extends Downlink> T takeDownlink(Class<T> type) throws InterruptedException {
            while (true) {
                Downlink message = downlinks.poll(1, TimeUnit.MINUTES);
                assertThat(message).as("a message of type=%s", type).isNotNull();
                if (type.isInstance(message)) {
                    return type.cast(message);
                }
            }
        }

        DesiredState takePushedState(boolean isCurtailment) throws InterruptedException {
            while (true) {
                DesiredState state = takeDownlink(Downlink.Push.class).command().state();
                if (state.isCurtailment() == isCurtailment && !state.eventId().isEmpty()) {
                    return state;
                }
            }
        }

        @Override
        public void messageArrived(String topic, MqttMessage message) {
            downlinks.add(BINDING.decodeDownlink(new Publication(topic, message.getPayload())));
        }

        @Override
        public void disconnected(MqttDisconnectResponse response) {
            disconnectReason.complete(response.getReturnCode());
        }

        @Override
        public void mqttErrorOccurred(MqttException exception) {
            disconnectReason.completeExceptionally(exception);
        }

        @Override
        public void deliveryComplete(IMqttToken token) {}

        @Override
        public void connectComplete(boolean isReconnect, String serverUri) {}

        @Override
        public void authPacketArrived(int reasonCode, MqttProperties properties) {}
    }
}
