package io.gridshed.settlement.results;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.Participant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restatement from dropping credit that an earlier method version signed. Those releases logged no confirmations, and read
 * from an offline device's readings which event it obeyed.
 */
final class SignedCredit {
    private SignedCredit() {}

    /** Returns false if {@code previous} adds nothing to {@link #listKeptIntervals}. */
    static boolean hasSignedCredit(@Nullable Participant previous) {
        return previous != null
                && previous.treated()
                && (previous.intervalShares() == null
                        || Iterables.any(previous.resolveIntervalShares(), IntervalShare::keepsSignedCredit));
    }

    /**
     * Returns the intervals of the window that {@code previous} credits by an earlier method version or that are {@code reported}, that
     * the log excludes, and that no other event's window has.
     *
     * @param reported see {@link ReportedCredit}
     */
    static List<IntervalRange> listKeptIntervals(
            @Nullable Participant previous,
            List<IntervalRange> reported,
            List<IntervalRange> excluded,
            List<IntervalShare> shares,
            int windowCount) {
        RangeSet<Integer> kept = TreeRangeSet.create();
        if (previous != null && previous.treated()) {
            if (previous.intervalShares() == null) {
                kept.add(Range.closedOpen(0, windowCount));
                kept.removeAll(IntervalRange.toRangeSet(previous.excludedIntervals()));
            }
            previous.resolveIntervalShares().stream()
                    .filter(IntervalShare::keepsSignedCredit)
                    .forEach(share -> kept.add(Range.closedOpen(share.start(), share.end())));
        }
        kept.addAll(IntervalRange.toRangeSet(reported));
        kept.removeAll(IntervalRange.toRangeSet(excluded).complement());
        shares.stream()
                .filter(share ->
                        DeviceTimeline.isSettled(share.precedence()) && share.ownWeight() < share.totalWeight())
                .forEach(share -> kept.remove(Range.closedOpen(share.start(), share.end())));
        return IntervalRange.fromRangeSet(kept);
    }
}
