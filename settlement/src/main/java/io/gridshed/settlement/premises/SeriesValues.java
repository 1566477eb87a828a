package io.gridshed.settlement.premises;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that count in a range of one series. Of the values of an interval, that with the highest rank counts, and among equals
 * that of the earliest commit, and then the first. So the result does not depend on how the batches of imports interleave.
 */
public final class SeriesValues {
    public static final long MAX_REVISION = 999_999_999_999_999L;
    private static final long CORRECTION_RANK = 1L << 62;
    /** The commit index of an import that is being compared: later than all others. */
    public static final long PENDING_COMMIT_INDEX = CORRECTION_RANK - 1;

    final long firstInterval;
    final int[] wattHours;
    final int[] statuses;
    final long[] ranks;
    final long[] commitIndexes;

    /** For each interval that ever had a sum of several revisions, those that its rank does not show. Most series have none. */
    private @Nullable SetMultimap<Integer, PartRevision> partsByOffset;

    /** What a value does to its interval, from least to most notable. */
    public enum Effect {
        /** It equals the value that counts, or has a lower rank. */
        REPEATED,
        COUNTED,
        /** It counts instead of another energy. */
        REVISED,
        /** Another energy of the same rank stays. */
        CONFLICTED
    }

    public SeriesValues(long firstInterval, int intervalCount) {
        this.firstInterval = firstInterval;
        wattHours = new int[intervalCount];
        statuses = new int[intervalCount];
        ranks = new long[intervalCount];
        commitIndexes = new long[intervalCount];
    }

    /** Returns a copy without the part revisions. */
    SeriesValues copyValues() {
        var copy = new SeriesValues(firstInterval, statuses.length);
        System.arraycopy(wattHours, 0, copy.wattHours, 0, statuses.length);
        System.arraycopy(statuses, 0, copy.statuses, 0, statuses.length);
        System.arraycopy(ranks, 0, copy.ranks, 0, statuses.length);
        System.arraycopy(commitIndexes, 0, copy.commitIndexes, 0, statuses.length);
        return copy;
    }

    /** In rising order: a missing value that is no withdrawal; imported values by revision and then quality; corrections by their commit. */
    public static long computeRank(int status, long revision, boolean isCorrection, long commitIndex) {
        int quality = ValueStatus.getQuality(status);
        return quality == ValueStatus.MISSING && !ValueStatus.isWithdrawal(status)
                ? quality
                : isCorrection ? CORRECTION_RANK + commitIndex : revision << 2 | quality;
    }

    static boolean isCorrection(long rank) {
        return rank >= CORRECTION_RANK;
    }

    static long getRevision(long rank) {
        return isCorrection(rank) ? 0 : rank >>> 2;
    }

    /** Adds the values of consecutive intervals, and ignores those outside the range. */
    public void addRun(long startInterval, int[] values, int count, int status, long rank, long commitIndex) {
        long endInterval = Math.min(startInterval + count, firstInterval + wattHours.length);
        for (long interval = Math.max(startInterval, firstInterval); interval < endInterval; interval++) {
            addValue(interval, values[(int) (interval - startInterval)], status, rank, commitIndex);
        }
    }

    @CanIgnoreReturnValue
    public Effect addValue(long interval, int value, int status, long rank, long commitIndex) {
        int offset = (int) (interval - firstInterval);
        if (status == ValueStatus.PART_REVISION) {
            addPartRevision(interval, PartRevision.decodeValue(value, getRevision(rank)));
            return Effect.REPEATED;
        }
        if (ValueStatus.hasMixedRevisions(status) != ValueStatus.hasMixedRevisions(statuses[offset])) {
            // Of the two, the value with one revision may lose its rank, but stays the newest for some parts.
            long wholeRank = ValueStatus.hasMixedRevisions(status) ? ranks[offset] : rank;
            addPartRevision(interval, PartRevision.createWhole(getRevision(wholeRank)));
        }
        boolean hadEnergy = hasEnergy(offset);
        boolean differs = hadEnergy != ValueStatus.hasEnergy(status) || wattHours[offset] != value;
        if (!outranks(rank, commitIndex, ranks[offset], commitIndexes[offset])) {
            return differs && rank == ranks[offset] ? Effect.CONFLICTED : Effect.REPEATED;
        }
        wattHours[offset] = value;
        statuses[offset] = status;
        ranks[offset] = rank;
        commitIndexes[offset] = commitIndex;
        return hadEnergy && differs ? Effect.REVISED : Effect.COUNTED;
    }

    public void addPartRevision(long interval, PartRevision part) {
        if (partsByOffset == null) {
            partsByOffset = HashMultimap.create();
        }
        partsByOffset.put((int) (interval - firstInterval), part);
    }

    boolean hasPartRevisions(int offset) {
        return partsByOffset != null && partsByOffset.containsKey(offset);
    }

    /** Returns revisions that include the newest one of each second of an interval. */
    List<PartRevision> listRevisions(int offset) {
        List<PartRevision> parts = new ArrayList<>(partsByOffset == null ? List.of() : partsByOffset.get(offset));
        if (!ValueStatus.hasMixedRevisions(statuses[offset])) {
            parts.add(PartRevision.createWhole(getRevision(ranks[offset])));
        }
        return parts;
    }

    boolean hasEnergy(int offset) {
        return ValueStatus.hasEnergy(statuses[offset]);
    }

    /** Returns the start of the reading at {@code offset} within the range, or {@code offset} if there is none. */
    int getStartOffset(int offset) {
        return statuses[offset] == 0 ? offset : Math.max(0, computeUnboundedStart(offset));
    }

    /** Returns the end of the reading at {@code offset} within the range, or the next offset if there is none. */
    int getEndOffset(int offset) {
        return statuses[offset] == 0
                ? offset + 1
                : Math.min(
                        statuses.length,
                        computeUnboundedStart(offset) + ValueStatus.getIntervalCount(statuses[offset]));
    }

    private int computeUnboundedStart(int offset) {
        return (int) (ValueStatus.getStartInterval(statuses[offset], firstInterval + offset) - firstInterval);
    }

    boolean isMissing(int offset) {
        return ValueStatus.getQuality(statuses[offset]) == ValueStatus.MISSING;
    }

    /** Returns whether the interval has an imported withdrawal with a higher rank than {@code rank}. */
    boolean hasWithdrawalAbove(int offset, long rank) {
        return ValueStatus.isWithdrawal(statuses[offset]) && ranks[offset] > rank && !isCorrection(ranks[offset]);
    }

    boolean outranksSeries(SeriesValues other, int offset) {
        return outranks(ranks[offset], commitIndexes[offset], other.ranks[offset], other.commitIndexes[offset]);
    }

    private static boolean outranks(long rank, long commitIndex, long otherRank, long otherCommitIndex) {
        return rank > otherRank || (rank == otherRank && commitIndex < otherCommitIndex);
    }
}
