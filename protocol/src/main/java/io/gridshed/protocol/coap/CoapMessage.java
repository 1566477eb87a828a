package io.gridshed.protocol.coap;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.Arrays;

/**
 * A reusable view of a received CoAP message. It copies nothing, so it is valid only while the array is unchanged.
 * Parsing throws {@link MalformedMessageException}, also for an unknown critical option. Not thread-safe.
 */
public final class CoapMessage {
    private final ByteReader reader = new ByteReader();
    private int type;
    private int code;
    private int messageId;
    private long token;
    private int tokenLength;
    private int oscoreOffset;
    private int oscoreLength;
    private int pathSegmentCount;
    private int pathOffset;
    private int pathLength;
    private int payloadOffset;
    private int payloadLength;

    public void parseDatagram(byte[] array, int offset, int length) {
        if (length > Coap.MAX_DATAGRAM_LENGTH) {
            throw new MalformedMessageException("datagram length=" + length + " exceeds " + Coap.MAX_DATAGRAM_LENGTH);
        }
        int first = reader.openRange(array, offset, length).readByte();
        tokenLength = first & 0x0F;
        if (first >>> 6 != Coap.VERSION || tokenLength > Coap.MAX_TOKEN_LENGTH) {
            throw new MalformedMessageException("firstByte=" + first + " does not start a CoAP message");
        }
        type = (first >>> 4) & 3;
        code = reader.readByte();
        messageId = (int) reader.readBigEndian(2);
        token = reader.readBigEndian(tokenLength);
        parseOptionsAndPayload();
    }

    /** Parses an OSCORE plaintext, which has a code, options and a payload, but no type, message ID or token. */
    public void parsePlaintext(byte[] array, int offset, int length) {
        code = reader.openRange(array, offset, length).readByte();
        parseOptionsAndPayload();
    }

    private void parseOptionsAndPayload() {
        oscoreLength = -1;
        pathSegmentCount = 0;
        int number = 0;
        while (reader.getRemaining() > 0) {
            int first = reader.readByte();
            if (first == Coap.PAYLOAD_MARKER) {
                if (reader.getRemaining() == 0) {
                    throw new MalformedMessageException("payload marker has no payload after it");
                }
                break;
            }
            number += readExtendedNibble(first >>> 4);
            int length = readExtendedNibble(first & 0x0F);
            recordOption(number, reader.skipBytes(length), length);
        }
        payloadOffset = reader.getPosition();
        payloadLength = reader.getRemaining();
    }

    private int readExtendedNibble(int nibble) {
        return switch (nibble) {
            case Coap.ONE_BYTE_NIBBLE -> Coap.ONE_BYTE_NIBBLE + reader.readByte();
            case Coap.TWO_BYTE_NIBBLE -> Coap.TWO_BYTE_BASE + (int) reader.readBigEndian(2);
            case 15 -> throw new MalformedMessageException("option nibble=15 is reserved");
            default -> nibble;
        };
    }

    private void recordOption(int number, int offset, int length) {
        switch (number) {
            case Coap.OPTION_OSCORE -> {
                if (hasOscoreOption()) {
                    throw new MalformedMessageException("OSCORE option is repeated");
                }
                oscoreOffset = offset;
                oscoreLength = length;
            }
            case Coap.OPTION_URI_PATH -> {
                pathSegmentCount++;
                pathOffset = offset;
                pathLength = length;
            }
            // An endpoint has one authority and each resource one representation, so these select nothing.
            case Coap.OPTION_URI_HOST, Coap.OPTION_URI_PORT, Coap.OPTION_ACCEPT -> {}
            default -> {
                if ((number & 1) != 0) {
                    throw new MalformedMessageException("critical option number=" + number + " is not supported");
                }
            }
        }
    }

    public byte[] getArray() {
        return reader.getArray();
    }

    public int getType() {
        return type;
    }

    public int getCode() {
        return code;
    }

    /** Returns whether the code is a method and the type one that may carry a request. */
    public boolean isRequest() {
        return code > 0 && code >>> 5 == 0 && type <= Coap.TYPE_NON_CONFIRMABLE;
    }

    /** Returns whether the code is of class 2, 4 or 5. */
    public boolean isResponse() {
        int codeClass = code >>> 5;
        return codeClass == 2 || codeClass == 4 || codeClass == 5;
    }

    public int getMessageId() {
        return messageId;
    }

    /** Returns the token's bytes as a big-endian integer. */
    public long getToken() {
        return token;
    }

    public int getTokenLength() {
        return tokenLength;
    }

    public boolean hasOscoreOption() {
        return oscoreLength >= 0;
    }

    public int getOscoreOffset() {
        return oscoreOffset;
    }

    public int getOscoreLength() {
        return oscoreLength;
    }

    /** Returns whether this is a request with the given method for the one-segment path. */
    public boolean matchesRequest(int method, byte[] path) {
        return code == method
                && pathSegmentCount == 1
                && Arrays.equals(getArray(), pathOffset, pathOffset + pathLength, path, 0, path.length);
    }

    public int getPayloadOffset() {
        return payloadOffset;
    }

    public int getPayloadLength() {
        return payloadLength;
    }

    /** Returns a reader at the start of the payload, valid until the next call on this object. */
    public ByteReader openPayload() {
        return reader.openRange(getArray(), payloadOffset, payloadLength);
    }
}
