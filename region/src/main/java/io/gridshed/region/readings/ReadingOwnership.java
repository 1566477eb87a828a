package io.gridshed.region.readings;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.MovedReadings;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;

/**
 * A device that is moved while it is offline obeys its former region until its lease ends. This assigns such readings to that
 * region, up to the interval in which this one first selects the device.
 */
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
        long ownershipMillis = ReadingMarkers.getOwnershipMillis(reading);
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ownershipMillis);
        SequenceNumber applied = reading.appliedSequenceNumber();
        // Without a status, it is enough that the move ended a curtailment.
        boolean mayBeCurtailed = reading.curtailedSeconds() > 0
                || (applied.epoch() == 0 && registry.getLastReleaseMillis(deviceIndex) >= adoptionMillis);
        return mayBeCurtailed
                        && MovedReadings.mayBeForwarded(
                                registry,
                                state.getEvents(),
                                deviceIndex,
                                ownershipMillis,
                                startMillis,
                                startMillis + intervalSeconds * 1000L)
                ? ReadingMarkers.markFormerOwner(reading, adoptionMillis - 1)
                : reading;
    }

    /** Returns the former region that the device may have obeyed in an interval of this region, or the empty string. */
    String findObeyedRegion(int deviceIndex, long startMillis, long endMillis) {
        DeviceRegistry registry = state.getRegistry();
        return mayBelongToFormerRegion(deviceIndex, startMillis)
                        && registry.getLastReleaseMillis(deviceIndex) + ReadingMarkers.MAX_LEASE_MILLIS > startMillis
                        && MovedReadings.mayBeForwarded(
                                registry, state.getEvents(), deviceIndex, startMillis, startMillis, endMillis)
                ? registry.getFormerRegion(deviceIndex, registry.getAdoptionMillis(deviceIndex, startMillis) - 1)
                : "";
    }
}
