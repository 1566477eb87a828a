package io.gridshed.region.readings;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.MovedReadings;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.message.Reading;

/** Applies {@link MovedReadings} to the readings that this region receives. */
record ReadingOwnership(RegionState state) {
    /** Returns false if the readings from {@code startMillis} on all belong to this region. */
    boolean mayBelongToFormerRegion(int deviceIndex, long startMillis) {
        long adoptionMillis = state.getRegistry().getLastAdoptionMillis(deviceIndex);
        return adoptionMillis != 0 && startMillis < adoptionMillis + ReadingMarkers.MAX_LEASE_MILLIS;
    }

    /** Each region on a reading's way moves its time of ownership back, so it never circulates. */
    Reading assignReading(int deviceIndex, Reading reading, int intervalSeconds) {
        DeviceRegistry registry = state.getRegistry();
        long startMillis = reading.intervalStartMillis();
        long endMillis = startMillis + intervalSeconds * 1000L;
        long ownershipMillis = ReadingMarkers.getOwnershipMillis(reading);
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        boolean hasLogGap = hasLogGap(adoptionMillis, endMillis);
        boolean mayBeCurtailed = reading.curtailedSeconds() > 0
                ? !(hasLogGap && isInListedResult(startMillis, endMillis))
                : reading.appliedSequenceNumber().epoch() == 0
                        && startMillis < MovedReadings.getLeaseEndMillis(registry, deviceIndex, ownershipMillis)
                        && !hasLogGap;
        return mayBeCurtailed
                        && MovedReadings.mayBeForwarded(
                                registry, state.getEvents(), deviceIndex, ownershipMillis, startMillis, endMillis)
                        && !MovedReadings.isCeded(registry, deviceIndex, startMillis, endMillis)
                ? ReadingMarkers.markFormerOwner(reading, adoptionMillis - 1)
                : reading;
    }

    /** Returns whether log entries of the period were lost. They may have selected the device, and a lost result may have paid for it. */
    private boolean hasLogGap(long startMillis, long endMillis) {
        return state.getLogGaps().stream()
                .anyMatch(gap -> gap.getStartMillis() < endMillis && gap.getEndMillis() > startMillis);
    }

    /** Returns whether a result of a previous cell of this region covers a part of the interval. */
    private boolean isInListedResult(long startMillis, long endMillis) {
        return state.getEarlierResults().getListedPeriodsMap().values().stream()
                .anyMatch(period -> period.getStartMillis() < endMillis && period.getEndMillis() > startMillis);
    }

    /** Returns the region to which a result of {@link #assignReading} goes next, or the empty string if it stays. */
    String findDestination(int deviceIndex, Reading reading, int intervalSeconds) {
        long startMillis = reading.intervalStartMillis();
        return isTakenOver(deviceIndex, startMillis, startMillis + intervalSeconds * 1000L)
                ? ""
                : state.getRegistry().getFormerRegion(deviceIndex, ReadingMarkers.getOwnershipMillis(reading));
    }

    /** Returns the region that may have taken over an interval which this region has ceded, or the empty string. */
    String findCededRegion(int deviceIndex, long startMillis, long endMillis) {
        DeviceRegistry registry = state.getRegistry();
        if (!MovedReadings.isCeded(registry, deviceIndex, startMillis, endMillis)
                || !registry.isOwnedAt(deviceIndex, startMillis)) {
            return "";
        }
        // An adoption erases the destination, and records the region from which the device has returned.
        String returnedFrom = registry.getFormerRegion(deviceIndex, endMillis - 1);
        return returnedFrom.isEmpty() ? registry.getDestinationRegion(deviceIndex) : returnedFrom;
    }

    boolean isTakenOver(int deviceIndex, long startMillis, long endMillis) {
        return MovedReadings.isTakenOver(state.getRegistry(), state.getEvents(), deviceIndex, startMillis, endMillis);
    }

    /** Returns the former region that the device may have obeyed in an interval of this region, or the empty string. */
    String findObeyedRegion(int deviceIndex, long startMillis, long endMillis) {
        DeviceRegistry registry = state.getRegistry();
        return mayBelongToFormerRegion(deviceIndex, startMillis)
                        && (startMillis < MovedReadings.getLeaseEndMillis(registry, deviceIndex, startMillis)
                                || !MovedReadings.hasHandover(registry, deviceIndex, startMillis)
                                // The device left and returned, so another region may have curtailed it.
                                || registry.getAdoptionMillis(deviceIndex, endMillis - 1) > startMillis)
                        && MovedReadings.mayBeForwarded(
                                registry, state.getEvents(), deviceIndex, startMillis, startMillis, endMillis)
                ? registry.getFormerRegion(deviceIndex, registry.getAdoptionMillis(deviceIndex, startMillis) - 1)
                : "";
    }
}
