package io.gridshed.protocol.session;

import io.gridshed.protocol.oscore.OscoreId;
import java.nio.charset.StandardCharsets;

/** The paths, identifiers and token layouts on which devices and nodes agree. */
final class SessionFormat {
    static final int PROTOCOL_VERSION = 1;

    static final byte[] HELLO_PATH = encodeAscii("hello");
    static final byte[] SYNC_PATH = encodeAscii("sync");
    static final byte[] READINGS_PATH = encodeAscii("readings");
    static final byte[] PROBE_PATH = encodeAscii("probe");
    static final byte[] DESIRED_PATH = encodeAscii("desired");

    static final byte[] SESSION_SALT = new byte[0];
    static final byte[] BACKLOG_SALT = encodeAscii("backlog");

    /** A hello payload is padded to this length, so that the challenge is not longer than the hello. */
    static final int MIN_HELLO_PAYLOAD_LENGTH = 16;

    /** In the optional byte that follows a hello's identifier. */
    static final int URGENT_HELLO_FLAG = 1;

    /** In the same byte: the challenge is to be followed by a release token. */
    static final int TOKEN_HELLO_FLAG = 2;

    /** Replaces {@link #MIN_HELLO_PAYLOAD_LENGTH} in a hello with {@link #TOKEN_HELLO_FLAG}. */
    static final int MIN_TOKEN_HELLO_PAYLOAD_LENGTH = 48;

    static final int CHALLENGE_LENGTH = 15;

    /** The device's Sender ID is its device index. The two Sender IDs differ in length, and so are never equal. */
    static final int DEVICE_SENDER_ID_LENGTH = 4;

    /** The node's Sender ID is chosen by the device. */
    static final int NODE_SENDER_ID_LENGTH = 5;

    /** A token is the requester's name for the session, followed by a counter of this length. */
    static final int TOKEN_COUNTER_LENGTH = 3;

    static final int TOKEN_COUNTER_BITS = TOKEN_COUNTER_LENGTH * 8;
    static final int TOKEN_COUNTER_MASK = (1 << TOKEN_COUNTER_BITS) - 1;
    static final int PUSH_TOKEN_LENGTH = DEVICE_SENDER_ID_LENGTH + TOKEN_COUNTER_LENGTH;
    static final int DEVICE_TOKEN_LENGTH = NODE_SENDER_ID_LENGTH + TOKEN_COUNTER_LENGTH;

    private SessionFormat() {}

    static long packDeviceSenderId(int deviceIndex) {
        return OscoreId.packId(deviceIndex, DEVICE_SENDER_ID_LENGTH);
    }

    static long packNodeSenderId(long value) {
        return OscoreId.packId(value, NODE_SENDER_ID_LENGTH);
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
