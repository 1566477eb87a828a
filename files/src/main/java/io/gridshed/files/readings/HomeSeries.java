package io.gridshed.files.readings;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The readings of a home's premises meters that start in a range of time.
 *
 * @param readingsIndexByRegion the index of each readings log as of which it was read
 * @param readings sorted by time and meter. A missing interval is absent.
 */
public record HomeSeries(
        String homeId,
        Instant start,
        Instant end,
        Map<String, Long> readingsIndexByRegion,
        long importWh,
        long exportWh,
        long netWh,
        List<HomeReading> readings) {
    /**
     * @param quality actual, estimated or corrected
     * @param revision the file's revision number or time in epoch seconds, and 0 without one or for a correction
     */
    public record HomeReading(
            String meterId,
            Instant intervalStart,
            int intervalSeconds,
            long importWh,
            long exportWh,
            long netWh,
            String quality,
            long revision) {}
}
