package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.SharedHomes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The pairs of prompt candidates that share a home, in a sample of the homes. A home's devices are in one arm, so their covariance
 * adds to the variance of the live shed. A node observes only the pairs within its partition, and the leader scales those to all.
 */
final class HomePairs {
    /** The sample has at least this many devices, or all. */
    private static final int SAMPLED_DEVICE_COUNT = 100_000;

    private final EventIndex index;
    private final IntArrayList deviceIndexes = new IntArrayList();
    private final int homesPerSampledHome;

    HomePairs(EventIndex index, DeviceRegistry registry) {
        this.index = index;
        Strata strata = index.getStrata();
        RoaringBitmap members = RoaringBitmap.or(IntStream.range(0, strata.getStratumCount())
                .filter(i -> strata.isOfSharedHomes(i) && strata.getTelemetry(i) == Telemetry.PROMPT)
                .mapToObj(strata::getMembers)
                .iterator());
        homesPerSampledHome = Math.max(1, members.getCardinality() / SAMPLED_DEVICE_COUNT);
        SharedHomes homes = registry.getUnits().getHomes();
        members.forEach((int deviceIndex) -> {
            int homeNumber = homes.getHomeNumber(deviceIndex);
            if (HashCommon.murmurHash3(homeNumber) % homesPerSampledHome == 0) {
                homes.forEachMember(homeNumber, otherIndex -> {
                    if (otherIndex < deviceIndex && members.contains(otherIndex)) {
                        deviceIndexes.add(otherIndex);
                        deviceIndexes.add(deviceIndex);
                    }
                });
            }
        });
    }

    /**
     * Sets what the pairs add to the variance of the shed, with the weights that {@link ShedEstimate} gives a control's square.
     *
     * @param getControlMeasurement returns {@link PowerMeasurement#UNKNOWN} unless a device is a reporting control
     */
    void describeCovariance(
            List<StratumSample> samples, IntToLongFunction getControlMeasurement, EventAggregate.Builder aggregate) {
        double variance = 0;
        for (int offset = 0; offset < deviceIndexes.size(); offset += 2) {
            double residualProduct = 1;
            double weightProduct = 1;
            for (int member = 0; member < 2; member++) {
                int deviceIndex = deviceIndexes.getInt(offset + member);
                long measurement = getControlMeasurement.applyAsLong(deviceIndex);
                StratumSample sample = samples.get(index.getStratumIndex(deviceIndex));
                residualProduct *= measurement == PowerMeasurement.UNKNOWN
                        ? 0
                        : PowerMeasurement.getPowerWatts(measurement) - sample.controlPower.getMean();
                weightProduct *= Math.max(0, sample.treatedCount - sample.pendingAdditionCount)
                        / (double) Math.max(1, sample.controlPower.getCount());
            }
            variance += 2 * residualProduct * (weightProduct + Math.sqrt(weightProduct));
        }
        aggregate.setHomePairCount(deviceIndexes.size() / 2).setHomePairVariance(variance);
    }

    /** Returns what all pairs add to the variance, in square watts. Their noise must not narrow the margin, so it is at least 0. */
    double estimateVariance(List<EventAggregate> partitions) {
        double variance = partitions.stream()
                .mapToDouble(EventAggregate::getHomePairVariance)
                .sum();
        int observedCount =
                partitions.stream().mapToInt(EventAggregate::getHomePairCount).sum();
        return Math.max(0, variance) / Math.max(1, observedCount) * homesPerSampledHome * deviceIndexes.size() / 2;
    }
}
