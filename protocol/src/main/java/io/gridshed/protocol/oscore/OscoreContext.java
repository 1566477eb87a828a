package io.gridshed.protocol.oscore;

/**
 * The constant part of an OSCORE security context. Its owner keeps the sequence number and the replay window.
 *
 * @param senderId see {@link OscoreId}
 * @param commonIvHigh the first 8 bytes of the Common IV
 * @param commonIvLow the last 5 bytes of the Common IV
 */
public record OscoreContext(
        long senderId,
        long senderKeyHigh,
        long senderKeyLow,
        long recipientId,
        long recipientKeyHigh,
        long recipientKeyLow,
        long commonIvHigh,
        long commonIvLow)
        implements ContextView {

    /** Omits the keys. */
    @Override
    public String toString() {
        return "OscoreContext[senderId=" + Long.toHexString(senderId) + ", recipientId=" + Long.toHexString(recipientId)
                + "]";
    }
}
