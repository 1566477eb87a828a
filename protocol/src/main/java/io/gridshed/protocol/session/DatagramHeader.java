package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.oscore.OscoreId;
import io.gridshed.protocol.oscore.OscoreOption;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;

/**
 * What a node can read of a datagram without a key, to route it to the owner of the device's session. None of it is
 * authenticated. It refers to the received array without copying it. Reusable, and not thread-safe.
 */
public final class DatagramHeader {
    /** How a node handles a datagram. */
    public enum Kind {
        /** Look up {@link #getDeviceId()}, and answer with a challenge or a rejection. */
        HELLO,
        /** A protected request of the device at {@link #getDeviceIndex()}. */
        REQUEST,
        /** A protected response of the device at {@link #getDeviceIndex()} to a push. */
        RESPONSE,
        /** Drop it, after a Reset if {@link #needsReset()}. */
        INVALID
    }

    final CoapMessage message = new CoapMessage();
    final OscoreOption option = new OscoreOption();
    private Kind kind = Kind.INVALID;
    private int deviceIndex;
    private String deviceId = "";
    private int helloFlags;
    private int length;

    /** The Message ID of an invalid confirmable message; otherwise negative. */
    int resetMessageId = -1;

    public Kind parseDatagram(byte[] array, int offset, int length) {
        this.length = length;
        try {
            message.parseDatagram(array, offset, length);
            kind = message.hasOscoreOption() ? parseProtected() : parseHello();
        } catch (MalformedMessageException e) {
            kind = Kind.INVALID;
        }
        boolean isRejected = kind == Kind.INVALID
                && length >= Coap.HEADER_LENGTH
                && (array[offset] & 0xF0) == (Coap.VERSION << 6 | Coap.TYPE_CONFIRMABLE << 4);
        resetMessageId = isRejected ? (array[offset + 2] & 0xFF) << Byte.SIZE | (array[offset + 3] & 0xFF) : -1;
        return kind;
    }

    /** Returns whether this is an invalid confirmable message, such as a ping (RFC 7252, sections 4.2 and 4.3). */
    public boolean needsReset() {
        return resetMessageId >= 0;
    }

    private Kind parseProtected() {
        option.parseOption(message);
        if (message.isRequest()) {
            deviceIndex = (int) option.getKid();
            boolean isValid = deviceIndex >= 0
                    && OscoreId.getLength(option.getKid()) == SessionFormat.DEVICE_SENDER_ID_LENGTH
                    && option.getPartialIv() != OscoreOption.NO_PARTIAL_IV;
            return isValid ? Kind.REQUEST : Kind.INVALID;
        }
        deviceIndex = (int) (message.getToken() >>> SessionFormat.TOKEN_COUNTER_BITS);
        boolean isValid =
                deviceIndex >= 0 && message.isResponse() && message.getTokenLength() == SessionFormat.PUSH_TOKEN_LENGTH;
        return isValid ? Kind.RESPONSE : Kind.INVALID;
    }

    private Kind parseHello() {
        if (!message.isRequest()
                || !message.matchesRequest(Coap.CODE_POST, SessionFormat.HELLO_PATH)
                || message.getPayloadLength() < SessionFormat.MIN_HELLO_PAYLOAD_LENGTH) {
            return Kind.INVALID;
        }
        ByteReader payload = message.openPayload();
        if (payload.readByte() != SessionFormat.PROTOCOL_VERSION) {
            return Kind.INVALID;
        }
        deviceId = payload.readString("deviceId length", Limits.MAX_IDENTIFIER_LENGTH);
        helloFlags = payload.getRemaining() > 0 ? payload.readByte() : 0;
        return Kind.HELLO;
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns the claimed index of a request or response. It is not negative, but may exceed the registry's size. */
    public int getDeviceIndex() {
        return deviceIndex;
    }

    /** Returns the claimed identifier of a hello. */
    public String getDeviceId() {
        return deviceId;
    }

    /** Returns whether this is a hello that claims urgency, or the request that completes a handshake. */
    public boolean isUrgentHandshake() {
        return kind == Kind.HELLO
                ? (helloFlags & SessionFormat.URGENT_HELLO_FLAG) != 0
                : kind == Kind.REQUEST && option.hasKidContext();
    }

    /** Returns whether this is a hello that requests a release token, and is padded to the length of that answer. */
    boolean requestsToken() {
        return kind == Kind.HELLO
                && (helloFlags & SessionFormat.TOKEN_HELLO_FLAG) != 0
                && message.getPayloadLength() >= SessionFormat.MIN_TOKEN_HELLO_PAYLOAD_LENGTH;
    }

    int getLength() {
        return length;
    }
}
