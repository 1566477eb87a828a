package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.SupplyPoint;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;

/** The order in which strata are drawn on, as a function from the shed that is needed to the devices that supply it. */
public final class SupplyCurve {
    private static final double FIRST_TIER_FRACTION = 0.5;
    private static final double SECOND_TIER_FRACTION = 0.8;
    private static final int BISECTION_COUNT = 50;

    /**
     * What one stratum can still supply.
     *
     * @param selectedCount members that the event has already selected
     * @param unusedCount members that it can select for the first time without touching the minimum holdout
     * @param reusableCount members that it released and may add again
     * @param holdoutCount available members in the minimum holdout of any event
     * @param reserveCount those of them that the event may select as an emergency
     * @param yieldWatts the expected shed of one more device
     * @param blockIndex equal for the strata that are drawn together, and so supply the same share of their members
     */
    record StratumSupply(
            int selectedCount,
            int unusedCount,
            int reusableCount,
            int holdoutCount,
            int reserveCount,
            double yieldWatts,
            boolean isRecentlyUsed,
            int blockIndex) {
        /** Returns the supply of both strata of a block. */
        StratumSupply addSupply(StratumSupply other) {
            double weight = (double) other.getPoolCount() / Math.max(1, getPoolCount() + other.getPoolCount());
            return new StratumSupply(
                    selectedCount + other.selectedCount,
                    unusedCount + other.unusedCount,
                    reusableCount + other.reusableCount,
                    holdoutCount + other.holdoutCount,
                    reserveCount + other.reserveCount,
                    yieldWatts + weight * (other.yieldWatts - yieldWatts),
                    isRecentlyUsed,
                    blockIndex);
        }

        /** Returns this supply without up to {@code deviceCount} devices from the end of the tiers beyond four fifths. */
        StratumSupply withholdControls(int deviceCount) {
            int fromReserveCount = Math.min(deviceCount, reserveCount);
            int fromUnusedCount =
                    Math.min(deviceCount - fromReserveCount, unusedCount - countUnusedUpTo(SECOND_TIER_FRACTION));
            return new StratumSupply(
                    selectedCount,
                    unusedCount - fromUnusedCount,
                    reusableCount,
                    holdoutCount + fromUnusedCount,
                    reserveCount - fromReserveCount,
                    yieldWatts,
                    isRecentlyUsed,
                    blockIndex);
        }

        int getPoolCount() {
            return selectedCount + unusedCount + holdoutCount;
        }

        /** Returns how many unused members bring the selected share of the pool to {@code fraction}. */
        int countUnusedUpTo(double fraction) {
            return Math.clamp(Math.round(fraction * getPoolCount()) - selectedCount, 0, unusedCount);
        }
    }

    /** Devices to add, by stratum. {@code unusedCounts} includes those of the emergency reserve. */
    record Allocation(int[] unusedCounts, int[] reusedCounts) {}

    /** The tiers are exhausted in this order. */
    private enum Tier {
        LEAST_USED_TO_HALF,
        ALL_TO_HALF,
        ALL_TO_FOUR_FIFTHS,
        REUSED,
        ALL_TO_HOLDOUT,
        EMERGENCY
    }

    private final List<StratumSupply> strata;
    private final Int2ObjectMap<StratumSupply> blocks = new Int2ObjectOpenHashMap<>();
    private final int tierCount;
    private final double minimumYieldWatts;
    private final double maximumYieldWatts;

    /** @param isProvisional whether more candidates are about to report, so that no stratum should pass four fifths */
    SupplyCurve(List<StratumSupply> strata, boolean isProvisional) {
        this.strata = strata;
        strata.stream()
                .filter(stratum -> stratum.yieldWatts() > 0)
                .forEach(stratum -> blocks.merge(stratum.blockIndex(), stratum, StratumSupply::addSupply));
        tierCount = isProvisional ? Tier.ALL_TO_HOLDOUT.ordinal() : Tier.values().length;
        var yields = strata.stream()
                .mapToDouble(StratumSupply::yieldWatts)
                .filter(watts -> watts > 0)
                .summaryStatistics();
        minimumYieldWatts = yields.getMin();
        maximumYieldWatts = yields.getMax();
    }

    /** Returns the devices that {@code quote} needs for {@code targetWatts}, or all that are dispatchable. */
    public static int countDevicesNeeded(CapacityQuote quote, double targetWatts) {
        SupplyPoint previous = SupplyPoint.getDefaultInstance();
        for (SupplyPoint point : quote.getSupplyCurveList()) {
            if (point.getShedWatts() >= targetWatts && point.getShedWatts() > previous.getShedWatts()) {
                double fraction =
                        (targetWatts - previous.getShedWatts()) / (point.getShedWatts() - previous.getShedWatts());
                return previous.getDeviceCount()
                        + (int) Math.round(fraction * (point.getDeviceCount() - previous.getDeviceCount()));
            }
            previous = point;
        }
        return previous.getDeviceCount();
    }

    boolean hasYield(int stratumIndex) {
        return strata.get(stratumIndex).yieldWatts() > 0;
    }

    double getCapacityWatts() {
        return getWatts(allocateAt(tierCount));
    }

    /** Returns the smallest allocation that supplies {@code watts}, or the largest if none does. */
    Allocation allocateWatts(double watts) {
        return findAllocation(watts, this::allocateAt);
    }

    /**
     * Allocates multiples of {@code unitSizes}. Strata of larger units are rounded down, and single devices supply the
     * remainder. Only what they lack takes further units.
     */
    Allocation allocateUnits(double watts, int[] unitSizes) {
        Allocation exact = allocateWatts(watts);
        if (IntStream.of(unitSizes).allMatch(size -> size == 1)) {
            return exact;
        }
        Allocation corrected =
                findAllocation(watts, position -> roundUnitsDown(allocateAt(position), exact, unitSizes));
        return getWatts(corrected) >= watts
                ? corrected
                : findAllocation(
                        watts, position -> roundUnitsDown(allocateAt(position), allocateAt(position), unitSizes));
    }

    /** Replaces the counts of {@code allocation} in the strata of larger units with those of {@code source}. */
    private static Allocation roundUnitsDown(Allocation allocation, Allocation source, int[] unitSizes) {
        for (int i = 0; i < unitSizes.length; i++) {
            if (unitSizes[i] > 1) {
                allocation.unusedCounts()[i] = source.unusedCounts()[i] / unitSizes[i] * unitSizes[i];
                allocation.reusedCounts()[i] = source.reusedCounts()[i] / unitSizes[i] * unitSizes[i];
            }
        }
        return allocation;
    }

    private Allocation findAllocation(double watts, DoubleFunction<Allocation> allocateAt) {
        double low = 0;
        double high = tierCount;
        for (int i = 0; i < BISECTION_COUNT; i++) {
            double middle = (low + high) / 2;
            if (getWatts(allocateAt.apply(middle)) < watts) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return allocateAt.apply(high);
    }

    /** Samples the curve, from no device to all that are dispatchable. */
    List<SupplyPoint> samplePoints(int pointsPerTier) {
        var points = new ArrayList<SupplyPoint>();
        for (int i = 1; i <= pointsPerTier * tierCount; i++) {
            Allocation allocation = allocateAt((double) i / pointsPerTier);
            int deviceCount = 0;
            for (int stratumIndex = 0; stratumIndex < strata.size(); stratumIndex++) {
                deviceCount +=
                        allocation.unusedCounts()[stratumIndex] + allocation.reusedCounts()[stratumIndex];
            }
            if (points.isEmpty() || points.getLast().getDeviceCount() < deviceCount) {
                points.add(SupplyPoint.newBuilder()
                        .setDeviceCount(deviceCount)
                        .setShedWatts(getWatts(allocation))
                        .build());
            }
        }
        return points;
    }

    /** Returns the unused devices of each stratum in consecutive segments of the curve. */
    List<int[]> listUnusedSegments(int segmentsPerTier) {
        return IntStream.range(0, segmentsPerTier * tierCount)
                .mapToObj(segment -> {
                    int[] fromCounts =
                            allocateAt((double) segment / segmentsPerTier).unusedCounts();
                    int[] toCounts =
                            allocateAt((segment + 1.0) / segmentsPerTier).unusedCounts();
                    return IntStream.range(0, strata.size())
                            .map(i -> toCounts[i] - fromCounts[i])
                            .toArray();
                })
                .toList();
    }

    /** Returns the number of those segments that precede the reuse of released devices. */
    static int getReuseSegmentIndex(int segmentsPerTier) {
        return segmentsPerTier * Tier.REUSED.ordinal();
    }

    double getWatts(Allocation allocation) {
        double watts = 0;
        for (int i = 0; i < strata.size(); i++) {
            watts += (allocation.unusedCounts()[i] + allocation.reusedCounts()[i])
                    * strata.get(i).yieldWatts();
        }
        return watts;
    }

    /** The integer part of {@code position} is a tier's ordinal, and its fraction the progress through that tier. */
    private Allocation allocateAt(double position) {
        var allocation = new Allocation(new int[strata.size()], new int[strata.size()]);
        for (int i = 0; i < strata.size(); i++) {
            StratumSupply stratum = strata.get(i);
            if (stratum.yieldWatts() <= 0) {
                continue;
            }
            StratumSupply block = blocks.get(stratum.blockIndex());
            // Below half, the selected share of a block is proportional to its yield.
            double halfProgress =
                    getProgress(position, stratum.isRecentlyUsed() ? Tier.ALL_TO_HALF : Tier.LEAST_USED_TO_HALF);
            double level = halfProgress / (halfProgress * minimumYieldWatts + (1 - halfProgress) * maximumYieldWatts);
            double fraction = FIRST_TIER_FRACTION * Math.min(1, level * block.yieldWatts())
                    + (SECOND_TIER_FRACTION - FIRST_TIER_FRACTION) * getProgress(position, Tier.ALL_TO_FOUR_FIFTHS)
                    + (1 - SECOND_TIER_FRACTION) * getProgress(position, Tier.ALL_TO_HOLDOUT);
            allocation.unusedCounts()[i] = (int) Math.round((double) block.countUnusedUpTo(fraction)
                            * stratum.unusedCount()
                            / Math.max(1, block.unusedCount()))
                    + (int) Math.round(stratum.reserveCount() * getProgress(position, Tier.EMERGENCY));
            allocation.reusedCounts()[i] =
                    (int) Math.round(stratum.reusableCount() * getProgress(position, Tier.REUSED));
        }
        return allocation;
    }

    private static double getProgress(double position, Tier tier) {
        return Math.clamp(position - tier.ordinal(), 0, 1);
    }
}
