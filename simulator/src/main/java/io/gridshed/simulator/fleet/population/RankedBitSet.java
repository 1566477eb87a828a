package io.gridshed.simulator.fleet.population;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** A set of numbers that counts its members below any number in constant time, in 1.5 bits per number. Immutable. */
final class RankedBitSet {
    private final long[] words;

    /** The members below each word, and then all. */
    private final int[] ranks;

    /** Calls {@code isMember} on several threads, for each number below {@code limit}. */
    RankedBitSet(int limit, IntPredicate isMember) {
        words = new long[limit / Long.SIZE + 1];
        Arrays.parallelSetAll(words, index -> {
            long word = 0;
            for (int number = index * Long.SIZE; number < Math.min(limit, (index + 1) * Long.SIZE); number++) {
                word |= isMember.test(number) ? 1L << number : 0;
            }
            return word;
        });
        ranks = new int[words.length + 1];
        for (int index = 0; index < words.length; index++) {
            ranks[index + 1] = ranks[index] + Long.bitCount(words[index]);
        }
    }

    boolean containsNumber(int number) {
        return (words[number / Long.SIZE] & 1L << number) != 0;
    }

    /** @param number at most the constructor's {@code limit} */
    int countBelow(int number) {
        return ranks[number / Long.SIZE] + Long.bitCount(words[number / Long.SIZE] & ((1L << number) - 1));
    }
}
