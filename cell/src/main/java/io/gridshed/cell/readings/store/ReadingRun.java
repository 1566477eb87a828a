package io.gridshed.cell.readings.store;

import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingMarkers;

/**
 * The values that one log entry stored for consecutive intervals of one device, all with the same status and in the
 * same partition. A scan reuses one instance, so that it allocates nothing per run.
 */
final class ReadingRun {
    static final int KIND_PLAUSIBLE = 0;
    static final int KIND_IMPOSSIBLE = 1;
    static final int KIND_CORRECTION = 2;

    /** The longest run. It covers a partition of 60 s intervals. */
    static final int MAX_READING_COUNT = 360;

    int deviceIndex;
    long firstInterval;
    long logIndex;
    int readingCount;
    final int[] energyWattHours = new int[MAX_READING_COUNT];

    // The status.
    int kind;
    int curtailedSeconds;
    long appliedEpoch;
    long appliedIndex;

    void passTo(RunConsumer consumer) {
        consumer.acceptRun(
                deviceIndex, logIndex, firstInterval, energyWattHours, readingCount, appliedEpoch, appliedIndex);
    }

    /** Returns the row that the reading at {@code runOffset} repeats, with offsets from {@code originInterval}. */
    LongRow createLongRow(int runOffset, long originInterval) {
        return new LongRow(
                (int) (ReadingMarkers.findFirstInterval(appliedIndex, firstInterval + runOffset) - originInterval),
                ReadingMarkers.getIntervalCount(appliedIndex),
                energyWattHours[runOffset],
                ReadingFlags.PRESENT
                        | (kind == KIND_CORRECTION ? ReadingFlags.CORRECTED : 0)
                        | (ReadingMarkers.isEstimate(appliedIndex) ? ReadingFlags.ESTIMATED : 0),
                logIndex);
    }
}
