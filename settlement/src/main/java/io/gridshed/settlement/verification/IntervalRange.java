package io.gridshed.settlement.verification;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;

/** The interval offsets from {@code start} to {@code end}, exclusive. Offset 0 is the event window's first interval. */
public record IntervalRange(int start, int end) {
    public static RangeSet<Integer> toRangeSet(Iterable<IntervalRange> ranges) {
        RangeSet<Integer> union = TreeRangeSet.create();
        ranges.forEach(range -> union.add(Range.closedOpen(range.start, range.end)));
        return union;
    }

    public static List<IntervalRange> fromRangeSet(RangeSet<Integer> offsets) {
        return offsets.asRanges().stream()
                .map(range -> new IntervalRange(range.lowerEndpoint(), range.upperEndpoint()))
                .toList();
    }

    public int countIntervals() {
        return end - start;
    }

    /** Returns how many of the offsets lie from {@code from} to {@code to}, exclusive. */
    public int countIntervalsWithin(int from, int to) {
        return Math.max(0, Math.min(end, to) - Math.max(start, from));
    }
}
