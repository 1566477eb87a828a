package io.gridshed.cli.baseline;

import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.readings.ReadingRows;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.verification.DeviceReadings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The content of a readings file, whose first row defines the interval grid.
 *
 * @param windowStart the start of the interval that contains the event's start; interval offsets count from here
 */
record ReadingsTable(Instant windowStart, int intervalSeconds, NavigableMap<String, DeviceReadings.Builder> devices) {
    private static final int MIN_INTERVAL_SECONDS = 10;
    private static final int SECONDS_PER_HOUR = 3600;

    static ReadingsTable readRows(CsvReader reader, Instant eventStart) throws IOException {
        var rows = new ReadingRows(reader);
        ReadingRows.Row first = rows.readRow();
        if (first == null) {
            throw reader.createError("the file has no readings");
        }
        int intervalSeconds = first.intervalSeconds();
        if (intervalSeconds < MIN_INTERVAL_SECONDS || SECONDS_PER_HOUR % intervalSeconds != 0) {
            throw reader.createError(
                    first.lineNumber(),
                    "interval_seconds='%d' must divide %d and be at least %d"
                            .formatted(intervalSeconds, SECONDS_PER_HOUR, MIN_INTERVAL_SECONDS));
        }
        long intervalMillis = intervalSeconds * 1000L;
        Instant windowStart =
                eventStart.minusMillis(Math.floorMod(eventStart.toEpochMilli() - first.startMillis(), intervalMillis));
        var table = new ReadingsTable(windowStart, intervalSeconds, new TreeMap<>());
        for (var row = first; row != null; row = rows.readRow()) {
            if (row.intervalSeconds() != intervalSeconds) {
                throw reader.createError(
                        row.lineNumber(),
                        "interval_seconds='%d' differs from %d on line %d; a file must have one interval length"
                                .formatted(row.intervalSeconds(), intervalSeconds, first.lineNumber()));
            }
            long offsetMillis = row.startMillis() - windowStart.toEpochMilli();
            long offset = offsetMillis / intervalMillis;
            if (offsetMillis % intervalMillis != 0 || offset != (int) offset) {
                throw reader.createError(
                        row.lineNumber(),
                        "interval_start='%s' is not on the grid of %d s that starts on line %d, or is centuries away"
                                .formatted(
                                        Instant.ofEpochMilli(row.startMillis()), intervalSeconds, first.lineNumber()));
            }
            DeviceReadings.Builder device =
                    table.devices.computeIfAbsent(row.deviceId(), _ -> new DeviceReadings.Builder());
            if (row.quality() != ReadingRows.Quality.MISSING) {
                int flags = row.quality() == ReadingRows.Quality.ESTIMATED ? ReadingFlags.ESTIMATED : 0;
                device.acceptReading((int) offset, row.getWattHours(), ReadingFlags.PRESENT | flags);
            }
        }
        return table;
    }

    /** Returns the first interval boundary at or after {@code instant}. */
    Instant roundUpToGrid(Instant instant) {
        return instant.plusMillis(
                Math.floorMod(Duration.between(instant, windowStart).toMillis(), intervalSeconds * 1000L));
    }
}
