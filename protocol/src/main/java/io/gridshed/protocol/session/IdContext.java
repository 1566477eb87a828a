package io.gridshed.protocol.session;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;

/**
 * The OSCORE ID Context of a session. The server nonce and its tag make the keys new to the node, and the device nonce
 * makes them new to the device, so that neither relies on the other, or on stored state, to avoid nonce reuse.
 */
record IdContext(int serverNonce, long tag, long nodeSenderId, long deviceNonce) {
    static final int LENGTH = Challenge.SERVER_NONCE_LENGTH + SessionFormat.NODE_SENDER_ID_LENGTH + 2 * Long.BYTES;

    static IdContext parseBytes(byte[] bytes) {
        if (bytes.length != LENGTH) {
            throw new MalformedMessageException("kid context length=" + bytes.length + " is not " + LENGTH);
        }
        var input = new ByteReader().openRange(bytes);
        return new IdContext(
                (int) input.readBigEndian(Challenge.SERVER_NONCE_LENGTH),
                input.readBigEndian(Long.BYTES),
                SessionFormat.packNodeSenderId(input.readBigEndian(SessionFormat.NODE_SENDER_ID_LENGTH)),
                input.readBigEndian(Long.BYTES));
    }

    byte[] encodeBytes() {
        return new ByteWriter(LENGTH)
                .writeBigEndian(serverNonce, Challenge.SERVER_NONCE_LENGTH)
                .writeBigEndian(tag, Long.BYTES)
                .writeBigEndian(nodeSenderId, SessionFormat.NODE_SENDER_ID_LENGTH)
                .writeBigEndian(deviceNonce, Long.BYTES)
                .getArray();
    }
}
