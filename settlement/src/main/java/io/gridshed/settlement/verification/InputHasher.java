package io.gridshed.settlement.verification;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Hashes the readings of one row after another.
 *
 * <p>The hashed bytes are little-endian 32-bit integers. Each run of consecutive readings with equal flags contributes
 * its first interval offset, its flags, its length and its values.
 */
final class InputHasher implements ReadingConsumer {
    private static final int RUN_HEADER_LENGTH = 3;

    private final MessageDigest digest = Sha256.createDigest();
    private int[] words = new int[1024];
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int wordCount;
    private int runLengthPosition;
    private int nextIntervalOffset;
    private int runFlags = -1;
    private int readingCount;
    private int combinedFlags;

    @Override
    public void acceptReading(int intervalOffset, int wattHours, int flags) {
        if (wordCount + RUN_HEADER_LENGTH >= words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        if (intervalOffset != nextIntervalOffset || flags != runFlags) {
            finishRun();
            words[wordCount++] = intervalOffset;
            words[wordCount++] = flags;
            runLengthPosition = wordCount++;
            runFlags = flags;
            combinedFlags |= flags;
        }
        words[wordCount++] = wattHours;
        nextIntervalOffset = intervalOffset + 1;
        readingCount++;
    }

    @Override
    public void acceptRun(int firstIntervalOffset, int[] wattHours, int count, int flags) {
        acceptReading(firstIntervalOffset, wattHours[0], flags);
        int restCount = count - 1;
        words = IntArrays.grow(words, wordCount + restCount);
        System.arraycopy(wattHours, 1, words, wordCount, restCount);
        wordCount += restCount;
        nextIntervalOffset += restCount;
        readingCount += restCount;
    }

    int getReadingCount() {
        return readingCount;
    }

    /** Returns the union of the flags of the current row's readings. */
    int getCombinedFlags() {
        return combinedFlags;
    }

    /** Returns the hash in hexadecimal, and starts the next row. */
    String finishHash() {
        finishRun();
        int byteCount = wordCount * Integer.BYTES;
        if (bytes.capacity() < byteCount) {
            bytes = ByteBuffer.allocate(2 * byteCount).order(ByteOrder.LITTLE_ENDIAN);
        }
        bytes.asIntBuffer().put(words, 0, wordCount);
        wordCount = 0;
        readingCount = 0;
        combinedFlags = 0;
        runFlags = -1;
        digest.update(bytes.array(), 0, byteCount);
        return HexFormat.of().formatHex(digest.digest());
    }

    private void finishRun() {
        if (wordCount > 0) {
            words[runLengthPosition] = wordCount - runLengthPosition - 1;
        }
    }
}
