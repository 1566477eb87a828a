package io.gridshed.protocol.oscore;

/**
 * Packs a Sender ID or Recipient ID of at most 7 bytes into a long: the length in the top byte, and the bytes
 * right-aligned below it. That is also the layout of the first 8 bytes of the AEAD nonce.
 */
public final class OscoreId {
    public static final int MAX_LENGTH = 7;

    /** Stands for an absent kid. */
    public static final long NONE = -1;

    private static final int LENGTH_SHIFT = 56;

    private OscoreId() {}

    /** Returns the ID that consists of the low {@code length} bytes of {@code value}. */
    public static long packId(long value, int length) {
        return (long) length << LENGTH_SHIFT | (value & ((1L << (length * 8)) - 1));
    }

    public static int getLength(long id) {
        return (int) (id >> LENGTH_SHIFT);
    }

    public static long getValue(long id) {
        return id & ((1L << LENGTH_SHIFT) - 1);
    }
}
