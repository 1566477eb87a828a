package io.gridshed.settlement.readings;

/** The bits of {@link ReadingBlock#getFlags}. A missing reading has none. */
public final class ReadingFlags {
    /** The interval has a value. */
    public static final int PRESENT = 1;

    /** A later upload had a different value. The first value is the one returned. */
    public static final int CONFLICT = 2;

    /** The value is physically impossible for the device and must not be credited. */
    public static final int IMPOSSIBLE = 4;

    /** The value is an operator's correction. It clears the flags of the values before it. */
    public static final int CORRECTED = 8;

    /** The value is an even part of a longer row, as releases up to f5ea7f3c stored it. */
    public static final int SPLIT = 16;

    /** The value is an imported estimate, which the first actual value replaces. */
    public static final int ESTIMATED = 32;

    /** The bits from this one on hold the number of intervals of a {@link LongRow}, and 0 for a reading on the grid. */
    private static final int INTERVAL_COUNT_SHIFT = 8;

    private ReadingFlags() {}

    /** Returns how many intervals of the grid the reading covers. */
    public static int getIntervalCount(int flags) {
        return Math.max(1, flags >>> INTERVAL_COUNT_SHIFT);
    }

    /** Returns the flags of a reading with {@code intervalCount} intervals. */
    public static int addIntervalCount(int flags, int intervalCount) {
        return intervalCount == 1 ? flags : flags | intervalCount << INTERVAL_COUNT_SHIFT;
    }

    /** Returns whether a reading is present and possible. */
    public static boolean isUsable(int flags) {
        return (flags & (PRESENT | IMPOSSIBLE)) == PRESENT;
    }
}
