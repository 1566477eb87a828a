package io.gridshed.cli.interoperability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.gridshed.cli.operator.InProcessCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Predicate;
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

/** Eclipse Californium for CoAP and OSCORE, and the varints of the Protocol Buffers library for the payloads. */
final class CaliforniumDevice implements IndependentDevice {
    private static final byte[] RECIPIENT_ID = {1, 2, 3, 4, 5};
    private static final int MAX_DATAGRAM_LENGTH = 1400;
    private static final long REPLY_TIMEOUT_MILLIS = 2000;
    private static final int RELEASE = 0;
    private static final int WATER_HEATER_SHED = 3;

    private final Provisioning provisioning;
    private final String nodeUri;
    private final HashMapCtxDB contexts = new HashMapCtxDB();
    private final CoapEndpoint endpoint;
    private final CoapServer server;
    private volatile Push lastPush = new Push(0, 0, "", RELEASE);
    private Push curtailment;
    private UploadedReading reading;

    /** The first fields of a command. */
    private record Push(long epoch, long index, String eventId, int actionCode) {
        static Push parsePayload(byte[] payload) throws IOException {
            CodedInputStream input = CodedInputStream.newInstance(payload);
            long epoch = input.readUInt64();
            long index = input.readUInt64();
            String eventId = input.readString();
            input.readUInt64(); // event_revision
            return new Push(epoch, index, eventId, input.readRawByte());
        }

        /** Returns a status that confirms this command, with {@code power_w} 1500. */
        byte[] encodeStatus() throws IOException {
            return encodeVarints(
                    epoch, index, actionCode == RELEASE ? 0 : 1, 0, 0, 1000, CodedOutputStream.encodeZigZag64(1500));
        }
    }

    CaliforniumDevice(Provisioning provisioning) {
        this.provisioning = provisioning;
        nodeUri = "coap://" + provisioning.host() + ":" + provisioning.devicePort();
        Configuration configuration = new Configuration(CoapConfig.DEFINITIONS, UdpConfig.DEFINITIONS)
                .set(CoapConfig.MAX_MESSAGE_SIZE, MAX_DATAGRAM_LENGTH);
        endpoint = new CoapEndpoint.Builder()
                .setConfiguration(configuration)
                .setInetSocketAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .setCoapStackFactory(new OSCoreCoapStackFactory())
                .setCustomCoapStackArgument(contexts)
                .build();
        server = new CoapServer(configuration);
        server.addEndpoint(endpoint);
        server.add(new CoapResource("desired") {
            @Override
            public void handlePUT(CoapExchange exchange) {
                try {
                    Push push = Push.parsePayload(exchange.getRequestPayload());
                    if (push.index() > lastPush.index()) {
                        lastPush = push;
                    }
                    exchange.respond(CoAP.ResponseCode.CHANGED, lastPush.encodeStatus());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        });
        server.start();
    }

    @Override
    public void awaitSync() throws Exception {
        byte[] identifier = provisioning.deviceId().getBytes(UTF_8);
        byte[] hello = Bytes.ensureCapacity(Bytes.concat(encodeVarints(1, identifier.length), identifier), 16, 0);
        byte[] challenge = exchangeUntil("hello", hello, _ -> true);
        byte[] idContext = Bytes.concat(
                Arrays.copyOfRange(challenge, 4, 15), RECIPIENT_ID, Longs.toByteArray(new SecureRandom().nextLong()));
        var context = new OSCoreCtx(
                HexFormat.of().parseHex(provisioning.key()),
                true,
                AlgorithmID.AES_CCM_16_64_128,
                Arrays.copyOf(challenge, 4),
                RECIPIENT_ID,
                AlgorithmID.HKDF_HMAC_SHA_256,
                32,
                null,
                idContext,
                MAX_DATAGRAM_LENGTH);
        context.setIncludeContextId(true);
        contexts.addContext(nodeUri, context);
        // is_primary, round_trip_ms, buffered_reading_count, four bytes of node_list_version and probe_delay_ms
        byte[] syncFields = {1, 0, 0, 0, 0, 0, 0, 0};
        exchangeUntil("sync", Bytes.concat(lastPush.encodeStatus(), syncFields), reply -> reply[0] == 0);
    }

    @Override
    public void awaitCurtailment(String eventId) {
        curtailment = awaitPush(WATER_HEATER_SHED);
        assertThat(curtailment.eventId()).isEqualTo(eventId);
        reading = UploadedReading.createCurrent(4);
    }

    @Override
    public void awaitRelease() {
        assertThat(awaitPush(RELEASE).index()).isGreaterThan(curtailment.index());
    }

    @Override
    public UploadedReading awaitStoredReading() throws IOException {
        long energyWithStatus = 2 * CodedOutputStream.encodeZigZag64(reading.energyWattHours()) + 1;
        byte[] chunk = encodeVarints(
                1,
                READING_INTERVAL_S,
                reading.startMillis() / 1000,
                1,
                energyWithStatus,
                1,
                curtailment.epoch(),
                curtailment.index());
        assertThat(exchangeUntil("readings", chunk, reply -> reply[0] == 4))
                .startsWith(encodeVarints(4, reading.startMillis(), 1));
        return reading;
    }

    @Override
    public void close() {
        server.destroy();
    }

    private Push awaitPush(int actionCode) {
        return await().atMost(InProcessCluster.TIMEOUT).until(() -> lastPush, push -> push.actionCode() == actionCode);
    }

    /** Repeats a request as a new request until the payload of a 2.04 response satisfies {@code isExpected}. */
    private byte[] exchangeUntil(String path, byte[] payload, Predicate<byte[]> isExpected) {
        return await().atMost(InProcessCluster.TIMEOUT)
                .until(
                        () -> {
                            var request = new Request(CoAP.Code.POST, CoAP.Type.NON);
                            request.setURI(nodeUri + "/" + path).setPayload(payload);
                            if (!path.equals("hello")) {
                                request.getOptions().setOscore(new byte[0]);
                            }
                            endpoint.sendRequest(request);
                            return request.waitForResponse(REPLY_TIMEOUT_MILLIS);
                        },
                        (Response response) -> response != null
                                && response.getCode() == CoAP.ResponseCode.CHANGED
                                && isExpected.test(response.getPayload()))
                .getPayload();
    }

    /** A {@code u8} below 128 is its own varint. */
    private static byte[] encodeVarints(long... values) throws IOException {
        var bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        for (long value : values) {
            output.writeUInt64NoTag(value);
        }
        output.flush();
        return bytes.toByteArray();
    }
}
