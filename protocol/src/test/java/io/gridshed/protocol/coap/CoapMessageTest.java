package io.gridshed.protocol.coap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoapMessageTest {
    private final CoapMessage message = new CoapMessage();

    @ParameterizedTest
    @CsvSource(textBlock = """
    500200, truncated
    90020001, does not start a CoAP message
    59020001000000000000000000, does not start a CoAP message
    5402000100, truncated
    50020001ff, no payload
    50020001f0, reserved
    500200010f, reserved
    50020001b46162, truncated
    50020001d0, truncated
    5002000110, critical option number=1
    500200019000, repeated
    """)
    void refusesMalformedMessage(String hex, String expectedText) {
        byte[] datagram = HexFormat.of().parseHex(hex);
        assertThatThrownBy(() -> message.parseDatagram(datagram, 0, datagram.length))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    void refusesOversizedDatagram() {
        assertThatThrownBy(() -> message.parseDatagram(new byte[1401], 0, 1401)).hasMessageContaining("length=1401");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12, 13, 14, 268, 269, 270, 1000})
    void skipsElectiveOptionWithExtendedDeltaAndLength(int size) {
        var output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH).setLength(3);
        Coap.writeHeader(output, Coap.TYPE_CONFIRMABLE, Coap.CODE_PUT, 0xBEEF, -2, 8);
        Coap.writeOptionHeader(output, size / 2 * 2, size);
        output.writeBytes(new byte[size]).writeByte(Coap.PAYLOAD_MARKER).writeByte(42);

        message.parseDatagram(output.getArray(), 3, output.getLength() - 3);

        assertThat(message.isRequest()).isTrue();
        assertThat(message.getMessageId()).isEqualTo(0xBEEF);
        assertThat(message.getToken()).isEqualTo(-2);
        assertThat(message.getPayloadLength()).isEqualTo(1);
        assertThat(message.openPayload().readByte()).isEqualTo(42);
    }

    @Test
    void matchesNoPathThatOnlyEndsInTheSegment() {
        byte[] datagram = HexFormat.of().parseHex("50020001b1610162");
        message.parseDatagram(datagram, 0, datagram.length);
        assertThat(message.matchesRequest(Coap.CODE_POST, new byte[] {'b'})).isFalse();
    }
}
