package io.gridshed.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** The AES-128 block function of the JDK. A key or block is a pair of big-endian longs. Not thread-safe. */
public final class AesBlockCipher {
    public static final int BLOCK_LENGTH = 16;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Cipher cipher;
    private final byte[] inputBlock = new byte[BLOCK_LENGTH];
    private final byte[] outputBlock = new byte[BLOCK_LENGTH];

    @SuppressWarnings("InsecureCryptoUsage") // ECB is the bare block function, on which CCM is built.
    public AesBlockCipher() {
        try {
            cipher = Cipher.getInstance("AES/ECB/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK lacks algorithm=AES/ECB/NoPadding", e);
        }
    }

    public void setKey(long keyHigh, long keyLow) {
        putLong(inputBlock, 0, keyHigh);
        putLong(inputBlock, Long.BYTES, keyLow);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(inputBlock, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES refused a 128-bit key", e);
        }
    }

    /** Encrypts one block. Read the result with {@link #getOutputHigh()} and {@link #getOutputLow()}. */
    public void encryptBlock(long high, long low) {
        putLong(inputBlock, 0, high);
        putLong(inputBlock, Long.BYTES, low);
        encryptBlocks(inputBlock, BLOCK_LENGTH, outputBlock);
    }

    public long getOutputHigh() {
        return getLong(outputBlock, 0);
    }

    public long getOutputLow() {
        return getLong(outputBlock, Long.BYTES);
    }

    /** Encrypts the whole blocks in {@code input[0..length)} independently. */
    public void encryptBlocks(byte[] input, int length, byte[] output) {
        try {
            cipher.update(input, 0, length, output, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES output of length=" + output.length + " is below " + length, e);
        }
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONG_VIEW.get(array, offset);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONG_VIEW.set(array, offset, value);
    }
}
