package io.gridshed.settlement.readings;

import org.roaringbitmap.RoaringBitmap;

/** Reads deduplicated readings as of a readings log index. Thread-safe; parallel reads scale with cores. */
public interface ReadingSource {
    /** Returns the length of an interval. Intervals start at multiples of it since the Unix epoch. */
    int getIntervalSeconds();

    /**
     * Returns the readings that entries up to {@code query.readingsIndex()} stored. The same query gives the same
     * answer on every node and at any later time. The caller must have seen that index applied on this node, through a
     * read barrier or an append. Reads from disk; ranges of a few thousand devices work best.
     *
     * @throws ReadingsExpiredException if retention has removed part of the time range
     */
    ReadingBlock readBlock(ReadingQuery query);

    /** Runs {@code reads}, whose queries select subsets of {@code devices}, and lets those queries share work. */
    default void runBatch(RoaringBitmap devices, Runnable reads) {
        reads.run();
    }

    /**
     * Returns an upper bound on the index of the last applied entry that stored a reading or correction from
     * {@code startMillis} to {@code endMillis} (exclusive), or 0 if there is none. It rises with duplicates too. A
     * result whose cut is at least this index has seen all present data.
     */
    long getLastChangeIndex(long startMillis, long endMillis);
}
