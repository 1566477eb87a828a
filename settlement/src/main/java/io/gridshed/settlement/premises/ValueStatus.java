package io.gridshed.settlement.premises;

/**
 * Packs the quality and the extent of the reading to which an interval of the grid belongs. A reading of several intervals is stored
 * as even parts with one status, and counts only as their sum.
 */
public final class ValueStatus {
    // The qualities, from worst to best. The status of an interval without a value is 0.
    /** A withdrawal after which the channel has no value, and so counts as 0 beside the other direction. */
    public static final int ABSENT = 0;

    public static final int MISSING = 1;
    public static final int ESTIMATED = 2;
    public static final int ACTUAL = 3;
    static final int MAX_INTERVAL_COUNT = 15;
    /** The whole status of a {@link PartRevision}. Every reading has an extent, and so another status. */
    static final int PART_REVISION = 1 << 13;

    private static final int COUNT_SHIFT = 2;
    private static final int PHASE_SHIFT = 6;
    private static final int SHARED = 1 << 10;
    private static final int WITHDRAWAL = 1 << 11;

    /** What a value's revision describes. It is 0 only for what 44df8a5a stored. */
    private static final int REVISION_SCOPE = 3 << 12;

    private static final int MIXED_REVISIONS = 1 << 12;
    private static final int WHOLE_ROW = 2 << 12;
    private static final int UNIFORM_SUM = 3 << 12;

    private ValueStatus() {}

    public static int createStatus(int quality, long firstInterval, int intervalCount) {
        return quality | intervalCount << COUNT_SHIFT | Math.floorMod(firstInterval, intervalCount) << PHASE_SHIFT;
    }

    /** Marks a reading of a home whose devices several regions owned meanwhile. Each would credit the others' shed too. */
    public static int markShared(int status) {
        return status | SHARED;
    }

    /** Marks a missing value that ranks as a reading does. Any other missing value, as all that version 4 logged, ranks below every reading. */
    public static int markWithdrawal(int status) {
        return status | WITHDRAWAL;
    }

    /** Marks a sum whose revision is not that of all of its interval. It is stored with its {@link PartRevision}s. */
    public static int markMixedRevisions(int status) {
        return status | MIXED_REVISIONS;
    }

    /** Marks a value whose revision is that of all of its interval. */
    public static int markOneRevision(int status, boolean isSum) {
        return status | (isSum ? UNIFORM_SUM : WHOLE_ROW);
    }

    /** Returns false for an interval without a value, and for a value that 44df8a5a stored. */
    static boolean hasRevisionScope(int status) {
        return (status & REVISION_SCOPE) != 0;
    }

    static boolean hasMixedRevisions(int status) {
        return (status & REVISION_SCOPE) == MIXED_REVISIONS;
    }

    static boolean isSumWithRevision(int status) {
        return hasMixedRevisions(status) || (status & REVISION_SCOPE) == UNIFORM_SUM;
    }

    /** Returns whether the value may be a sum that has only the highest revision of its parts. */
    static boolean mayHideOlderParts(int status) {
        return (status & REVISION_SCOPE) == 0 && hasEnergy(status) && getIntervalCount(status) == 1;
    }

    static boolean isWithdrawal(int status) {
        return (status & WITHDRAWAL) != 0;
    }

    static boolean isShared(int status) {
        return (status & SHARED) != 0;
    }

    public static int getQuality(int status) {
        return status & ACTUAL;
    }

    public static boolean hasEnergy(int status) {
        return getQuality(status) > MISSING;
    }

    public static int getIntervalCount(int status) {
        return (status >>> COUNT_SHIFT) & MAX_INTERVAL_COUNT;
    }

    /** Returns a value that is equal for the intervals of one reading. */
    static int getExtent(int status) {
        return status & ~(ACTUAL | SHARED | WITHDRAWAL | REVISION_SCOPE);
    }

    /** Returns the first interval of the reading that has {@code status} in {@code interval}. */
    static long getStartInterval(int status, long interval) {
        return interval - Math.floorMod(interval - (getExtent(status) >>> PHASE_SHIFT), getIntervalCount(status));
    }

    static int markMissing(int status) {
        return (status & ~ACTUAL) | MISSING;
    }

    static boolean startsReading(int status, long interval) {
        return status != 0 && Math.floorMod(interval, getIntervalCount(status)) == getExtent(status) >>> PHASE_SHIFT;
    }

    /** Returns the status of a sum: the longer extent and the worse quality. An operand without a value has no effect. */
    static int combineStatuses(int first, int second) {
        return first == 0 || second == 0
                ? first | second
                : getExtent(getIntervalCount(first) >= getIntervalCount(second) ? first : second)
                        | Math.min(getQuality(first), getQuality(second))
                        | ((first | second) & SHARED);
    }
}
