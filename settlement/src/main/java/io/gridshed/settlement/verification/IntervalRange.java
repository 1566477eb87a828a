package io.gridshed.settlement.verification;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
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

    /** Returns the offsets of both lists as ascending ranges, none of which is empty or touches another. */
    public static List<IntervalRange> mergeRanges(List<IntervalRange> first, List<IntervalRange> second) {
        if (first.isEmpty() && second.isEmpty()) {
            return List.of();
        }
        List<IntervalRange> merged = new ArrayList<>(2);
        for (int index = 0; index < first.size() + second.size(); index++) {
            addRange(merged, index < first.size() ? first.get(index) : second.get(index - first.size()));
        }
        return merged;
    }

    /** Takes constant time if the ranges arrive in ascending order. */
    private static void addRange(List<IntervalRange> merged, IntervalRange added) {
        int start = added.start;
        int end = added.end;
        int index = merged.size();
        while (start < end && index > 0 && merged.get(index - 1).end >= start) {
            index--;
            if (merged.get(index).start <= end) {
                IntervalRange connected = merged.remove(index);
                start = Math.min(start, connected.start);
                end = Math.max(end, connected.end);
            }
        }
        if (start < end) {
            merged.add(index, new IntervalRange(start, end));
        }
    }

    public int countIntervals() {
        return end - start;
    }

    /** Returns how many of the offsets lie from {@code from} to {@code to}, exclusive. */
    public int countIntervalsWithin(int from, int to) {
        return Math.max(0, Math.min(end, to) - Math.max(start, from));
    }

    /** Sums {@link #countIntervalsWithin(int, int)} over {@code ranges}. */
    public static int countIntervalsWithin(List<IntervalRange> ranges, int from, int to) {
        int count = 0;
        for (IntervalRange range : ranges) {
            count += range.countIntervalsWithin(from, to);
        }
        return count;
    }
}
