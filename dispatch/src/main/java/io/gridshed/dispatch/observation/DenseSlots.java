package io.gridshed.dispatch.observation;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.registry.device.IntColumn;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * Maps the keys that one node uses, out of a much larger range, to consecutive slots, so that per-device arrays are as
 * long as the node's share of the region.
 *
 * <p>The first use of a block of keys assigns slots to all its expected keys, in key order. A pass over devices thus
 * reads the arrays sequentially, and a lookup reads a bitmap of 2 bits per key, which stays in the processor's cache. Any
 * other key gets the next slot through a hash table. A slot is never released. Thread-safe; lookups take no lock.
 */
public final class DenseSlots {
    public static final int NOT_FOUND = -1;

    private static final int BLOCK_SHIFT = 10;
    private static final int WORD_SHIFT = 5;
    private static final int WORDS_PER_BLOCK = 1 << (BLOCK_SHIFT - WORD_SHIFT);
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    private final IntPredicate isExpected;
    private final IntColumn keysBySlot = new IntColumn();

    /**
     * A word holds a bit for each of 32 keys that is set if the key is expected, below 1 plus the slot of the first such key.
     * It is 0 before the first use of its block.
     */
    private volatile long[] words = new long[0];

    /** Open addressing with linear probing. An element is 0, or holds key + 1 above the slot. */
    private volatile AtomicLongArray unexpectedKeys = new AtomicLongArray(16);

    private int unexpectedCount;
    private volatile int slotCount;

    /** @param isExpected whether a key will probably be used. A wrong answer costs only memory or time. */
    public DenseSlots(IntPredicate isExpected) {
        this.isExpected = isExpected;
    }

    /** Returns the slot of {@code key}, or {@link #NOT_FOUND}. An expected key may have a slot before its first use. */
    public int findSlot(int key) {
        long word = getWord(key);
        if (word == 0) {
            return NOT_FOUND;
        }
        int keyBit = 1 << key;
        return ((int) word & keyBit) != 0
                ? (int) (word >>> Integer.SIZE) - 1 + Integer.bitCount((int) word & (keyBit - 1))
                : findUnexpectedSlot(key);
    }

    /** Returns the slot of {@code key}, and assigns one first if it has none. */
    public int getSlot(int key) {
        int slot = findSlot(key);
        return slot == NOT_FOUND ? assignSlot(key) : slot;
    }

    public int getKey(int slot) {
        return keysBySlot.getValue(slot);
    }

    public int getSlotCount() {
        return slotCount;
    }

    private long getWord(int key) {
        long[] currentWords = words;
        int wordIndex = key >>> WORD_SHIFT;
        return wordIndex < currentWords.length ? (long) WORD.getAcquire(currentWords, wordIndex) : 0;
    }

    private int findUnexpectedSlot(int key) {
        AtomicLongArray table = unexpectedKeys;
        int mask = table.length() - 1;
        for (int position = HashCommon.mix(key) & mask; ; position = (position + 1) & mask) {
            long element = table.getAcquire(position);
            if (element == 0) {
                return NOT_FOUND;
            } else if (element >>> Integer.SIZE == key + 1L) {
                return (int) element;
            }
        }
    }

    private synchronized int assignSlot(int key) {
        checkArgument(key >= 0, "key=%s is negative", key);
        if (getWord(key) == 0) {
            addBlock(key >>> BLOCK_SHIFT);
        }
        int slot = findSlot(key);
        if (slot == NOT_FOUND) {
            slot = slotCount;
            keysBySlot.setValue(slot, key);
            slotCount = slot + 1;
            addUnexpectedKey(key, slot);
        }
        return slot;
    }

    private void addBlock(int blockIndex) {
        var block = new long[WORDS_PER_BLOCK];
        int nextSlot = slotCount;
        for (int wordIndex = 0; wordIndex < WORDS_PER_BLOCK; wordIndex++) {
            block[wordIndex] = (nextSlot + 1L) << Integer.SIZE;
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                int key = blockIndex << BLOCK_SHIFT | wordIndex << WORD_SHIFT | bit;
                if (isExpected.test(key)) {
                    block[wordIndex] |= 1L << bit;
                    keysBySlot.setValue(nextSlot++, key);
                }
            }
        }
        slotCount = nextSlot;
        int firstWordIndex = blockIndex * WORDS_PER_BLOCK;
        if (firstWordIndex >= words.length) {
            words = Arrays.copyOf(words, (blockIndex + blockIndex / 4 + 1) * WORDS_PER_BLOCK);
        }
        for (int wordIndex = 0; wordIndex < WORDS_PER_BLOCK; wordIndex++) {
            WORD.setRelease(words, firstWordIndex + wordIndex, block[wordIndex]);
        }
    }

    private void addUnexpectedKey(int key, int slot) {
        if (++unexpectedCount > unexpectedKeys.length() / 4 * 3) {
            var grown = new AtomicLongArray(2 * unexpectedKeys.length());
            for (int position = 0; position < unexpectedKeys.length(); position++) {
                if (unexpectedKeys.getPlain(position) != 0) {
                    insertElement(grown, unexpectedKeys.getPlain(position));
                }
            }
            unexpectedKeys = grown;
        }
        insertElement(unexpectedKeys, (key + 1L) << Integer.SIZE | slot);
    }

    private static void insertElement(AtomicLongArray table, long element) {
        int mask = table.length() - 1;
        int position = HashCommon.mix((int) (element >>> Integer.SIZE) - 1) & mask;
        while (table.getPlain(position) != 0) {
            position = (position + 1) & mask;
        }
        table.setRelease(position, element);
    }
}
