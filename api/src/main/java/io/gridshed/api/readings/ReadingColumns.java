package io.gridshed.api.readings;

import io.gridshed.api.csv.CsvReader;
import io.gridshed.protocol.message.Limits;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of the current row of a readings file. The getters check what holds for every such file; a caller reports
 * a value that breaks its own rules through the column.
 *
 * @param timeZone the zone of times without a UTC offset; null requires an offset
 */
public record ReadingColumns(
        CsvReader.Column deviceId,
        CsvReader.Column start,
        CsvReader.Column length,
        CsvReader.Column energy,
        @Nullable ZoneId timeZone) {
    public static final List<String> NAMES = List.of("device_id", "interval_start", "interval_seconds", "energy_wh");

    private static final int MAX_INTERVAL_SECONDS = 86_400;

    /** @param reader opened with {@link #NAMES} as its required columns */
    public ReadingColumns(CsvReader reader, @Nullable ZoneId timeZone) {
        this(
                reader.getColumn("device_id"),
                reader.getColumn("interval_start"),
                reader.getColumn("interval_seconds"),
                reader.getColumn("energy_wh"),
                timeZone);
    }

    public String getDeviceId() {
        return deviceId.getText();
    }

    public long getStartMillis() {
        Instant instant = start.getInstant(timeZone);
        if (instant.isBefore(Instant.EPOCH) || instant.isAfter(Instant.ofEpochMilli(Limits.MAX_TIME_MILLIS))) {
            throw start.createError("is out of range");
        }
        if (instant.get(ChronoField.NANO_OF_SECOND) != 0) {
            throw start.createError("is not a whole second");
        }
        return instant.toEpochMilli();
    }

    public int getIntervalSeconds() {
        long seconds = length.getLong();
        if (seconds < 1 || seconds > MAX_INTERVAL_SECONDS) {
            throw length.createError("is outside [1, " + MAX_INTERVAL_SECONDS + "]");
        }
        return (int) seconds;
    }

    /** Returns whether {@code energy_wh} is empty, which marks a missing reading. */
    public boolean isMissing() {
        return energy.isEmpty();
    }

    public int getWattHours() {
        long wattHours = energy.getLong();
        if (wattHours != (int) wattHours) {
            throw energy.createError("is out of range");
        }
        return (int) wattHours;
    }
}
