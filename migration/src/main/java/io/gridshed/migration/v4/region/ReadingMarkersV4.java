package io.gridshed.migration.v4.region;

/**
 * What a server records about a reading in place of its applied sequence number, so that chunks and segments need no further field.
 * A marker has epoch 0, and an index above every log index.
 */
public final class ReadingMarkersV4 {
    /** A device that receives nothing more from its region obeys it for at most this long. */
    public static final long MAX_LEASE_MILLIS =
            ControlTimingV4.MIN_LEASE.plus(ControlTimingV4.LEASE_STAGGER).toMillis();

    private ReadingMarkersV4() {}
}
