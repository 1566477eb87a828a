package io.gridshed.core.center;

import com.google.common.collect.Maps;
import io.gridshed.core.center.proto.EventRecord;
import java.util.Map;
import java.util.TreeMap;

/** Divides the fleet's ramp limit among the regions. The highest shares that unfinished events hold never exceed it together. */
public final class RampShares {
    /** This part is divided equally, so that a region without devices has a share when it gets some. */
    private static final double EQUAL_FRACTION = 0.05;

    private RampShares() {}

    /** Returns the shares in watts per minute, by region. */
    public static Map<String, Long> splitLimit(long limitWatts, Map<String, Double> deviceCounts) {
        double totalCount =
                deviceCounts.values().stream().mapToDouble(count -> count + 1).sum();
        return Maps.transformValues(
                deviceCounts,
                count -> Math.max(1, (long) (limitWatts
                        * (EQUAL_FRACTION / deviceCounts.size() + (1 - EQUAL_FRACTION) * (count + 1) / totalCount))));
    }

    /** Lowers the shares of {@code proposed} that exceed what their regions hold, until the sum of all that is held fits its own. */
    static Map<String, Long> limitShares(Map<String, Long> proposed, Iterable<EventRecord> unfinishedEvents) {
        Map<String, Long> held = new TreeMap<>();
        unfinishedEvents.forEach(event ->
                event.getRampShareWattsPerMinuteMap().forEach((region, watts) -> held.merge(region, watts, Math::max)));
        Map<String, Long> increases =
                Maps.transformEntries(proposed, (region, watts) -> Math.max(0, watts - held.getOrDefault(region, 0L)));
        long freeWatts = Math.max(0, sumWatts(proposed) - sumWatts(held));
        double refusedFraction = 1 - Math.min(1, (double) freeWatts / Math.max(1, sumWatts(increases)));
        return Maps.transformEntries(
                proposed,
                (region, watts) ->
                        Math.max(1, watts - (long) Math.ceil(refusedFraction * increases.getOrDefault(region, 0L))));
    }

    private static long sumWatts(Map<String, Long> shares) {
        return shares.values().stream().mapToLong(Long::longValue).sum();
    }
}
