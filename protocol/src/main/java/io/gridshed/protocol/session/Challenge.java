package io.gridshed.protocol.session;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;

/**
 * A node's answer to a hello.
 *
 * @param tag authenticates the other two fields to the process that issued them
 */
public record Challenge(int deviceIndex, int serverNonce, long tag) {
    static final int SERVER_NONCE_LENGTH = 3;
    static final int MAX_SERVER_NONCE = (1 << (SERVER_NONCE_LENGTH * 8)) - 1;

    static Challenge readChallenge(ByteReader input) {
        return new Challenge(
                (int) input.readBigEndian(SessionFormat.DEVICE_SENDER_ID_LENGTH),
                (int) input.readBigEndian(SERVER_NONCE_LENGTH),
                input.readBigEndian(Long.BYTES));
    }

    void writeChallenge(ByteWriter output) {
        output.writeBigEndian(deviceIndex, SessionFormat.DEVICE_SENDER_ID_LENGTH)
                .writeBigEndian(serverNonce, SERVER_NONCE_LENGTH)
                .writeBigEndian(tag, Long.BYTES);
    }
}
