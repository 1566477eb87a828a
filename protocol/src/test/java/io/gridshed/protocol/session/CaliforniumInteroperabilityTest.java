package io.gridshed.protocol.session;

import static io.gridshed.protocol.session.SessionFixture.DEVICE_INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.californium.core.CoapResource;
import org.eclipse.californium.core.CoapServer;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.config.CoapConfig;
import org.eclipse.californium.core.network.CoapEndpoint;
import org.eclipse.californium.core.server.resources.CoapExchange;
import org.eclipse.californium.cose.AlgorithmID;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.californium.elements.config.UdpConfig;
import org.eclipse.californium.oscore.HashMapCtxDB;
import org.eclipse.californium.oscore.OSCoreCoapStackFactory;
import org.eclipse.californium.oscore.OSCoreCtx;
import org.eclipse.californium.oscore.OSException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eclipse Californium, through its public API, is the device. The test thread is the node. */
class CaliforniumInteroperabilityTest {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final byte[] NODE_SENDER_ID = {1, 2, 3, 4, 5};

    private final SessionFixture fixture = new SessionFixture(1);
    private final RandomMessages random = new RandomMessages(3);
    private final List<CoapServer> servers = new ArrayList<>();
    private final CompletableFuture<byte[]> pushedPayload = new CompletableFuture<>();
    private final DeviceStatus status = random.drawStatus();
    private DatagramSocket nodeSocket;
    private SocketAddress deviceAddress;

    @BeforeEach
    void openNodeSocket() throws IOException {
        nodeSocket = new DatagramSocket(LOOPBACK);
        nodeSocket.setSoTimeout(TIMEOUT_MILLIS);
    }

    @AfterEach
    void closeSockets() {
        servers.forEach(CoapServer::destroy);
        nodeSocket.close();
    }

    @Test
    void completesHandshakeSyncPushAndUploads() throws Exception {
        var contexts = new HashMapCtxDB();
        CoapEndpoint endpoint = startDevice(contexts);

        byte[] identifier = SessionFixture.DEVICE_ID.getBytes(UTF_8);
        Request hello = sendRequest(
                endpoint,
                "hello",
                ByteBuffer.allocate(16)
                        .put((byte) 1)
                        .put((byte) identifier.length)
                        .put(identifier)
                        .array());
        sendToDevice(fixture.answerHello(receiveAtNode()));
        byte[] challenge = awaitPayload(hello);
        byte[] senderId = Arrays.copyOf(challenge, 4);
        byte[] idContext = ByteBuffer.allocate(24)
                .put(challenge, 4, 11)
                .put(NODE_SENDER_ID)
                .put(random.drawBytes(8))
                .array();
        contexts.addContext(getNodeUri(), createContext(senderId, null, idContext));

        for (int syncNumber = 0; syncNumber < 3; syncNumber++) {
            SyncRequest request = random.drawSyncRequest();
            Request sync = sendRequest(
                    endpoint, "sync", encodePayload(output -> PayloadWriter.writeSyncRequest(output, request)));
            var received = (FromDevice.Sync) fixture.verifyAtNode(receiveAtNode());
            assertThat(received.request()).isEqualTo(request);
            var reply = new SyncReply.Current(1000, random.drawCommand(), UploadCredit.NONE, null);
            sendToDevice(fixture.writeSyncReply(received, reply));
            assertThat(PayloadReader.readSyncReply(new ByteReader().openRange(awaitPayload(sync))))
                    .isEqualTo(reply);
        }

        Command command = random.drawCommand();
        sendToDevice(fixture.writePush(command));
        assertThat(PayloadReader.readCommand(
                        new ByteReader().openRange(pushedPayload.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))))
                .isEqualTo(command);
        assertThat(((FromDevice.PushResponse) fixture.verifyAtNode(receiveAtNode()))
                        .confirmation()
                        .status())
                .isEqualTo(status);

        ReadingChunk chunk = random.drawChunk();
        var stored = new UploadReply(chunk.getFirstIntervalStartMillis(), chunk.getReadingCount(), UploadCredit.NONE);
        Request upload = sendRequest(endpoint, "readings", chunk.getEncoded());
        var current = (FromDevice.Upload) fixture.verifyAtNode(receiveAtNode());
        assertThat(current.chunk()).isEqualTo(chunk);
        fixture.node.writeUploadReply(current.handle(), DEVICE_INDEX, stored, fixture.output);
        sendToDevice(fixture.output.toByteArray());
        assertThat(PayloadReader.readUploadReply(new ByteReader().openRange(awaitPayload(upload))))
                .isEqualTo(stored);

        // Both contexts have the same IDs, so Californium needs a second database and endpoint for the backlog.
        var backlogContexts = new HashMapCtxDB();
        backlogContexts.addContext(getNodeUri(), createContext(senderId, "backlog".getBytes(UTF_8), idContext));
        Request backlogUpload = sendRequest(startDevice(backlogContexts), "readings", chunk.getEncoded());
        var backlog = (FromDevice.BacklogUpload) fixture.verifyAtBacklogPort(receiveAtNode());
        assertThat(backlog.chunk()).isEqualTo(chunk);
        fixture.backlog.writeUploadReply(backlog, stored, fixture.output);
        sendToDevice(fixture.output.toByteArray());
        assertThat(PayloadReader.readUploadReply(new ByteReader().openRange(awaitPayload(backlogUpload))))
                .isEqualTo(stored);
    }

    private CoapEndpoint startDevice(HashMapCtxDB contexts) {
        // The protocol has no block-wise transfer.
        Configuration configuration = new Configuration(CoapConfig.DEFINITIONS, UdpConfig.DEFINITIONS)
                .set(CoapConfig.MAX_MESSAGE_SIZE, Coap.MAX_DATAGRAM_LENGTH);
        CoapEndpoint endpoint = new CoapEndpoint.Builder()
                .setConfiguration(configuration)
                .setInetSocketAddress(LOOPBACK)
                .setCoapStackFactory(new OSCoreCoapStackFactory())
                .setCustomCoapStackArgument(contexts)
                .build();
        var server = new CoapServer(configuration);
        servers.add(server);
        server.addEndpoint(endpoint);
        server.add(new CoapResource("desired") {
            @Override
            public void handlePUT(CoapExchange exchange) {
                pushedPayload.complete(exchange.getRequestPayload());
                exchange.respond(
                        CoAP.ResponseCode.CHANGED,
                        encodePayload(output -> PayloadWriter.writeDeviceStatus(output, status)));
            }
        });
        server.start();
        return endpoint;
    }

    private static OSCoreCtx createContext(byte[] senderId, byte[] salt, byte[] idContext) throws OSException {
        var context = new OSCoreCtx(
                SessionFixture.DEVICE_KEY,
                true,
                AlgorithmID.AES_CCM_16_64_128,
                senderId,
                NODE_SENDER_ID,
                AlgorithmID.HKDF_HMAC_SHA_256,
                32,
                salt,
                idContext,
                Coap.MAX_DATAGRAM_LENGTH);
        context.setIncludeContextId(true);
        return context;
    }

    private Request sendRequest(CoapEndpoint endpoint, String path, byte[] payload) {
        var request = new Request(CoAP.Code.POST, CoAP.Type.NON);
        request.setURI(getNodeUri() + "/" + path);
        request.setPayload(payload);
        if (!path.equals("hello")) {
            request.getOptions().setOscore(new byte[0]);
        }
        endpoint.sendRequest(request);
        return request;
    }

    private static byte[] awaitPayload(Request request) throws InterruptedException {
        Response response = request.waitForResponse(TIMEOUT_MILLIS);
        assertThat(response).isNotNull();
        assertThat(response.getCode()).isEqualTo(CoAP.ResponseCode.CHANGED);
        return response.getPayload();
    }

    private String getNodeUri() {
        return "coap://127.0.0.1:" + nodeSocket.getLocalPort();
    }

    private byte[] receiveAtNode() throws IOException {
        var packet = new DatagramPacket(new byte[2000], 2000);
        nodeSocket.receive(packet);
        deviceAddress = packet.getSocketAddress();
        return Arrays.copyOf(packet.getData(), packet.getLength());
    }

    private void sendToDevice(byte[] datagram) throws IOException {
        nodeSocket.send(new DatagramPacket(datagram, datagram.length, deviceAddress));
    }

    private static byte[] encodePayload(Consumer<ByteWriter> writer) {
        var output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        writer.accept(output);
        return output.toByteArray();
    }
}
