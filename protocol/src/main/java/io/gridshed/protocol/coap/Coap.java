package io.gridshed.protocol.coap;

import io.gridshed.protocol.wire.ByteWriter;

/** Constants of CoAP, and functions that write the parts of a message. */
public final class Coap {
    /** The longest datagram in either direction. With IPv6 and UDP headers it fits an MTU of 1,500 bytes. */
    public static final int MAX_DATAGRAM_LENGTH = 1400;

    public static final int VERSION = 1;
    public static final int HEADER_LENGTH = 4;
    public static final int MAX_TOKEN_LENGTH = 8;
    public static final int PAYLOAD_MARKER = 0xFF;

    public static final int TYPE_CONFIRMABLE = 0;
    public static final int TYPE_NON_CONFIRMABLE = 1;
    public static final int TYPE_ACKNOWLEDGEMENT = 2;
    public static final int TYPE_RESET = 3;

    public static final int CODE_EMPTY = 0x00;
    public static final int CODE_POST = 0x02;
    public static final int CODE_PUT = 0x03;
    public static final int CODE_CHANGED = 0x44;
    public static final int CODE_UNAUTHORIZED = 0x81;
    public static final int CODE_NOT_FOUND = 0x84;
    public static final int CODE_SERVICE_UNAVAILABLE = 0xA3;

    public static final int OPTION_URI_HOST = 3;
    public static final int OPTION_URI_PORT = 7;
    public static final int OPTION_OSCORE = 9;
    public static final int OPTION_URI_PATH = 11;
    public static final int OPTION_ACCEPT = 17;

    static final int ONE_BYTE_NIBBLE = 13;
    static final int TWO_BYTE_NIBBLE = 14;
    static final int TWO_BYTE_BASE = 269;

    private Coap() {}

    /** Writes the fixed header and the token, which is the low {@code tokenLength} bytes of {@code token}. */
    public static void writeHeader(ByteWriter output, int type, int code, int messageId, long token, int tokenLength) {
        output.writeByte(VERSION << 6 | type << 4 | tokenLength)
                .writeByte(code)
                .writeBigEndian(messageId, 2)
                .writeBigEndian(token, tokenLength);
    }

    /** Writes an option up to its value. {@code delta} is its number minus the previous option's. */
    public static void writeOptionHeader(ByteWriter output, int delta, int valueLength) {
        output.writeByte(selectNibble(delta) << 4 | selectNibble(valueLength));
        writeExtension(output, delta);
        writeExtension(output, valueLength);
    }

    /** Writes a one-segment Uri-Path as the only option, and the payload marker. */
    public static void writePathAndMarker(ByteWriter output, byte[] path) {
        writeOptionHeader(output, OPTION_URI_PATH, path.length);
        output.writeBytes(path).writeByte(PAYLOAD_MARKER);
    }

    private static int selectNibble(int value) {
        if (value < ONE_BYTE_NIBBLE) {
            return value;
        }
        return value < TWO_BYTE_BASE ? ONE_BYTE_NIBBLE : TWO_BYTE_NIBBLE;
    }

    private static void writeExtension(ByteWriter output, int value) {
        if (value >= TWO_BYTE_BASE) {
            output.writeBigEndian(value - TWO_BYTE_BASE, 2);
        } else if (value >= ONE_BYTE_NIBBLE) {
            output.writeByte(value - ONE_BYTE_NIBBLE);
        }
    }
}
