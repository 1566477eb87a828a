package io.gridshed.core.readings;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;

/**
 * What a server records about a reading in place of its applied sequence number, so that chunks and segments need no further field.
 * A marker has epoch 0, and an index above every log index.
 */
public final class ReadingMarkers {

    /** The reading is a part of an imported or corrected row that covers several intervals.  */
    public static final long SPLIT_ROW_INDEX = 1L << 48;

    // Bit 49 is set in readings that release f5ea7f3c forwarded.

    /** The reading is an imported estimate. This bit combines with the others. */
    public static final long ESTIMATE_INDEX = 1L << 50;

    private ReadingMarkers() {}

    public static boolean isEstimate(long appliedIndex) {
        return (appliedIndex & ESTIMATE_INDEX) != 0;
    }

    public static boolean isMarker(long appliedIndex) {
        return appliedIndex >= SPLIT_ROW_INDEX;
    }

    public static boolean isSplitRow(long appliedIndex) {
        return (appliedIndex & SPLIT_ROW_INDEX) != 0;
    }

    public static Reading markSplitRow(Reading reading) {
        return replaceIndex(reading, SPLIT_ROW_INDEX);
    }

    private static Reading replaceIndex(Reading reading, long index) {
        return new Reading(
                reading.intervalStartMillis(),
                reading.energyWattHours(),
                reading.curtailedSeconds(),
                new SequenceNumber(0, index));
    }
}
