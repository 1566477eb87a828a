package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import java.util.Collection;
import java.util.Optional;

/**
 * Tells, from the control log alone, which intervals near a move belong to another region than the owner at their start. Uploads, files
 * and results all follow it.
 */
public final class MovedReadingsV4 {
    private MovedReadingsV4() {}

    /**
     * Returns whether an interval starts within a lease after an adoption, and ends before this region first selected the device. This region
     * pays for no such interval, so that of the former region cannot be a second payment.
     *
     * @param ownershipMillis a time in the period of ownership to which the adoption belongs; see {@link ReadingMarkersV4#getOwnershipMillis}
     */
    public static boolean mayBeForwarded(
            DeviceRegistryV4 registry,
            Collection<RegionEventV4> events,
            int deviceIndex,
            long ownershipMillis,
            long startMillis,
            long endMillis) {
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        return adoptionMillis != 0
                && startMillis < adoptionMillis + ReadingMarkersV4.MAX_LEASE_MILLIS
                && !isSelectedWithin(events, deviceIndex, adoptionMillis, endMillis);
    }

    /** Returns until when the device may have obeyed an earlier owner, in the period of ownership at {@code ownershipMillis}, or 0. */
    public static long getLeaseEndMillis(DeviceRegistryV4 registry, int deviceIndex, long ownershipMillis) {
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        return registry.listHandovers(deviceIndex).stream()
                .filter(handover -> handover.getTransferMillis() == adoptionMillis)
                .mapToLong(Handover::getLeaseEndMillis)
                .max()
                .orElse(0);
    }

    /** Returns false if the adoption that precedes {@code ownershipMillis} has no recorded lease: 0.2.0 made it, or its log was lost. */
    public static boolean hasHandover(DeviceRegistryV4 registry, int deviceIndex, long ownershipMillis) {
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        return registry.listHandovers(deviceIndex).stream()
                .anyMatch(handover -> handover.getTransferMillis() == adoptionMillis);
    }

    /** Returns whether the device left this region within an interval that the region left to the destination. */
    public static boolean isCeded(DeviceRegistryV4 registry, int deviceIndex, long startMillis, long endMillis) {
        return !registry.isOwnedAt(deviceIndex, endMillis - 1)
                && findUnclaimedHandover(registry, deviceIndex, startMillis, endMillis)
                        .isPresent();
    }

    /** Returns whether the source of an adoption has ceded the interval of the move, and this region selected the device within it. */
    public static boolean isTakenOver(
            DeviceRegistryV4 registry,
            Collection<RegionEventV4> events,
            int deviceIndex,
            long startMillis,
            long endMillis) {
        return findUnclaimedHandover(registry, deviceIndex, startMillis, endMillis)
                .map(Handover::getTransferMillis)
                .filter(transferMillis -> transferMillis == registry.getAdoptionMillis(deviceIndex, endMillis - 1)
                        && isSelectedWithin(events, deviceIndex, transferMillis, endMillis))
                .isPresent();
    }

    /** Returns the last handover within an interval, unless its source may pay for that interval. */
    private static Optional<Handover> findUnclaimedHandover(
            DeviceRegistryV4 registry, int deviceIndex, long startMillis, long endMillis) {
        return registry.listHandovers(deviceIndex).stream()
                .filter(handover ->
                        handover.getTransferMillis() > startMillis && handover.getTransferMillis() < endMillis)
                .reduce((_, later) -> later)
                .filter(handover ->
                        handover.getClaimEndMillis() <= startMillis && handover.getNextClaimMillis() >= endMillis);
    }

    private static boolean isSelectedWithin(
            Collection<RegionEventV4> events, int deviceIndex, long fromMillis, long toMillis) {
        return events.stream()
                .filter(event -> event.selectedDevices().contains(deviceIndex))
                .flatMap(event -> event.changes().stream())
                .anyMatch(change -> change.timeMillis() >= fromMillis
                        && change.timeMillis() < toMillis
                        && change.addedDevices().contains(deviceIndex));
    }
}
