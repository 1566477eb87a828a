package io.gridshed.region.readings;

import io.gridshed.core.device.DeviceRegistry;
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
        long adoptionMillis = registry.getAdoptionMillis(deviceIndex, ReadingMarkers.getOwnershipMillis(reading));
        if (adoptionMillis == 0 || startMillis >= adoptionMillis + ReadingMarkers.MAX_LEASE_MILLIS) {
            return reading;
        }
        SequenceNumber applied = reading.appliedSequenceNumber();
        // Without a status, it is enough that the move ended a curtailment.
        boolean mayBeCurtailed = reading.curtailedSeconds() > 0
                || (applied.epoch() == 0 && registry.getLastReleaseMillis(deviceIndex) >= adoptionMillis);
        return mayBeCurtailed && !wasSelected(deviceIndex, adoptionMillis, startMillis + intervalSeconds * 1000L)
                ? ReadingMarkers.markFormerOwner(reading, adoptionMillis - 1)
                : reading;
    }

    private boolean wasSelected(int deviceIndex, long fromMillis, long untilMillis) {
        return state.getEvents().stream()
                .filter(event -> event.selectedDevices().contains(deviceIndex))
                .flatMap(event -> event.changes().stream())
                .anyMatch(change -> change.timeMillis() >= fromMillis
                        && change.timeMillis() < untilMillis
                        && change.addedDevices().contains(deviceIndex));
    }
}
