package io.gridshed.migration.v4.device;

/**
 * A device's net consumption in one interval of the deployment's grid.
 *
 * @param energyWattHours negative for export
 * @param curtailedSeconds how long the appliance was told to curtail in the interval
 * @param appliedSequenceNumber the device's applied sequence number at the end of the interval
 */
public record ReadingV4(
        long intervalStartMillis, int energyWattHours, int curtailedSeconds, SequenceNumberV4 appliedSequenceNumber) {}
