package io.gridshed.settlement.premises;

import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingGrid;

/** The grid on which premises readings are stored. A reading covers one or more of its intervals. */
public final class PremisesGrid {
    private static final int INTERVAL_SECONDS = 900;
    /** Only a simulation in compressed time has a shorter reading interval, and its premises meters use that too. */
    private static final int MIN_REAL_TIME_INTERVAL_SECONDS = 60;

    private PremisesGrid() {}

    public static ReadingGrid createGrid(int readingIntervalSeconds) {
        return new ReadingGrid(
                readingIntervalSeconds < MIN_REAL_TIME_INTERVAL_SECONDS ? readingIntervalSeconds : INTERVAL_SECONDS);
    }

    /** Returns how many intervals of {@code grid} the longest reading covers. */
    public static int getMaxIntervalCount(ReadingGrid grid) {
        return Math.min(ValueStatus.MAX_INTERVAL_COUNT, LongRow.MAX_SECONDS / grid.getIntervalSeconds());
    }
}
