package io.gridshed.core.readings;

/** Divides the energy of a long interval among the intervals of the grid. */
public final class EnergySplit {
    private EnergySplit() {}

    /** Returns one of {@code partCount} parts that differ by at most 1 Wh and sum to {@code wattHours}. */
    public static long getPartWattHours(long wattHours, int partIndex, int partCount) {
        return Math.floorDiv(wattHours * (partIndex + 1), partCount) - Math.floorDiv(wattHours * partIndex, partCount);
    }
}
