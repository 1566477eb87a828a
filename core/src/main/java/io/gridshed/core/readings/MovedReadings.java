package io.gridshed.core.readings;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.region.RegionEvent;
import java.util.Collection;

/**
 * A device that is moved while it is offline obeys its former region until its lease ends. This tells, from the control log alone, which of
 * its intervals that region may therefore hold and credit. Uploads, corrections and results all follow it.
 */
public final class MovedReadings {
    private MovedReadings() {}

    /**
     * Returns whether an interval starts within a lease after an adoption, and ends before this region first selected the device.
     *
     * @param ownershipMillis a time in the period of ownership to which the adoption belongs; see {@link ReadingMarkers#getOwnershipMillis}
     */
    public static boolean mayBeForwarded(
            DeviceRegistry registry,
            Collection<RegionEvent> events,
            int deviceIndex,
            long ownershipMillis,
            long startMillis,
            long endMillis) {
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        return adoptionMillis != 0
                && startMillis < adoptionMillis + ReadingMarkers.MAX_LEASE_MILLIS
                && events.stream()
                        .filter(event -> event.selectedDevices().contains(deviceIndex))
                        .flatMap(event -> event.changes().stream())
                        .noneMatch(change -> change.timeMillis() >= adoptionMillis
                                && change.timeMillis() < endMillis
                                && change.addedDevices().contains(deviceIndex));
    }
}
