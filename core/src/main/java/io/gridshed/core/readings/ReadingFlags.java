package io.gridshed.core.readings;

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

    /** The value is an even share of a row that covers several intervals. */
    public static final int SPLIT = 16;

    /** The value is an imported estimate, which the first actual value replaces. */
    public static final int ESTIMATED = 32;

    private ReadingFlags() {}

    /** Returns whether a reading is present and possible. */
    public static boolean isUsable(int flags) {
        return (flags & (PRESENT | IMPOSSIBLE)) == PRESENT;
    }
}
