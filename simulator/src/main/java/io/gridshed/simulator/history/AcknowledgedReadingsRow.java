package io.gridshed.simulator.history;

/**
 * One row of an {@code acknowledged-readings-*.csv.gz} file: consecutive readings of one device that a server
 * acknowledged. Resent readings are not listed again.
 *
 * @param timeMicros when the device received the last of the acknowledgements
 * @param firstIntervalStartSeconds Unix time
 * @param energyWattHours the sum of the readings
 */
public record AcknowledgedReadingsRow(
        long timeMicros,
        String deviceId,
        long firstIntervalStartSeconds,
        int intervalSeconds,
        int readingCount,
        long energyWattHours) {}
