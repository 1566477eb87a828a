package io.gridshed.center.readings;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.HomeHistory;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decides which regions store the premises readings of a home. */
record HomeRegions(DeviceDirectory directory, HomeHistory history, List<String> allRegions) {
    /**
     * @param regions every region that has or had a device of the home, and so can compute a result for it, starting with a present one.
     *     A home without devices may be enrolled anywhere, and then needs its history.
     * @param ownedTimes by region, when it owned a device that was in the home
     */
    record Owners(List<String> regions, Map<String, RangeSet<Long>> ownedTimes) {
        /** Returns the region whose results use the reading at {@code timeMillis}: the home's owner then, or else its next one. */
        String findSettlingRegion(long timeMillis) {
            return regions.size() == 1 || ownedTimes.isEmpty()
                    ? regions.getFirst()
                    : Collections.min(
                            regions, Comparator.comparingLong(region -> findNextOwnedMillis(region, timeMillis)));
        }

        private long findNextOwnedMillis(String region, long timeMillis) {
            RangeSet<Long> times =
                    ownedTimes.getOrDefault(region, ImmutableRangeSet.of()).subRangeSet(Range.atLeast(timeMillis));
            return times.isEmpty() ? Long.MAX_VALUE : times.span().lowerEndpoint();
        }

        /** Returns whether several regions own a device of the home at some time from {@code startMillis} to {@code endMillis}, exclusive. */
        boolean isShared(long startMillis, long endMillis) {
            return ownedTimes.size() > 1
                    && ownedTimes.values().stream()
                                    .filter(times -> times.intersects(Range.closedOpen(startMillis, endMillis)))
                                    .count()
                            > 1;
        }
    }

    Owners findOwners(String homeId) {
        Set<String> regions = new LinkedHashSet<>();
        Map<String, RangeSet<Long>> ownedTimes = new TreeMap<>();
        boolean hasDevice = false;
        for (var membership : history.findMemberships(homeId).entrySet()) {
            if (membership.getValue().contains(Long.MAX_VALUE)) {
                hasDevice = true;
                regions.add(directory.getRegion(membership.getKey()));
            }
            OwnershipPeriods periods = directory.getOwnershipPeriods(membership.getKey());
            for (long startMillis = 0;
                    startMillis < Long.MAX_VALUE;
                    startMillis = periods.getNextChangeMillis(startMillis)) {
                Range<Long> period = Range.closedOpen(startMillis, periods.getNextChangeMillis(startMillis));
                periods.findOwner(startMillis)
                        .ifPresent(owner -> ownedTimes
                                .computeIfAbsent(owner, _ -> TreeRangeSet.create())
                                .addAll(membership.getValue().subRangeSet(period)));
            }
        }
        regions.addAll(ownedTimes.keySet());
        regions.addAll(hasDevice ? List.of() : allRegions);
        return new Owners(List.copyOf(regions), ownedTimes);
    }
}
