package io.gridshed.protocol.oscore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test vectors of RFC 8613, appendix C. */
class Rfc8613VectorsTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String SALT = "9e7ca92223786340";
    private static final String REQUEST_PLAINTEXT = "01b3747631";
    private static final String RESPONSE_PLAINTEXT = "45ff48656c6c6f20576f726c6421";
    private static final int REQUEST_PARTIAL_IV = 20;

    private final OscoreCipher cipher = new OscoreCipher();
    private final ByteWriter output = new ByteWriter(100);
    private final CoapMessage message = new CoapMessage();
    private final OscoreOption option = new OscoreOption();

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
    C.1.1, 9e7ca92223786340, , '', 01, f0910ed7295e6ad4b54fc793154302ff, ffb14e093c94c9cac9471648b4f98710, 4622d4dd6d944168eefb54987c
    C.1.2, 9e7ca92223786340, , 01, '', ffb14e093c94c9cac9471648b4f98710, f0910ed7295e6ad4b54fc793154302ff, 4622d4dd6d944168eefb54987c
    C.2.1, '', , 00, 01, 321b26943253c7ffb6003b0b64d74041, e57b5635815177cd679ab4bcec9d7dda, be35ae297d2dace910c52e99f9
    C.2.2, '', , 01, 00, e57b5635815177cd679ab4bcec9d7dda, 321b26943253c7ffb6003b0b64d74041, be35ae297d2dace910c52e99f9
    C.3.1, 9e7ca92223786340, 37cbf3210017a2d3, '', 01, af2a1300a5e95788b356336eeecd2b92, e39a0c7c77b43f03b4b39ab9a268699f, 2ca58fb85ff1b81c0b7181b85e
    C.3.2, 9e7ca92223786340, 37cbf3210017a2d3, 01, '', e39a0c7c77b43f03b4b39ab9a268699f, af2a1300a5e95788b356336eeecd2b92, 2ca58fb85ff1b81c0b7181b85e
    """)
    void derivesContext(
            String section,
            String salt,
            String idContext,
            String senderId,
            String recipientId,
            String senderKey,
            String recipientKey,
            String commonIv) {
        OscoreContext context = deriveContext(salt, idContext, senderId, recipientId);

        assertThat("%016x%016x".formatted(context.senderKeyHigh(), context.senderKeyLow()))
                .isEqualTo(senderKey);
        assertThat("%016x%016x".formatted(context.recipientKeyHigh(), context.recipientKeyLow()))
                .isEqualTo(recipientKey);
        assertThat("%016x%010x".formatted(context.commonIvHigh(), context.commonIvLow()))
                .isEqualTo(commonIv);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
    C.4, 9e7ca92223786340, , '', 0x5d1f, 0x00003974, 44025d1f00003974396c6f63616c686f7374620914ff612f1092f1776f1c1668b3825e
    C.5, '', , 00, 0x71c3, 0x0000b932, 440271c30000b932396c6f63616c686f737463091400ff4ed339a5a379b0b8bc731fffb0
    C.6, 9e7ca92223786340, 37cbf3210017a2d3, '', 0x2f8e, 0xef9bbf7a, 44022f8eef9bbf7a396c6f63616c686f73746b19140837cbf3210017a2d3ff72cd7273fd331ac45cffbe55c3
    """)
    void protectsAndVerifiesRequest(
            String section,
            String salt,
            String idContext,
            String clientId,
            int messageId,
            long token,
            String expected) {
        OscoreContext client = deriveContext(salt, idContext, clientId, "01");
        Coap.writeHeader(output, Coap.TYPE_CONFIRMABLE, Coap.CODE_POST, messageId, token, 4);
        Coap.writeOptionHeader(output, Coap.OPTION_URI_HOST, 9);
        output.writeBytes("localhost".getBytes(UTF_8));
        OscoreOption.writeOption(
                output, Coap.OPTION_URI_HOST, REQUEST_PARTIAL_IV, client.senderId(), parseOptional(idContext));
        int plaintextOffset = output.getLength();
        cipher.protectRequest(
                client, REQUEST_PARTIAL_IV, output.writeBytes(HEX.parseHex(REQUEST_PLAINTEXT)), plaintextOffset);
        assertThat(HEX.formatHex(output.toByteArray())).isEqualTo(expected);

        parseMessage(expected);
        assertThat(option.getKid()).isEqualTo(client.senderId());
        assertThat(option.copyKidContext()).isEqualTo(parseOptional(idContext));
        CoapMessage inner =
                cipher.verifyRequest(deriveContext(salt, idContext, "01", clientId), option.getPartialIv(), message);
        assertThat(inner.matchesRequest(1, "tv1".getBytes(UTF_8))).isTrue();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
    C.7, -1, 64445d1f0000397490ffdbaad1e9a7e7b2a813d3c31524378303cdafae119106
    C.8, 0, 64445d1f00003974920100ff4d4c13669384b67354b2b6175ff4b8658c666a6cf88e
    """)
    void protectsAndVerifiesResponse(String section, long partialIv, String expected) {
        Coap.writeHeader(output, Coap.TYPE_ACKNOWLEDGEMENT, Coap.CODE_CHANGED, 0x5d1f, 0x3974, 4);
        OscoreOption.writeOption(output, 0, partialIv, OscoreId.NONE, null);
        int plaintextOffset = output.getLength();
        output.writeBytes(HEX.parseHex(RESPONSE_PLAINTEXT));
        cipher.protectResponse(
                deriveContext(SALT, null, "01", ""), REQUEST_PARTIAL_IV, partialIv, output, plaintextOffset);
        assertThat(HEX.formatHex(output.toByteArray())).isEqualTo(expected);

        parseMessage(expected);
        OscoreContext client = deriveContext(SALT, null, "", "01");
        assertThat(cipher.verifyResponse(client, REQUEST_PARTIAL_IV + 1, option.getPartialIv(), message))
                .isNull();
        CoapMessage inner = cipher.verifyResponse(client, REQUEST_PARTIAL_IV, option.getPartialIv(), message);
        assertThat(inner.openPayload().readBytes(inner.getPayloadLength()))
                .asString(UTF_8)
                .isEqualTo("Hello World!");
    }

    private void parseMessage(String hex) {
        byte[] datagram = HEX.parseHex(hex);
        message.parseDatagram(datagram, 0, datagram.length);
        option.parseOption(message);
    }

    private static OscoreContext deriveContext(String salt, String idContext, String senderId, String recipientId) {
        return new ContextDeriver()
                .deriveContext(
                        HEX.parseHex("0102030405060708090a0b0c0d0e0f10"),
                        HEX.parseHex(salt),
                        parseOptional(idContext),
                        parseId(senderId),
                        parseId(recipientId));
    }

    private static byte[] parseOptional(String hex) {
        return hex == null ? null : HEX.parseHex(hex);
    }

    private static long parseId(String hex) {
        return OscoreId.packId(HexFormat.fromHexDigitsToLong(hex), hex.length() / 2);
    }
}
