package io.gridshed.core.dispatch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.message.DeviceType;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** How the programs' limits on the duration of a curtailment are distributed over a survey's candidates. Immutable. */
final class DurationLimits {
    /** Devices leave over this last part of their duration limit. Otherwise a whole round would leave at one instant. */
    static final double ROTATION_WINDOW_FRACTION = 0.25;

    /** Inherited limits are reached together, whatever the event's size, so they get at least this many rounds. */
    private static final int MINIMUM_INHERITED_ROUND_COUNT = 10;

    /** Each stratum is sampled at no more than this many evenly spaced ranks. */
    private static final int SAMPLE_COUNT = 1000;

    /** A limit of 0 means none. */
    private final Map<DeviceType, Map<Long, Double>> deviceCountsByLimitMillis = new EnumMap<>(DeviceType.class);

    DurationLimits(RegionState state, Strata strata) {
        for (int stratumIndex = 0; stratumIndex < strata.getStratumCount(); stratumIndex++) {
            RoaringBitmap members = strata.getMembers(stratumIndex);
            long memberCount = members.getLongCardinality();
            long sampleCount = Math.min(SAMPLE_COUNT, memberCount);
            Multiset<String> programs = HashMultiset.create();
            for (int sample = 0; sample < sampleCount; sample++) {
                programs.add(
                        state.getRegistry().getProgram(members.select((int) (sample * memberCount / sampleCount))));
            }
            Map<Long, Double> counts =
                    deviceCountsByLimitMillis.computeIfAbsent(strata.getDeviceType(stratumIndex), _ -> new TreeMap<>());
            programs.forEachEntry((program, count) -> counts.merge(
                    state.getProgram(program).getMaxEventDurationMillis(),
                    (double) count * memberCount / sampleCount,
                    Double::sum));
        }
    }

    /** Returns the share of the devices of {@code type} that have left by {@code elapsedMillis} after their start. */
    double computeRotatedFraction(DeviceType type, double elapsedMillis) {
        double totalCount = 0;
        double rotatedCount = 0;
        for (var entry : deviceCountsByLimitMillis.getOrDefault(type, Map.of()).entrySet()) {
            double limitMillis = entry.getKey();
            totalCount += entry.getValue();
            if (limitMillis > 0) {
                double remainingFraction = (limitMillis - elapsedMillis) / (ROTATION_WINDOW_FRACTION * limitMillis);
                rotatedCount += entry.getValue() * Math.clamp(1 - remainingFraction, 0, 1);
            }
        }
        return rotatedCount / Math.max(1, totalCount);
    }

    /**
     * Returns how long before its limit a device is replaced.
     *
     * @param limitMillis that of the device's program now, which may have changed since the device was selected
     * @param remainingMillis from the device's begin in this event to its limit; less than {@code limitMillis} if inherited
     * @param uniform the device's random value in [0, 1)
     */
    static long computeRotationLeadMillis(long limitMillis, long remainingMillis, long roundMillis, double uniform) {
        double windowMillis = ROTATION_WINDOW_FRACTION * remainingMillis;
        if (remainingMillis + roundMillis < limitMillis) {
            windowMillis = Math.min(
                    (double) remainingMillis,
                    Math.max(windowMillis, (double) MINIMUM_INHERITED_ROUND_COUNT * roundMillis));
        }
        // A device that is due after the last round before its limit would end without a replacement.
        double minimumMillis = windowMillis < 2 * roundMillis ? 0 : roundMillis;
        return (long) (minimumMillis + uniform * (windowMillis - minimumMillis));
    }
}
