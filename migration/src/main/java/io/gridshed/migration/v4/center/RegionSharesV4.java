package io.gridshed.migration.v4.center;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Divides an event's target between regions. All functions are pure, and shares always sum to the target. */
public final class RegionSharesV4 {

    private RegionSharesV4() {}

    /** Splits {@code targetWatts} in proportion to capacity, or evenly if no region has any. */
    public static SortedMap<String, Long> splitTarget(long targetWatts, Map<String, Double> capacityWattsByRegion) {
        checkArgument(targetWatts >= 0, "targetWatts=%s must not be negative", targetWatts);
        checkArgument(!capacityWattsByRegion.isEmpty(), "capacityWattsByRegion must not be empty");
        var weights = new TreeMap<>(Maps.transformValues(capacityWattsByRegion, watts -> Math.max(0, watts)));
        if (weights.values().stream().allMatch(weight -> weight == 0)) {
            weights.replaceAll((_, _) -> 1.0);
        }
        double totalWeight = weights.values().stream().reduce(0.0, Double::sum);
        var shares = new TreeMap<String, Long>();
        double cumulativeWeight = 0;
        long assignedWatts = 0;
        for (var entry : weights.entrySet()) {
            cumulativeWeight += entry.getValue();
            long cumulativeWatts = Math.round(targetWatts * (cumulativeWeight / totalWeight));
            shares.put(entry.getKey(), cumulativeWatts - assignedWatts);
            assignedWatts = cumulativeWatts;
        }
        return shares;
    }
}
