package io.gridshed.core.readings;

import io.gridshed.core.region.ControlTiming;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;

/**
 * What a server records about a reading in place of its applied sequence number, so that chunks and segments need no further field.
 * A marker has epoch 0, and an index above every log index.
 */
public final class ReadingMarkers {
    /** A device that receives nothing more from its region obeys it for at most this long. */
    public static final long MAX_LEASE_MILLIS =
            ControlTiming.MIN_LEASE.plus(ControlTiming.LEASE_STAGGER).toMillis();

    /** The reading is a part of an imported or corrected row that covers several intervals. This bit also combines with the next marker. */
    public static final long SPLIT_ROW_INDEX = 1L << 48;

    /** The reading belongs to the region that owned the device at the time, in milliseconds, that is added to this index. */
    private static final long FORMER_OWNER_INDEX = 1L << 49;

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

    /** Assigns {@code reading} to the region that owned the device at {@code ownershipMillis}, less than a lease before it. */
    public static Reading markFormerOwner(Reading reading, long ownershipMillis) {
        long rowBits = reading.appliedSequenceNumber().index() & (SPLIT_ROW_INDEX | ESTIMATE_INDEX);
        return replaceIndex(reading, FORMER_OWNER_INDEX + rowBits + ownershipMillis);
    }

    /** Returns the time at which a region must have owned the device to store and credit {@code reading}. */
    public static long getOwnershipMillis(Reading reading) {
        return getOwnershipMillis(
                reading.intervalStartMillis(), reading.appliedSequenceNumber().index());
    }

    public static long getOwnershipMillis(long intervalStartMillis, long appliedIndex) {
        long markedMillis = (appliedIndex & ~(SPLIT_ROW_INDEX | ESTIMATE_INDEX)) - FORMER_OWNER_INDEX;
        return markedMillis < intervalStartMillis && markedMillis >= intervalStartMillis - MAX_LEASE_MILLIS
                ? markedMillis
                : intervalStartMillis;
    }

    private static Reading replaceIndex(Reading reading, long index) {
        return new Reading(
                reading.intervalStartMillis(),
                reading.energyWattHours(),
                reading.curtailedSeconds(),
                new SequenceNumber(0, index));
    }
}
