package io.gridshed.dispatch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Maps each device of a set to its position in that set, in at most 12 bytes per member. Immutable. */
final class CandidateSlots {
    /** Up to this many device indexes per member, a position is counted in a bitmap instead of searched. */
    private static final int MAX_INDEXES_PER_MEMBER = 64;

    private final int @Nullable [] sparseMembers;
    private final long[] words;

    /** The number of members before each word. */
    private final int[] precedingCounts;

    CandidateSlots(RoaringBitmap members) {
        boolean isDense = !members.isEmpty() && members.getCardinality() > members.last() / MAX_INDEXES_PER_MEMBER;
        sparseMembers = isDense ? null : members.toArray();
        words = isDense ? BitSetUtil.toLongArray(members) : new long[0];
        precedingCounts = new int[words.length];
        for (int i = 1; i < words.length; i++) {
            precedingCounts[i] = precedingCounts[i - 1] + Long.bitCount(words[i - 1]);
        }
    }

    /** The device must be a member. */
    int getSlot(int deviceIndex) {
        int wordIndex = deviceIndex >>> 6;
        return sparseMembers == null
                ? precedingCounts[wordIndex] + Long.bitCount(words[wordIndex] & ((1L << deviceIndex) - 1))
                : Arrays.binarySearch(sparseMembers, deviceIndex);
    }
}
