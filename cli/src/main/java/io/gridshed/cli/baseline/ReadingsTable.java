package io.gridshed.cli.baseline;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.readings.ReadingColumns;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.verification.DeviceReadings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of a readings file, whose first row defines the interval grid.
 *
 * @param windowStart the start of the interval that contains the event's start; interval offsets count from here
 */
record ReadingsTable(Instant windowStart, int intervalSeconds, NavigableMap<String, DeviceReadings.Builder> devices) {
    private static final int MIN_INTERVAL_SECONDS = 10;
    private static final int SECONDS_PER_HOUR = 3600;

    /** A row with an empty {@code energy_wh} is a missing reading. Times without an offset are in {@code timeZone}. */
    static ReadingsTable readFile(Path file, ZoneId timeZone, @Nullable DateFormat dateFormat, Instant eventStart)
            throws IOException {
        try (CsvReader reader = CsvReader.openReader(file, ReadingColumns.NAMES)) {
            var columns = new ReadingColumns(reader, timeZone, dateFormat);
            if (!advanceRow(reader, columns)) {
                throw new InvalidInputException(file + ": the file has no readings");
            }
            long firstLineNumber = reader.getLineNumber();
            int intervalSeconds = columns.getIntervalSeconds();
            if (intervalSeconds < MIN_INTERVAL_SECONDS || SECONDS_PER_HOUR % intervalSeconds != 0) {
                throw columns.getLengthColumn()
                        .createError("must divide " + SECONDS_PER_HOUR + " and be at least " + MIN_INTERVAL_SECONDS);
            }
            long intervalMillis = intervalSeconds * 1000L;
            Instant windowStart = eventStart.minusMillis(
                    Math.floorMod(eventStart.toEpochMilli() - columns.getStartMillis(), intervalMillis));
            var table = new ReadingsTable(windowStart, intervalSeconds, new TreeMap<>());
            do {
                if (columns.getIntervalSeconds() != intervalSeconds) {
                    throw columns.getLengthColumn()
                            .createError("differs from %d on line %d; a file must have one interval length"
                                    .formatted(intervalSeconds, firstLineNumber));
                }
                long offsetMillis = columns.getStartMillis() - windowStart.toEpochMilli();
                long offset = offsetMillis / intervalMillis;
                if (offsetMillis % intervalMillis != 0 || offset != (int) offset) {
                    throw columns.getStartColumn()
                            .createError("is not on the grid of %d s that starts on line %d, or is centuries away"
                                    .formatted(intervalSeconds, firstLineNumber));
                }
                DeviceReadings.Builder device =
                        table.devices.computeIfAbsent(columns.getDeviceId(), _ -> new DeviceReadings.Builder());
                if (!columns.isMissing()) {
                    device.acceptReading((int) offset, columns.getWattHours(), ReadingFlags.PRESENT);
                }
            } while (advanceRow(reader, columns));
            return table;
        }
    }

    private static boolean advanceRow(CsvReader reader, ReadingColumns columns) throws IOException {
        while (reader.nextRow()) {
            if (!columns.isPlaceholder()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the first interval boundary at or after {@code instant}. */
    Instant roundUpToGrid(Instant instant) {
        return instant.plusMillis(
                Math.floorMod(Duration.between(instant, windowStart).toMillis(), intervalSeconds * 1000L));
    }
}
