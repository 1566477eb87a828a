package io.gridshed.centerstate;

import com.google.common.collect.Maps;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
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
        unfinishedEvents.forEach(event -> event.getRampShareWattsPerMinuteMap()
                .keySet()
                .forEach(region -> held.merge(region, getHeldWatts(event, region), Math::max)));
        Map<String, Long> increases =
                Maps.transformEntries(proposed, (region, watts) -> Math.max(0, watts - held.getOrDefault(region, 0L)));
        long freeWatts = Math.max(0, sumWatts(proposed) - sumWatts(held));
        double refusedFraction = 1 - Math.min(1, (double) freeWatts / Math.max(1, sumWatts(increases)));
        return Maps.transformEntries(
                proposed,
                (region, watts) ->
                        Math.max(1, watts - (long) Math.ceil(refusedFraction * increases.getOrDefault(region, 0L))));
    }

    /** Returns whether {@code event} gives a region under half of its share in {@code proposed}. */
    public static boolean isOutdated(EventRecord event, Map<String, Long> proposed) {
        return event.getRampShareWattsPerMinuteCount() > 0
                && proposed.entrySet().stream()
                        .anyMatch(entry ->
                                2 * event.getRampShareWattsPerMinuteOrDefault(entry.getKey(), 0) < entry.getValue());
    }

    /** Returns {@code current} with {@code granted} shares, and a new revision if a region must learn of them. */
    static EventRecord moveShares(EventRecord current, Map<String, Long> granted) {
        if (current.getIsCancelled() || current.getRampShareWattsPerMinuteCount() == 0) {
            return current;
        }
        EventRecord.Builder event = current.toBuilder();
        granted.forEach((region, watts) -> {
            Share share = current.getSharesMap().get(region);
            if (share == null || share.getIsFinished()) {
                event.putRampShareWattsPerMinute(region, watts);
            } else if (!EventTable.isClosed(share) && watts != current.getRampShareWattsPerMinuteOrDefault(region, 0)) {
                event.putRampShareWattsPerMinute(region, watts).setRevision(current.getRevision() + 1);
                EventTable.reviseShare(current, event, region, share.getWatts());
                event.putShares(
                        region,
                        event.getSharesOrThrow(region).toBuilder()
                                .setHeldRampWattsPerMinute(getHeldWatts(current, region))
                                .setRampRevision(event.getRevision())
                                .build());
            }
        });
        return event.build();
    }

    private static long getHeldWatts(EventRecord event, String region) {
        Share share = event.getSharesOrDefault(region, Share.getDefaultInstance());
        boolean holdsEarlierShare = share.getAppliedRevision() < share.getRampRevision() && !share.getIsFinished();
        return Math.max(
                event.getRampShareWattsPerMinuteOrDefault(region, 0),
                holdsEarlierShare ? share.getHeldRampWattsPerMinute() : 0);
    }

    private static long sumWatts(Map<String, Long> shares) {
        return shares.values().stream().mapToLong(Long::longValue).sum();
    }
}
