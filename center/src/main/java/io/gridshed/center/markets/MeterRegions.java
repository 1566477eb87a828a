package io.gridshed.center.markets;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which of an event's regions measures one home's revenue meter at each time: the owner of its first device among them. */
final class MeterRegions {
    private final Set<String> eventRegions;
    private final Map<String, RangeSet<Long>> timesByRegion = new HashMap<>();

    /** Includes the cells outside the event, and the times that another cell measures. */
    private final Map<String, RangeSet<Long>> ownedTimesByCell = new HashMap<>();

    MeterRegions(Set<String> eventRegions) {
        this.eventRegions = eventRegions;
    }

    /** @param membership the times at which the device was in the home */
    void addDevice(RangeSet<Long> membership, OwnershipPeriods periods) {
        for (long startMillis = 0; startMillis < periods.getEndMillis(); ) {
            long endMillis = periods.getNextChangeMillis(startMillis);
            String region = periods.findOwner(startMillis).orElseThrow();
            ownedTimesByCell
                    .computeIfAbsent(region, _ -> TreeRangeSet.create())
                    .addAll(membership.subRangeSet(Range.closedOpen(startMillis, endMillis)));
            if (eventRegions.contains(region)) {
                RangeSet<Long> times =
                        TreeRangeSet.create(membership.subRangeSet(Range.closedOpen(startMillis, endMillis)));
                timesByRegion.values().forEach(times::removeAll);
                timesByRegion
                        .computeIfAbsent(region, _ -> TreeRangeSet.create())
                        .addAll(times);
            }
            startMillis = endMillis;
        }
    }

    /** Returns the times in which another region than {@code region} measures the meter. */
    List<TimeRange> listExcludedTimes(String region) {
        RangeSet<Long> excluded = TreeRangeSet.create();
        timesByRegion.forEach((other, times) -> {
            if (!other.equals(region)) {
                excluded.addAll(times);
            }
        });
        return excluded.asRanges().stream()
                .map(range -> TimeRange.newBuilder()
                        .setStartMillis(range.lowerEndpoint())
                        .setEndMillis(range.upperEndpoint())
                        .build())
                .toList();
    }

    /** Returns whether several cells own devices of the home at some time in {@code period}. Its meter then counts as missing. */
    boolean isSplit(Range<Long> period) {
        RangeSet<Long> ownedTimes = TreeRangeSet.create();
        for (RangeSet<Long> times : ownedTimesByCell.values()) {
            if (times.subRangeSet(period).asRanges().stream().anyMatch(ownedTimes::intersects)) {
                return true;
            }
            ownedTimes.addAll(times);
        }
        return false;
    }
}
