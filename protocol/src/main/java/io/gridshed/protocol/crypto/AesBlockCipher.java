package io.gridshed.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The AES-128 block function of the JDK. A key or block is a pair of big-endian longs. Not thread-safe. */
public final class AesBlockCipher {
    public static final int BLOCK_LENGTH = 16;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final AesEngine engine = AesEngine.createEngine();
    private final long[] outputBlock = new long[2];

    public void setKey(long keyHigh, long keyLow) {
        engine.setKey(keyHigh, keyLow);
    }

    /** Encrypts one block. Read the result with {@link #getOutputHigh()} and {@link #getOutputLow()}. */
    public void encryptBlock(long high, long low) {
        engine.encryptBlock(high, low, outputBlock);
    }

    public long getOutputHigh() {
        return outputBlock[0];
    }

    public long getOutputLow() {
        return outputBlock[1];
    }

    /** Encrypts the whole blocks in {@code input[0..length)} independently. */
    public void encryptBlocks(byte[] input, int length, byte[] output) {
        engine.encryptBlocks(input, length, output);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONG_VIEW.get(array, offset);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONG_VIEW.set(array, offset, value);
    }
}
