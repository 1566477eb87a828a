package io.gridshed.dispatch;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.function.IntToDoubleFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that an event is expected to hold at an end.
 *
 * @param getWeight proportional to the probability that it holds a device, among those of one type
 */
record ExpectedSelection(RoaringBitmap devices, IntToDoubleFunction getWeight) {
    /** Of a device that the supply does not reach. It counts only for a type of which none is reached. */
    private static final float MIN_WEIGHT = 1e-4f;

    private static final int SEGMENTS_PER_TIER = 16;

    /** Returns the devices that {@code event} held at {@code endMillis}, which has passed. */
    static ExpectedSelection fromEndedEvent(CellEvent event, long endMillis) {
        RoaringBitmap devices = event.assignedDevices().clone();
        event.changes().reversed().stream()
                .takeWhile(change -> change.timeMillis() >= endMillis)
                .map(AssignmentChange::releasedDevices)
                .forEach(devices::or);
        return new ExpectedSelection(devices, _ -> 1);
    }

    /** Returns the {@code assigned} devices, and those that rounds draw from {@code supply} until all have {@code ratedWatts}. */
    static ExpectedSelection fromSupply(
            DeviceRegistry registry, RoaringBitmap assigned, DevicePools pools, SupplyCurve supply, double ratedWatts) {
        Strata strata = pools.strata();
        double missingWatts = ratedWatts
                - assigned.stream().mapToDouble(registry::getRatedWatts).sum();
        var drawnCounts = new double[strata.getStratumCount()];
        for (int[] counts : supply.listUnusedSegments(SEGMENTS_PER_TIER)) {
            double segmentWatts = strata.listDeviceTypes().stream()
                    .mapToDouble(type -> strata.sumRatedWatts(type, i -> counts[i]))
                    .sum();
            double fraction = Math.clamp(missingWatts / Math.max(1, segmentWatts), 0, 1);
            for (int i = 0; i < counts.length; i++) {
                drawnCounts[i] += fraction * counts[i];
            }
            missingWatts -= segmentWatts;
        }
        RoaringBitmap devices = RoaringBitmap.or(assigned, pools.unused(), pools.reusable());
        var weights = new float[devices.isEmpty() ? 0 : devices.last() + 1];
        float reuseWeight = (float) Math.clamp(
                missingWatts
                        / Math.max(
                                1,
                                pools.reusable().stream()
                                        .mapToDouble(registry::getRatedWatts)
                                        .sum()),
                MIN_WEIGHT,
                1);
        pools.reusable().forEach((int deviceIndex) -> weights[deviceIndex] = reuseWeight);
        for (int i = 0; i < drawnCounts.length; i++) {
            RoaringBitmap unused = RoaringBitmap.and(strata.getMembers(i), pools.unused());
            float weight = (float) Math.max(MIN_WEIGHT, drawnCounts[i] / Math.max(1, unused.getCardinality()));
            unused.forEach((int deviceIndex) -> weights[deviceIndex] = weight);
        }
        assigned.forEach((int deviceIndex) -> weights[deviceIndex] = 1);
        return new ExpectedSelection(devices, deviceIndex -> weights[deviceIndex]);
    }
}
