package io.gridshed.settlement.verification;

import java.util.List;

/**
 * What a row counts of the pauses and the overrun in which its device or home had not confirmed a release. A home's long rows can
 * omit intervals that its devices' rows settle, and the ledger must not take the shed of those from the home's.
 *
 * @param intervalSheds the nonzero parts of the row's shed in those intervals, in ascending order
 * @param unsettledIntervals those that the row omits, because they are less than half of a long row
 */
public record MissedRelease(List<IntervalShed> intervalSheds, List<IntervalRange> unsettledIntervals) {
    public static final MissedRelease NONE = new MissedRelease(List.of(), List.of());

    boolean isEmpty() {
        return intervalSheds.isEmpty() && unsettledIntervals.isEmpty();
    }

    /** Returns the unsettled intervals within a window of {@code windowCount} intervals. */
    public int countUnsettledIntervals(int windowCount) {
        return IntervalRange.countIntervalsWithin(unsettledIntervals, 0, windowCount);
    }
}
