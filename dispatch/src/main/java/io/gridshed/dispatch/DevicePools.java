package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.KeyedOrder;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.SupplyCurve.Allocation;
import io.gridshed.dispatch.SupplyCurve.StratumSupply;
import io.gridshed.registry.device.RandomizationUnits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that one round may add or release. Within a stratum both are taken along the keyed order, so additions
 * are a random sample and the devices curtailed longest are released first.
 *
 * @param unused available, and never selected by this event; includes the holdouts
 * @param reusable available, released by this event and allowed to start again
 * @param paused would be reusable, but are within their minimum off time
 * @param lowered released for a lower target, and resting or out of starts. As many of the last controls stay unused, so that no
 *     sequence of amends takes more of the control group than a constant target would.
 * @param releasable assigned, reachable and past their minimum on time
 * @param rotating assigned, and to be released now because of their program's duration limit, or because their unit is
 *     no longer whole
 * @param selected ever selected by this event
 */
record DevicePools(
        Strata strata,
        RandomizationUnits units,
        Availability availability,
        RoaringBitmap unused,
        RoaringBitmap reusable,
        RoaringBitmap paused,
        RoaringBitmap lowered,
        RoaringBitmap releasable,
        RoaringBitmap rotating,
        RoaringBitmap selected) {
    /** Returns the pools of an event that has selected no device. */
    static DevicePools createInitialPools(Strata strata, RandomizationUnits units, Availability availability) {
        var none = new RoaringBitmap();
        return new DevicePools(
                strata, units, availability, availability.eligible(), none, none, none, none, none, none);
    }

    /** @param responses parallel to the strata */
    SupplyCurve createSupplyCurve(List<StratumResponse> responses) {
        int[] holdoutCounts = strata.countMembers(RoaringBitmap.and(unused, availability.heldOut()));
        int[] reserveCounts = strata.countMembers(RoaringBitmap.and(unused, availability.reserve()));
        var supplies = new ArrayList<StratumSupply>();
        for (int i = 0; i < strata.getStratumCount(); i++) {
            RoaringBitmap members = strata.getMembers(i);
            int holdoutCount = holdoutCounts[i];
            supplies.add(new StratumSupply(
                            RoaringBitmap.andCardinality(members, selected),
                            RoaringBitmap.andCardinality(members, unused) - holdoutCount,
                            RoaringBitmap.andCardinality(members, reusable),
                            holdoutCount,
                            reserveCounts[i],
                            responses.get(i).getYieldWatts(),
                            strata.isRecentlyUsed(i),
                            strata.getBlockIndex(i))
                    .withholdControls(lowered.isEmpty() ? 0 : RoaringBitmap.andCardinality(members, lowered)));
        }
        return new SupplyCurve(supplies, availability.isProvisional());
    }

    /** Returns the mean number of devices per unit of each stratum, rounded. */
    int[] computeUnitSizes() {
        return IntStream.range(0, strata.getStratumCount())
                .map(i -> (int) Math.round(units.computeMeanSize(strata.getMembers(i))))
                .toArray();
    }

    int countRotating(int stratumIndex) {
        return RoaringBitmap.andCardinality(strata.getMembers(stratumIndex), rotating);
    }

    int countReleasable(int stratumIndex) {
        return RoaringBitmap.andCardinality(strata.getMembers(stratumIndex), releasable);
    }

    RoaringBitmap takeAdditions(EventIndex index, SupplyCurve supply, Allocation allocation) {
        RoaringBitmap ordinary = RoaringBitmap.andNot(unused, availability.heldOut());
        var ordinaryCounts = new int[strata.getStratumCount()];
        var reserveCounts = new int[ordinaryCounts.length];
        for (int i = 0; i < ordinaryCounts.length; i++) {
            ordinaryCounts[i] = Math.min(
                    allocation.unusedCounts()[i], RoaringBitmap.andCardinality(strata.getMembers(i), ordinary));
            reserveCounts[i] = allocation.unusedCounts()[i] - ordinaryCounts[i];
        }
        return RoaringBitmap.or(
                takeHomes(index, supply, ordinary, ordinaryCounts),
                takeHomes(index, supply, RoaringBitmap.and(unused, availability.reserve()), reserveCounts),
                takeDevices(index, reusable, allocation.reusedCounts()));
    }

    RoaringBitmap takeReleases(EventIndex index, int[] counts) {
        return RoaringBitmap.or(rotating, takeDevices(index, releasable, counts));
    }

    /** Returns the first whole homes of {@code pool} in each block, with about the sum of the {@code counts} of its strata. */
    private RoaringBitmap takeHomes(EventIndex index, SupplyCurve supply, RoaringBitmap pool, int[] counts) {
        RoaringBitmap suspended = RoaringBitmap.or(IntStream.range(0, counts.length)
                .filter(i -> !supply.hasYield(i))
                .mapToObj(strata::getMembers)
                .iterator());
        var blockCounts = new int[strata.getBlockCount()];
        Arrays.setAll(
                blockCounts,
                block -> strata.streamBlockStrata(block).map(i -> counts[i]).sum());
        return takeUnits(
                index,
                RoaringBitmap.andNot(pool, suspended),
                strata::getBlockMembers,
                blockCounts,
                /* takesWholeHomes= */ true);
    }

    /** Returns about {@code counts[i]} devices of each stratum {@code i}. Their homes are already treated, and may be divided. */
    private RoaringBitmap takeDevices(EventIndex index, RoaringBitmap pool, int[] counts) {
        return takeUnits(index, pool, strata::getMembers, counts, /* takesWholeHomes= */ false);
    }

    private RoaringBitmap takeUnits(
            EventIndex index,
            RoaringBitmap pool,
            IntFunction<RoaringBitmap> getMembers,
            int[] counts,
            boolean takesWholeHomes) {
        RoaringBitmap representatives = units.keepRepresentatives(units.keepWholeUnits(pool));
        var unitCounts = new int[counts.length];
        Arrays.setAll(
                unitCounts,
                i -> counts[i] == 0
                        ? 0
                        : (int) Math.round(
                                counts[i] / units.computeMeanSize(RoaringBitmap.and(getMembers.apply(i), pool))));
        return units.expandToUnits(KeyedOrder.fromOrderKey(index.getDesign().getOrderKey(), strata.getRankKeys(units))
                .takeFirstOfEach(
                        i -> RoaringBitmap.and(getMembers.apply(i), representatives), unitCounts, takesWholeHomes));
    }
}
