package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.ReadingV4;
import io.gridshed.migration.v4.device.SequenceNumberV4;

/**
 * What a server records about a reading in place of its applied sequence number, so that chunks and segments need no further field.
 * A marker has epoch 0, and an index above every log index.
 */
public final class ReadingMarkersV4 {
    /** A device that receives nothing more from its region obeys it for at most this long. */
    public static final long MAX_LEASE_MILLIS =
            ControlTimingV4.MIN_LEASE.plus(ControlTimingV4.LEASE_STAGGER).toMillis();

    /** The reading is a part of an imported or corrected row that covers several intervals. This bit also combines with the next marker. */
    public static final long SPLIT_ROW_INDEX = 1L << 48;

    /** The reading belongs to the region that owned the device at the time, in milliseconds, that is added to this index. */
    private static final long FORMER_OWNER_INDEX = 1L << 49;

    private ReadingMarkersV4() {}

    public static boolean isMarker(long appliedIndex) {
        return appliedIndex >= SPLIT_ROW_INDEX;
    }

    public static boolean isSplitRow(long appliedIndex) {
        return (appliedIndex & SPLIT_ROW_INDEX) != 0;
    }

    public static ReadingV4 markSplitRow(ReadingV4 reading) {
        return replaceIndex(reading, SPLIT_ROW_INDEX);
    }

    /** Assigns {@code reading} to the region that owned the device at {@code ownershipMillis}, less than a lease before it. */
    public static ReadingV4 markFormerOwner(ReadingV4 reading, long ownershipMillis) {
        long splitBit = reading.appliedSequenceNumber().index() & SPLIT_ROW_INDEX;
        return replaceIndex(reading, FORMER_OWNER_INDEX + splitBit + ownershipMillis);
    }

    /** Returns the time at which a region must have owned the device to store and credit {@code reading}. */
    public static long getOwnershipMillis(ReadingV4 reading) {
        return getOwnershipMillis(
                reading.intervalStartMillis(), reading.appliedSequenceNumber().index());
    }

    public static long getOwnershipMillis(long intervalStartMillis, long appliedIndex) {
        long markedMillis = (appliedIndex & ~SPLIT_ROW_INDEX) - FORMER_OWNER_INDEX;
        return markedMillis < intervalStartMillis && markedMillis >= intervalStartMillis - MAX_LEASE_MILLIS
                ? markedMillis
                : intervalStartMillis;
    }

    private static ReadingV4 replaceIndex(ReadingV4 reading, long index) {
        return new ReadingV4(
                reading.intervalStartMillis(),
                reading.energyWattHours(),
                reading.curtailedSeconds(),
                new SequenceNumberV4(0, index));
    }
}
