package io.gridshed.settlement.readings;

/**
 * One imported or corrected energy for several consecutive intervals of the grid.
 *
 * @param start the offset of its first interval in a {@link ReadingBlock}. The row can extend beyond the block.
 * @param flags its {@link ReadingFlags}
 * @param readingsIndex the index of the log entry that stored it
 */
public record LongRow(int start, int intervalCount, int wattHours, int flags, long readingsIndex) {
    public static final int MAX_SECONDS = 3600;

    /** Returns how many intervals a row can have before or after any one of its intervals. */
    public static int countMarginIntervals(int intervalSeconds) {
        return Math.max(0, MAX_SECONDS / intervalSeconds - 1);
    }

    public int getEnd() {
        return start + intervalCount;
    }

    /** Returns the row's mean power over the interval at {@code offset}. The values of all its intervals sum to {@code wattHours}. */
    int computeMeanWattHours(int offset) {
        long elapsedCount = (long) offset - start;
        return (int) (Math.floorDiv(wattHours * (elapsedCount + 1), intervalCount)
                - Math.floorDiv(wattHours * elapsedCount, intervalCount));
    }

    /** Returns whether the rows overlap, and neither contains the other. */
    boolean crossesRow(LongRow other) {
        return (start < other.start && other.start < getEnd() && getEnd() < other.getEnd())
                || (other.start < start && start < other.getEnd() && other.getEnd() < getEnd());
    }

    boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    LongRow withConflict() {
        return new LongRow(start, intervalCount, wattHours, flags | ReadingFlags.CONFLICT, readingsIndex);
    }

    LongRow shiftStart(int intervalDifference) {
        return new LongRow(start + intervalDifference, intervalCount, wattHours, flags, readingsIndex);
    }
}
