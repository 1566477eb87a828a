package io.gridshed.simulator.history;

/** Takes the readings that servers have acknowledged. */
public interface AcknowledgementLog {
    /** The parameters are those of {@link AcknowledgedReadingsRow}. */
    void addAcknowledgedReadings(
            long timeMicros,
            int device,
            long firstIntervalStartSeconds,
            int intervalSeconds,
            int readingCount,
            long energyWattHours);
}
