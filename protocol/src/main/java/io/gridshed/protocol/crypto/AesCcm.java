package io.gridshed.protocol.crypto;

import static io.gridshed.protocol.crypto.AesBlockCipher.BLOCK_LENGTH;
import static io.gridshed.protocol.crypto.AesBlockCipher.getLong;
import static io.gridshed.protocol.crypto.AesBlockCipher.putLong;

/**
 * AES-CCM-16-64-128 (RFC 3610 with a 13-byte nonce and an 8-byte tag), which the JDK does not provide. Set the key, the
 * nonce and the associated data, then encrypt or decrypt in place. Not thread-safe.
 */
public final class AesCcm {
    public static final int TAG_LENGTH = 8;
    public static final int MAX_PLAINTEXT_LENGTH = 2048;
    public static final int MAX_ASSOCIATED_DATA_LENGTH = 126;

    private static final long COUNTER_FLAGS = 0x01;
    private static final long MAC_FLAGS = 0x19;
    private static final long ASSOCIATED_DATA_FLAG = 0x40;
    private static final int LENGTH_PREFIX = 2;

    private final AesBlockCipher aes = new AesBlockCipher();
    private final byte[] counterBlocks = new byte[BLOCK_LENGTH + MAX_PLAINTEXT_LENGTH];
    private final byte[] keyStream = new byte[BLOCK_LENGTH + MAX_PLAINTEXT_LENGTH];
    private final byte[] prefixedAssociatedData = new byte[LENGTH_PREFIX + MAX_ASSOCIATED_DATA_LENGTH];
    private int associatedDataLength;

    /** The nonce at its position in a block: after the flags byte, before the 2-byte counter or length. */
    private long nonceBlockHigh;

    private long nonceBlockLow;

    public void setKey(long keyHigh, long keyLow) {
        aes.setKey(keyHigh, keyLow);
    }

    /** Sets the nonce: 8 bytes from {@code high}, then the low 5 bytes of {@code low}. */
    public void setNonce(long high, long low) {
        nonceBlockHigh = high >>> 8;
        nonceBlockLow = high << 56 | (low & 0xFF_FFFF_FFFFL) << 16;
    }

    public void setAssociatedData(byte[] data, int length) {
        System.arraycopy(data, 0, prefixedAssociatedData, LENGTH_PREFIX, length);
        prefixedAssociatedData[1] = (byte) length;
        associatedDataLength = length;
    }

    /** Encrypts {@code length} bytes in place and writes the tag after them. */
    public void encryptInPlace(byte[] data, int offset, int length) {
        generateKeyStream(length);
        putLong(data, offset + length, computeTag(data, offset, length));
        applyKeyStream(data, offset, length);
    }

    /**
     * Decrypts {@code length} bytes in place and verifies the tag after them. If this returns false, the bytes must not
     * be used.
     */
    public boolean decryptInPlace(byte[] data, int offset, int length) {
        generateKeyStream(length);
        applyKeyStream(data, offset, length);
        return computeTag(data, offset, length) == getLong(data, offset + length);
    }

    private void generateKeyStream(int length) {
        int blockCount = 1 + Math.ceilDiv(length, BLOCK_LENGTH);
        for (int counter = 0; counter < blockCount; counter++) {
            putLong(counterBlocks, counter * BLOCK_LENGTH, COUNTER_FLAGS << 56 | nonceBlockHigh);
            putLong(counterBlocks, counter * BLOCK_LENGTH + Long.BYTES, nonceBlockLow | counter);
        }
        aes.encryptBlocks(counterBlocks, blockCount * BLOCK_LENGTH, keyStream);
    }

    private void applyKeyStream(byte[] data, int offset, int length) {
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            putLong(data, offset + index, getLong(data, offset + index) ^ getLong(keyStream, BLOCK_LENGTH + index));
        }
        for (; index < length; index++) {
            data[offset + index] ^= keyStream[BLOCK_LENGTH + index];
        }
    }

    private long computeTag(byte[] plaintext, int offset, int length) {
        long flags = associatedDataLength > 0 ? MAC_FLAGS | ASSOCIATED_DATA_FLAG : MAC_FLAGS;
        aes.encryptBlock(flags << 56 | nonceBlockHigh, nonceBlockLow | length);
        if (associatedDataLength > 0) {
            chainBlocks(prefixedAssociatedData, 0, LENGTH_PREFIX + associatedDataLength);
        }
        chainBlocks(plaintext, offset, offset + length);
        return aes.getOutputHigh() ^ getLong(keyStream, 0);
    }

    /** Continues the CBC-MAC over a range that is padded with zeros to whole blocks. */
    private void chainBlocks(byte[] data, int start, int end) {
        for (int offset = start; offset < end; offset += BLOCK_LENGTH) {
            aes.encryptBlock(
                    aes.getOutputHigh() ^ getPaddedLong(data, offset, end),
                    aes.getOutputLow() ^ getPaddedLong(data, offset + Long.BYTES, end));
        }
    }

    private static long getPaddedLong(byte[] data, int offset, int end) {
        if (offset + Long.BYTES <= end) {
            return getLong(data, offset);
        }
        long value = 0;
        for (int index = offset; index < end; index++) {
            value |= (data[index] & 0xFFL) << (56 - 8 * (index - offset));
        }
        return value;
    }
}
