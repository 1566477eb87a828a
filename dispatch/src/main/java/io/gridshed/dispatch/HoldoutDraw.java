package io.gridshed.dispatch;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.KeyedOrder;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.RandomizationUnits;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Draws the {@link Holdout} of a survey.
 *
 * <p>Each block holds out its unused members with the lowest keyed hash. Overlapping events use one key, so the smaller
 * holdout is nearly a subset of the larger, and their union does not grow with the number of events.
 */
final class HoldoutDraw {

    private static final double MINIMUM_FRACTION = 0.02;
    private static final int MINIMUM_COUNT = 150;
    private static final double EMERGENCY_FRACTION = 0.005;
    private static final int EMERGENCY_COUNT = 30;
    private static final double MAXIMUM_EMERGENCY_FRACTION = 0.1;
    /** The variance of a stratum cannot be estimated from fewer controls. */
    private static final int EMERGENCY_STRATUM_COUNT = 2;

    /** A few large groups would meet {@link #MINIMUM_COUNT}, and still be a sample of only that few. */
    private static final int MINIMUM_UNIT_COUNT = 10;

    /** @param unusedUnits one device of each unit or home that can be held out. The counts are of these. */
    private record BlockDraw(
            RoaringBitmap unusedUnits,
            int minimumCount,
            int emergencyCount,
            UnaryOperator<RoaringBitmap> expandToUnits) {}

    private HoldoutDraw() {}

    /** Draws the holdout of each block from its members that are not {@code used}. */
    static Holdout drawHoldout(Strata strata, RandomizationUnits units, RoaringBitmap used, long key) {
        Multiset<DeviceType> typeCounts = EnumMultiset.create(DeviceType.class);
        for (int i = 0; i < strata.getStratumCount(); i++) {
            typeCounts.add(strata.getDeviceType(i), strata.getMembers(i).getCardinality());
        }
        IntStream blocks = IntStream.range(0, strata.getBlockCount());
        List<BlockDraw> draws = (strata.getCandidates().cardinalityExceeds(KeyedOrder.MAX_SEQUENTIAL_COUNT)
                        ? blocks.parallel()
                        : blocks)
                .mapToObj(block -> planBlock(strata, block, units, used, typeCounts))
                .toList();
        var order = new KeyedOrder(key, strata.getRankKeys(units));
        RoaringBitmap minimum = order.takeFirstOfEach(
                block -> draws.get(block).unusedUnits(),
                draws.stream().mapToInt(BlockDraw::minimumCount).toArray(),
                /* includesTies= */ false);
        RoaringBitmap emergency = order.takeFirstOfEach(
                block -> RoaringBitmap.and(minimum, draws.get(block).unusedUnits()),
                draws.stream().mapToInt(BlockDraw::emergencyCount).toArray(),
                /* includesTies= */ false);
        return new Holdout(expandDrawn(draws, minimum), expandDrawn(draws, emergency));
    }

    private static RoaringBitmap expandDrawn(List<BlockDraw> draws, RoaringBitmap drawn) {
        return RoaringBitmap.or(draws.stream()
                .map(draw -> draw.expandToUnits().apply(RoaringBitmap.and(drawn, draw.unusedUnits())))
                .iterator());
    }

    private static BlockDraw planBlock(
            Strata strata, int block, RandomizationUnits units, RoaringBitmap used, Multiset<DeviceType> typeCounts) {
        RoaringBitmap members = strata.getBlockMembers(block);
        int memberCount = members.getCardinality();
        boolean isOfHomes = strata.streamBlockStrata(block).anyMatch(strata::isOfSharedHomes);
        UnaryOperator<RoaringBitmap> keepRepresentatives =
                isOfHomes ? units.getHomes()::keepFirstMembers : units::keepRepresentatives;
        RoaringBitmap unused = RoaringBitmap.andNot(members, used);
        RoaringBitmap representatives = keepRepresentatives.apply(members);
        int unitCount = representatives.getCardinality();
        IntUnaryOperator countUnits =
                deviceCount -> (int) Math.ceilDiv((long) deviceCount * unitCount, Math.max(1, memberCount));
        int emergencyCount = countUnits.applyAsInt(strata.streamBlockStrata(block)
                .map(i -> getEmergencyCount(
                        strata.getMembers(i).getCardinality(), typeCounts.count(strata.getDeviceType(i))))
                .sum());
        return new BlockDraw(
                unused.getCardinality() == memberCount ? representatives : keepRepresentatives.apply(unused),
                Math.min(
                        unitCount / 2,
                        Math.max(MINIMUM_UNIT_COUNT, countUnits.applyAsInt(getMinimumCount(memberCount)))),
                Math.max(EMERGENCY_STRATUM_COUNT, emergencyCount),
                isOfHomes
                        ? devices -> RoaringBitmap.and(unused, units.getHomes().expandToHomes(devices))
                        : units::expandToUnits);
    }

    /** Returns the size of a stratum's minimum holdout. A stratum too small for 150 keeps half. */
    static int getMinimumCount(int memberCount) {
        return Math.max((int) Math.round(MINIMUM_FRACTION * memberCount), Math.min(MINIMUM_COUNT, memberCount / 2));
    }

    /** Returns a stratum's proportional share of the controls that an emergency leaves to its device type. */
    private static int getEmergencyCount(int memberCount, int typeCount) {
        long typeHoldoutCount = Math.min(Math.max(Math.round(EMERGENCY_FRACTION * typeCount), EMERGENCY_COUNT), (long)
                (MAXIMUM_EMERGENCY_FRACTION * typeCount));
        return (int) Math.ceilDiv(typeHoldoutCount * memberCount, Math.max(1, typeCount));
    }
}
