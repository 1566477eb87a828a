package io.gridshed.protocol.oscore;

/** The values of an {@link OscoreContext}, from the record or from a reusable copy of a table's row. */
public interface ContextView {
    long senderId();

    long senderKeyHigh();

    long senderKeyLow();

    long recipientId();

    long recipientKeyHigh();

    long recipientKeyLow();

    long commonIvHigh();

    long commonIvLow();
}
