package io.gridshed.migration.v4.center;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Divides an event's target between regions. All functions are pure, and shares always sum to the target. */
public final class RegionSharesV4 {
    /** A new share costs an event revision, so a smaller transfer than this fraction of the target is not made. */
    private static final double MINIMUM_TRANSFER_FRACTION = 0.005;

    /** A region above this fraction of its capacity transfers share to the others, before decay turns it into a shortfall. */
    private static final double MAXIMUM_UTILIZATION = 0.95;

    private RegionSharesV4() {}

    /**
     * One region's part in a running event.
     *
     * @param capacityWatts {@code RoundMeasurement.capacity_watts} of the region's newest round
     * @param pausedWatts {@code RoundMeasurement.paused_watts} of that round
     * @param isAdjustable false if the region is cut off, has cancelled locally or has no round yet
     */
    public record RegionLoad(long shareWatts, double capacityWatts, double pausedWatts, boolean isAdjustable) {
        /** Returns the largest share that leaves a margin. The devices that a lower share releases are part of it. */
        double getLimitWatts() {
            return Math.max(0, Math.min(capacityWatts, MAXIMUM_UTILIZATION * (capacityWatts + pausedWatts)));
        }
    }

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

    /**
     * Moves share away from regions that are close to their capacity. A region that is not adjustable keeps its share.
     *
     * @return the new share of every region in {@code loads}, or empty if the present shares should stay
     */
    public static Optional<SortedMap<String, Long>> rebalanceShares(Map<String, RegionLoad> loads) {
        Map<String, RegionLoad> adjustable = Maps.filterValues(loads, RegionLoad::isAdjustable);
        long targetWatts =
                adjustable.values().stream().mapToLong(RegionLoad::shareWatts).sum();
        double capacityWatts = adjustable.values().stream()
                .mapToDouble(load -> Math.max(0, load.capacityWatts()))
                .sum();
        double thresholdWatts = MINIMUM_TRANSFER_FRACTION * targetWatts;
        // If all regions are already past their capacity, moving share between them delivers nothing more.
        boolean hasHeadroom = adjustable.values().stream().anyMatch(load -> load.capacityWatts() > load.shareWatts());
        double utilizationLimit = Math.max(MAXIMUM_UTILIZATION, targetWatts / Math.max(1, capacityWatts));
        double excessWatts = adjustable.values().stream()
                .mapToDouble(load ->
                        Math.max(0, load.shareWatts() - utilizationLimit * Math.max(0, load.capacityWatts())))
                .sum();
        if (!hasHeadroom || excessWatts <= thresholdWatts) {
            return Optional.empty();
        }
        var shares = new TreeMap<>(Maps.transformValues(loads, RegionLoad::shareWatts));
        double limitWatts = adjustable.values().stream()
                .mapToDouble(RegionLoad::getLimitWatts)
                .sum();
        if (limitWatts <= targetWatts) {
            shares.putAll(splitTarget(targetWatts, Maps.transformValues(adjustable, RegionLoad::capacityWatts)));
            return Optional.of(shares);
        }
        // Only the excess moves, because a region releases devices for whatever share it loses.
        adjustable.forEach(
                (region, load) -> shares.put(region, Math.min(load.shareWatts(), (long) load.getLimitWatts())));
        long movedWatts = targetWatts
                - adjustable.keySet().stream().mapToLong(shares::get).sum();
        splitTarget(movedWatts, Maps.transformValues(adjustable, load -> load.getLimitWatts() - load.shareWatts()))
                .forEach((region, watts) -> shares.merge(region, watts, Long::sum));
        return movedWatts <= thresholdWatts ? Optional.empty() : Optional.of(shares);
    }
}
