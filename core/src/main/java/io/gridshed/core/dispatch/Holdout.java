package io.gridshed.core.dispatch;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.dispatch.proto.HoldoutDesign;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.protocol.message.DeviceType;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates that stay controls while an event runs. The bitmaps must not be modified.
 *
 * <p>Each stratum holds out its unused members with the lowest keyed hash. Overlapping events use one key, so the smaller
 * holdout is nearly a subset of the larger, and their union does not grow with the number of events.
 *
 * @param minimumDevices only an emergency may select these
 * @param emergencyDevices the subset that no event may select
 */
record Holdout(RoaringBitmap minimumDevices, RoaringBitmap emergencyDevices) {
    static final Holdout NONE = new Holdout(new RoaringBitmap(), new RoaringBitmap());

    private static final double MINIMUM_FRACTION = 0.02;
    private static final int MINIMUM_COUNT = 150;
    private static final double EMERGENCY_FRACTION = 0.005;
    private static final int EMERGENCY_COUNT = 30;
    private static final double MAXIMUM_EMERGENCY_FRACTION = 0.1;
    /** The variance of a stratum cannot be estimated from fewer controls. */
    private static final int EMERGENCY_STRATUM_COUNT = 2;

    /** Returns the union of the holdouts of all surveys of {@code design}. */
    static Holdout fromDesign(EventDesign design) {
        return design.getLateSurveysList().stream()
                .map(survey -> decodeHoldout(survey.getHoldout()))
                .reduce(decodeHoldout(design.getHoldout()), Holdout::combineWith);
    }

    /** Draws the holdout of each stratum from its members that are not {@code used}. */
    static Holdout drawHoldout(Strata strata, RoaringBitmap used, long key) {
        Multiset<DeviceType> typeCounts = EnumMultiset.create(DeviceType.class);
        for (int i = 0; i < strata.getStratumCount(); i++) {
            typeCounts.add(strata.getDeviceType(i), strata.getMembers(i).getCardinality());
        }
        var minimumDevices = new IntArrayList();
        var emergencyDevices = new IntArrayList();
        for (int i = 0; i < strata.getStratumCount(); i++) {
            int memberCount = strata.getMembers(i).getCardinality();
            int[] drawn = findLowestRanked(
                    RoaringBitmap.andNot(strata.getMembers(i), used), getMinimumCount(memberCount), key);
            int emergencyCount = getEmergencyCount(memberCount, typeCounts.count(strata.getDeviceType(i)));
            minimumDevices.addElements(minimumDevices.size(), drawn);
            emergencyDevices.addElements(emergencyDevices.size(), drawn, 0, Math.min(drawn.length, emergencyCount));
        }
        return new Holdout(
                RoaringBitmap.bitmapOfUnordered(minimumDevices.toIntArray()),
                RoaringBitmap.bitmapOfUnordered(emergencyDevices.toIntArray()));
    }

    /** Returns the size of a stratum's minimum holdout. A stratum too small for 150 keeps half. */
    static int getMinimumCount(int memberCount) {
        return Math.max((int) Math.round(MINIMUM_FRACTION * memberCount), Math.min(MINIMUM_COUNT, memberCount / 2));
    }

    Holdout combineWith(Holdout other) {
        return new Holdout(
                RoaringBitmap.or(minimumDevices, other.minimumDevices),
                RoaringBitmap.or(emergencyDevices, other.emergencyDevices));
    }

    HoldoutDesign toDesign(long key) {
        return HoldoutDesign.newBuilder()
                .setKey(key)
                .setMinimumDevices(Bitmaps.encodeBitmap(minimumDevices))
                .setEmergencyDevices(Bitmaps.encodeBitmap(emergencyDevices))
                .build();
    }

    private static Holdout decodeHoldout(HoldoutDesign design) {
        return new Holdout(
                Bitmaps.decodeBitmap(design.getMinimumDevices()), Bitmaps.decodeBitmap(design.getEmergencyDevices()));
    }

    /** Returns a stratum's proportional share of the controls that an emergency leaves to its device type. */
    private static int getEmergencyCount(int memberCount, int typeCount) {
        long typeHoldoutCount = Math.min(Math.max(Math.round(EMERGENCY_FRACTION * typeCount), EMERGENCY_COUNT), (long)
                (MAXIMUM_EMERGENCY_FRACTION * typeCount));
        return (int) Math.max(EMERGENCY_STRATUM_COUNT, Math.ceilDiv(typeHoldoutCount * memberCount, typeCount));
    }

    /** Returns up to {@code count} of {@code devices}, in ascending order of their keyed hash. */
    private static int[] findLowestRanked(RoaringBitmap devices, int count, long key) {
        // Only hashes below a threshold are sorted. It admits six standard deviations more devices than are needed.
        double admittedFraction = (count + 6 * Math.sqrt(count) + 36) / Math.max(1, devices.getCardinality());
        long rankThreshold = (long) (admittedFraction * (1L << 31));
        var rankedDevices = new LongArrayList();
        devices.forEach((int deviceIndex) -> {
            long rank = HashCommon.murmurHash3(key + deviceIndex) >>> 33;
            if (rank < rankThreshold) {
                rankedDevices.add(rank << 32 | deviceIndex);
            }
        });
        return rankedDevices
                .longStream()
                .sorted()
                .limit(count)
                .mapToInt(ranked -> (int) ranked)
                .toArray();
    }
}
