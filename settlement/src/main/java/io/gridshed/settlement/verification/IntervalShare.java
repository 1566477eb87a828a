package io.gridshed.settlement.verification;

import java.util.List;

/**
 * An event's share, {@code ownWeight / totalWeight}, of each of a device's intervals from {@code start} to {@code end}, exclusive. The
 * shares of all events in one interval have the same total weight and precedence, and sum to one.
 *
 * @param precedence a reading of several intervals is divided by the weights of those with the highest precedence
 */
public record IntervalShare(int start, int end, long ownWeight, long totalWeight, int precedence) {
    /** That of a curtailment period in a window, or in its overrun. */
    public static final int CURTAILED_WINDOW_PRECEDENCE = 7;

    private static final int EXCLUSION_PRECEDENCE = 8;
    private static final int SIGNED_PRECEDENCE = 9;

    public IntervalShare {
        // Preconditions would box the arguments of every share.
        if (start >= end || ownWeight < 0 || ownWeight > totalWeight || totalWeight <= 0) {
            throw new IllegalArgumentException("own_weight=%d of total_weight=%d from start=%d to end=%d is not a share"
                    .formatted(ownWeight, totalWeight, start, end));
        }
    }

    /** Returns the share that keeps every reading with an interval in {@code range} out of the result. */
    public static IntervalShare createExclusion(IntervalRange range) {
        return new IntervalShare(range.start(), range.end(), 0, 1, EXCLUSION_PRECEDENCE);
    }

    /** Returns the whole share of intervals that a result of an earlier method version has credited. */
    public static IntervalShare createSignedCredit(IntervalRange range) {
        return new IntervalShare(range.start(), range.end(), 1, 1, SIGNED_PRECEDENCE);
    }

    public boolean keepsSignedCredit() {
        return precedence == SIGNED_PRECEDENCE;
    }

    /** Returns whether this share settles an interval after a window of {@code windowCount} intervals. */
    public boolean settlesOverrun(int windowCount) {
        return end > windowCount && ownWeight > 0 && precedence == CURTAILED_WINDOW_PRECEDENCE;
    }

    /** Returns whether the weights are those of the device's curtailment periods. */
    boolean followsPeriods() {
        return precedence < EXCLUSION_PRECEDENCE;
    }

    /** Returns the share of one reading from {@code start} to {@code end}. It is one if none of {@code shares} overlaps the reading. */
    public static IntervalShare combineShares(List<IntervalShare> shares, int start, int end) {
        long ownWeight = 1;
        long totalWeight = 1;
        int precedence = -1;
        for (IntervalShare share : shares) {
            int overlapCount = Math.min(end, share.end) - Math.max(start, share.start);
            if (overlapCount <= 0 || share.precedence < precedence) {
                continue;
            }
            if (share.precedence > precedence) {
                precedence = share.precedence;
                ownWeight = 0;
                totalWeight = 0;
            }
            ownWeight += overlapCount * share.ownWeight;
            totalWeight += overlapCount * share.totalWeight;
        }
        return new IntervalShare(start, end, ownWeight, totalWeight, precedence);
    }

    public IntervalShare withRange(int newStart, int newEnd) {
        return new IntervalShare(newStart, newEnd, ownWeight, totalWeight, precedence);
    }

    public double computeFraction() {
        return (double) ownWeight / (double) totalWeight;
    }
}
