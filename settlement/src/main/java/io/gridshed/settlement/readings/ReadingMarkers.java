package io.gridshed.settlement.readings;

/**
 * What a server records about a reading in place of its applied sequence number, so that chunks and segments need no further field.
 * A marker has epoch 0, and an index above every log index.
 */
public final class ReadingMarkers {

    /** The reading is an even part of a longer row, as releases up to f5ea7f3c stored it. */
    public static final long SPLIT_ROW_INDEX = 1L << 48;

    /** Release f5ea7f3c forwarded the reading to the region whose curtailment the device still obeyed after a move. */
    private static final long FORMER_OWNER_INDEX = 1L << 49;

    /** The reading is an imported estimate. This bit combines with the others. */
    public static final long ESTIMATE_INDEX = 1L << 50;

    /**
     * The reading repeats the whole energy of the {@link LongRow} that covers its interval, so that a read of any interval finds the
     * row. The low bits hold the row's number of intervals, and above it its first interval modulo that number.
     */
    private static final long LONG_ROW_INDEX = 1L << 51;

    private static final int ROW_FIELD_BITS = 12;
    private static final int ROW_FIELD_MASK = (1 << ROW_FIELD_BITS) - 1;

    private ReadingMarkers() {}

    public static boolean isEstimate(long appliedIndex) {
        return (appliedIndex & ESTIMATE_INDEX) != 0;
    }

    public static boolean isForwardedToFormerOwner(long appliedIndex) {
        return (appliedIndex & FORMER_OWNER_INDEX) != 0;
    }

    public static boolean isMarker(long appliedIndex) {
        return appliedIndex >= SPLIT_ROW_INDEX;
    }

    public static boolean isSplitRow(long appliedIndex) {
        return (appliedIndex & SPLIT_ROW_INDEX) != 0;
    }

    /** Returns the marker of each interval of an imported or corrected row. Consecutive rows of one length have the same. */
    public static long createRowMarker(long firstInterval, int intervalCount, boolean isEstimate) {
        long phase = Math.floorMod(firstInterval, intervalCount);
        return (intervalCount > 1 ? LONG_ROW_INDEX | phase << ROW_FIELD_BITS | intervalCount : 0)
                | (isEstimate ? ESTIMATE_INDEX : 0);
    }

    /** Returns the number of intervals that the reading's energy covers. */
    public static int getIntervalCount(long appliedIndex) {
        return (appliedIndex & LONG_ROW_INDEX) == 0 ? 1 : Math.max(1, (int) (appliedIndex & ROW_FIELD_MASK));
    }

    /** Returns the first interval of the row that covers {@code interval}. */
    public static long findFirstInterval(long appliedIndex, long interval) {
        long phase = (appliedIndex >>> ROW_FIELD_BITS) & ROW_FIELD_MASK;
        return interval - Math.floorMod(interval - phase, getIntervalCount(appliedIndex));
    }
}
