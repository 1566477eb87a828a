package io.gridshed.gateway.shard;

import java.util.Arrays;

/**
 * A bitmap of slots, with a cursor that visits them in rounds. One thread modifies it; any thread may call {@link
 * #containsSlot}, and may then get an outdated answer.
 *
 * <p>The cursor takes chunks of slots in a scattered order. Neighbors in enrollment often lose power together, and a long run
 * of unanswered pushes would pass for congestion.
 */
final class SlotSet {
    static final int WORD_SHIFT = 5;

    private static final int WORDS_PER_CHUNK = 8;
    /** It is odd, so its multiples reach every chunk of an array whose length is a power of two. */
    private static final int CHUNK_STRIDE = 0x9E3779B1;

    private volatile int[] words = new int[WORDS_PER_CHUNK];
    private int slotCount;
    private int cursor;

    boolean isEmpty() {
        return slotCount == 0;
    }

    int getSlotCount() {
        return slotCount;
    }

    boolean containsSlot(int slot) {
        return (getWord(slot >>> WORD_SHIFT) & 1 << slot) != 0;
    }

    /** Returns the members among the 32 slots from {@code wordIndex << WORD_SHIFT} on. */
    int getWord(int wordIndex) {
        int[] currentWords = words;
        return wordIndex < currentWords.length ? currentWords[wordIndex] : 0;
    }

    void addSlot(int slot) {
        int wordIndex = slot >>> WORD_SHIFT;
        if (wordIndex >= words.length) {
            words = Arrays.copyOf(words, 2 * Integer.highestOneBit(wordIndex));
        }
        if (!containsSlot(slot)) {
            words[wordIndex] |= 1 << slot;
            slotCount++;
        }
    }

    void removeSlot(int slot) {
        if (containsSlot(slot)) {
            words[slot >>> WORD_SHIFT] &= ~(1 << slot);
            cursor = --slotCount == 0 ? 0 : cursor;
        }
    }

    /** Copies the next members to {@code target} without removing them, and returns their number. */
    int copyNextSlots(int[] target, int maxCount) {
        int expectedCount = Math.min(maxCount, slotCount);
        int count = 0;
        while (count < expectedCount) {
            int chunkStart = cursor / WORDS_PER_CHUNK * CHUNK_STRIDE * WORDS_PER_CHUNK;
            int wordIndex = (chunkStart + cursor % WORDS_PER_CHUNK) & (words.length - 1);
            int bits = words[wordIndex];
            for (; bits != 0 && count < expectedCount; bits &= bits - 1) {
                target[count++] = wordIndex << WORD_SHIFT | Integer.numberOfTrailingZeros(bits);
            }
            cursor = bits == 0 ? (cursor + 1) & (words.length - 1) : cursor;
        }
        return count;
    }
}
