package io.gridshed.centerstate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Divides an event's target between regions. All functions are pure, and shares always sum to the target. */
public final class CellShares {
    /** A new share costs an event revision, so a smaller transfer than this fraction of the target is not made. */
    private static final double MINIMUM_TRANSFER_FRACTION = 0.005;

    /** A region above this fraction of its capacity transfers share to the others, before decay turns it into a shortfall. */
    private static final double MAXIMUM_UTILIZATION = 0.95;

    /** A region's planned utilization may exceed the event's by this ratio. */
    private static final double PLAN_TOLERANCE_RATIO = 1.05;

    private static final double MAXIMUM_UNMEASURED_FRACTION = 0.5;

    private CellShares() {}

    /**
     * One region's part in a running event.
     *
     * @param capacityWatts {@code RoundMeasurement.capacity_watts} of the region's newest round
     * @param sustainedWatts {@code EventPlan.expected_capacity_watts} of that round, or NaN if that plan is mostly unmeasured
     * @param pausedWatts {@code RoundMeasurement.paused_watts} of that round
     * @param isAdjustable false if the region is cut off, has cancelled locally or has no round yet
     */
    public record RegionLoad(
            long shareWatts, double capacityWatts, double sustainedWatts, double pausedWatts, boolean isAdjustable) {
        /** Converts the present capacity of a region, whose present step is {@code spec}, to the unit of its share: the peak target. */
        public static RegionLoad fromRound(
                long shareWatts, EventSpec spec, RoundMeasurement measurement, EventPlan plan, boolean isAdjustable) {

            double peakRatio = spec.getTargetWatts() == 0
                    ? 1
                    : (double) EventSteps.getWholeSpec(spec).getTargetWatts() / spec.getTargetWatts();
            long planWatts = EventSteps.getPeakWatts(spec, plan.getTimeMillis());
            double planRatio =
                    planWatts == 0 ? 1 : (double) EventSteps.getWholeSpec(spec).getTargetWatts() / planWatts;
            return new RegionLoad(
                    shareWatts,
                    peakRatio * measurement.getCapacityWatts(),
                    plan.getUnmeasuredFraction() > MAXIMUM_UNMEASURED_FRACTION
                            ? Double.NaN
                            : plan.getExpectedCapacityWatts() * planRatio,
                    peakRatio * measurement.getPausedWatts(),
                    isAdjustable);
        }

        /** Returns the load whose capacity lies at {@code fraction} of the way from the sustained one to the present one. */
        RegionLoad blendCapacity(double fraction) {
            double blendedWatts = capacityWatts - (1 - fraction) * Math.max(0, capacityWatts - sustainedWatts);
            return new RegionLoad(
                    shareWatts,
                    blendedWatts,
                    sustainedWatts,
                    Math.clamp(sustainedWatts - blendedWatts, 0, pausedWatts),
                    isAdjustable);
        }

        /** Returns the largest share that leaves a margin. The devices that a lower share releases are part of it. */
        double getLimitWatts() {
            return Math.max(0, Math.min(capacityWatts, MAXIMUM_UTILIZATION * (capacityWatts + pausedWatts)));
        }
    }

    /** Returns the capacity that holds to the end. The quote of an overloaded region has no plan. */
    public static double getSustainedWatts(CapacityQuote quote) {
        return quote.hasPlan() ? quote.getPlan().getSustainedCapacityWatts() : quote.getCapacityWatts();
    }

    /** Returns the capacities in proportion to which a new event's target is split. */
    public static Map<String, Double> computeShareWeights(long targetWatts, Map<String, CapacityQuote> quotes) {
        Map<String, RegionLoad> loads = Maps.transformValues(
                quotes, quote -> new RegionLoad(0, quote.getCapacityWatts(), getSustainedWatts(quote), 0, true));
        return Maps.transformValues(blendCapacities(targetWatts, loads), RegionLoad::capacityWatts);
    }

    /**
     * Replaces each present capacity by the sustained one. If those are too low for {@code targetWatts}, it moves all toward the
     * present ones as far as needed, so that an event that cannot last still delivers now.
     */
    private static Map<String, RegionLoad> blendCapacities(long targetWatts, Map<String, RegionLoad> loads) {
        double sustainedWatts = sumCapacityWatts(Maps.transformValues(loads, load -> load.blendCapacity(0)));
        double fraction = Math.clamp(
                (targetWatts - sustainedWatts) / Math.max(1, sumCapacityWatts(loads) - sustainedWatts), 0, 1);
        return Maps.transformValues(loads, load -> load.blendCapacity(fraction));
    }

    private static double sumCapacityWatts(Map<String, RegionLoad> loads) {
        return loads.values().stream()
                .mapToDouble(load -> Math.max(0, load.capacityWatts()))
                .sum();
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
        Map<String, RegionLoad> present = Maps.filterValues(loads, RegionLoad::isAdjustable);
        long targetWatts =
                present.values().stream().mapToLong(RegionLoad::shareWatts).sum();
        // The releases that a transfer causes cannot be undone at once, so default responses must not cause one.
        Map<String, RegionLoad> adjustable =
                present.values().stream().anyMatch(load -> Double.isNaN(load.sustainedWatts()))
                        ? present
                        : blendCapacities(targetWatts, present);
        double thresholdWatts = MINIMUM_TRANSFER_FRACTION * targetWatts;
        // If all regions are already past their capacity, moving share between them delivers nothing more.
        boolean hasHeadroom = adjustable.values().stream().anyMatch(load -> load.capacityWatts() > load.shareWatts());
        double utilizationLimit = Math.max(MAXIMUM_UTILIZATION, targetWatts / Math.max(1, sumCapacityWatts(present)));
        // A transfer releases devices in one region and uses more in another, so the noise of a tight plan must cause
        // none.
        double plannedLimit = Math.max(
                MAXIMUM_UTILIZATION, PLAN_TOLERANCE_RATIO * targetWatts / Math.max(1, sumCapacityWatts(adjustable)));
        double excessWatts =
                Math.max(sumExcessWatts(present, utilizationLimit), sumExcessWatts(adjustable, plannedLimit));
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

    private static double sumExcessWatts(Map<String, RegionLoad> loads, double utilizationLimit) {
        return loads.values().stream()
                .mapToDouble(load ->
                        Math.max(0, load.shareWatts() - utilizationLimit * Math.max(0, load.capacityWatts())))
                .sum();
    }
}
