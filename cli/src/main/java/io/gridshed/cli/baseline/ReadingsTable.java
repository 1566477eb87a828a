package io.gridshed.cli.baseline;

import io.gridshed.api.csv.CsvReader;
import io.gridshed.api.format.InvalidInputException;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.verification.DeviceReadings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The content of a readings file, whose first row defines the interval grid.
 *
 * @param windowStart the start of the interval that contains the event's start; interval offsets count from here
 */
record ReadingsTable(Instant windowStart, int intervalSeconds, NavigableMap<String, DeviceReadings.Builder> devices) {
    private static final List<String> COLUMNS = List.of("device_id", "interval_start", "interval_seconds", "energy_wh");
    private static final int MIN_INTERVAL_SECONDS = 10;
    private static final int SECONDS_PER_HOUR = 3600;

    /** A row with an empty {@code energy_wh} is a missing reading. Times without an offset are in {@code timeZone}. */
    static ReadingsTable readFile(Path file, ZoneId timeZone, Instant eventStart) throws IOException {
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            CsvReader.Column deviceId = reader.getColumn("device_id");
            CsvReader.Column start = reader.getColumn("interval_start");
            CsvReader.Column length = reader.getColumn("interval_seconds");
            CsvReader.Column energy = reader.getColumn("energy_wh");
            if (!reader.nextRow()) {
                throw new InvalidInputException(file + ": the file has no readings");
            }
            long firstLineNumber = reader.getLineNumber();
            long intervalSeconds = length.getLong();
            if (intervalSeconds < MIN_INTERVAL_SECONDS || SECONDS_PER_HOUR % intervalSeconds != 0) {
                throw length.createError(
                        "must divide " + SECONDS_PER_HOUR + " and be at least " + MIN_INTERVAL_SECONDS);
            }
            long intervalMillis = intervalSeconds * 1000;
            Instant windowStart = eventStart.minusMillis(Math.floorMod(
                    Duration.between(start.getInstant(timeZone), eventStart).toMillis(), intervalMillis));
            var table = new ReadingsTable(windowStart, (int) intervalSeconds, new TreeMap<>());
            do {
                if (length.getLong() != intervalSeconds) {
                    throw length.createError("differs from %d on line %d; a file must have one interval length"
                            .formatted(intervalSeconds, firstLineNumber));
                }
                long offsetMillis = start.getInstant(timeZone).toEpochMilli() - windowStart.toEpochMilli();
                long offset = offsetMillis / intervalMillis;
                if (offsetMillis % intervalMillis != 0 || offset != (int) offset) {
                    throw start.createError("is not on the grid of %d s that starts on line %d, or is centuries away"
                            .formatted(intervalSeconds, firstLineNumber));
                }
                DeviceReadings.Builder device =
                        table.devices.computeIfAbsent(deviceId.getText(), _ -> new DeviceReadings.Builder());
                if (!energy.isEmpty()) {
                    long wattHours = energy.getLong();
                    if (wattHours != (int) wattHours) {
                        throw energy.createError("is out of range");
                    }
                    device.acceptReading((int) offset, (int) wattHours, ReadingFlags.PRESENT);
                }
            } while (reader.nextRow());
            return table;
        }
    }

    /** Returns the first interval boundary at or after {@code instant}. */
    Instant roundUpToGrid(Instant instant) {
        return instant.plusMillis(
                Math.floorMod(Duration.between(instant, windowStart).toMillis(), intervalSeconds * 1000L));
    }
}
