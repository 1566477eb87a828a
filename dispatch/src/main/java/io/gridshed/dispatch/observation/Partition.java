package io.gridshed.dispatch.observation;

import io.gridshed.registry.device.DeviceRegistry;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices for which one node answers a query. The partitions of the nodes that answer it are disjoint, and together
 * hold every device of the region.
 *
 * @param findDevices returns a bitmap that must not be modified
 * @param isReplica whether the node receives all observations of a device. If it does not and has no recent one, the
 *     device is <em>uncovered</em>: nothing is known about it, not even that it is silent.
 */
public record Partition(Supplier<RoaringBitmap> findDevices, IntPredicate isReplica) {
    /** Returns the partition of a node that observes the whole region. */
    public static Partition createWholePartition(DeviceRegistry registry) {
        return new Partition(() -> RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()), _ -> true);
    }
}
