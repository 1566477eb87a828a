package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;

/**
 * Tells, from the control log alone, which intervals near a move belong to another region than the owner at their start. Uploads, files
 * and results all follow it.
 */
public final class MovedReadingsV4 {
    private MovedReadingsV4() {}

    /** Returns until when the device may have obeyed an earlier owner, in the period of ownership at {@code ownershipMillis}, or 0. */
    public static long getLeaseEndMillis(DeviceRegistryV4 registry, int deviceIndex, long ownershipMillis) {
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        return registry.listHandovers(deviceIndex).stream()
                .filter(handover -> handover.getTransferMillis() == adoptionMillis)
                .mapToLong(Handover::getLeaseEndMillis)
                .max()
                .orElse(0);
    }
}
