package io.gridshed.protocol.oscore;

import io.gridshed.protocol.wire.ByteWriter;
import java.nio.charset.StandardCharsets;

/** The few CBOR items (RFC 8949) that OSCORE's key derivation and associated data contain. */
final class Cbor {
    static final int BYTE_STRING = 0x40;
    static final int ARRAY = 0x80;
    static final int NULL = 0xF6;

    /** The COSE identifier of AES-CCM-16-64-128, which is its own CBOR encoding. */
    static final int AEAD_ALGORITHM = 10;

    private static final int TEXT_STRING = 0x60;
    private static final int ONE_BYTE_LENGTH = 24;

    private Cbor() {}

    /** Writes the head of a byte string of at most 255 bytes. */
    static ByteWriter writeByteStringHead(ByteWriter output, int length) {
        return length < ONE_BYTE_LENGTH
                ? output.writeByte(BYTE_STRING | length)
                : output.writeByte(BYTE_STRING | ONE_BYTE_LENGTH).writeByte(length);
    }

    /** Writes the low {@code length} bytes of {@code value} as a byte string. */
    static void writeByteString(ByteWriter output, long value, int length) {
        writeByteStringHead(output, length).writeBigEndian(value, length);
    }

    /** Encodes an ASCII string of fewer than 24 characters. */
    static byte[] encodeText(String text) {
        return ((char) (TEXT_STRING | text.length()) + text).getBytes(StandardCharsets.US_ASCII);
    }
}
