package io.gridshed.files.readings;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.csv.Unit;
import io.gridshed.protocol.message.Limits;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a readings file as the net active energy of each interval, by its rows' quality, unit, direction and multiplier. */
public final class ReadingRows {
    public static final List<String> REQUIRED_COLUMNS =
            List.of("device_id", "interval_start", "interval_seconds", EnergyColumns.Values.REQUIRED_COLUMN);

    private static final int MAX_INTERVAL_SECONDS = 86_400;

    private final CsvReader reader;
    private final Column deviceId;
    private final Column start;
    private final Column length;
    private final EnergyColumns.Values values;
    private final EnergyColumns energy;
    private final @Nullable ZoneId timeZone;
    private final ClockChangeResolver clockChanges;
    private final ChannelMerger channels;
    private long skippedCount;

    /** From best to worst. */
    public enum Quality {
        ACTUAL,
        ESTIMATED,
        MISSING
    }

    /** @param milliwattHours negative for export, and 0 if the reading is missing */
    public record Row(
            long lineNumber,
            String deviceId,
            long startMillis,
            int intervalSeconds,
            long milliwattHours,
            Quality quality) {
        /** Rounds half to even. */
        public int getWattHours() {
            return (int) Math.rint(milliwattHours / 1e3);
        }
    }

    /** @param reader opened with {@link #REQUIRED_COLUMNS}, and before its first row */
    public ReadingRows(CsvReader reader) {
        this.reader = reader;
        deviceId = reader.getColumn("device_id");
        start = reader.getColumn("interval_start");
        length = reader.getColumn("interval_seconds");
        values = new EnergyColumns.Values(reader);
        energy = new EnergyColumns(reader);
        reader.checkSimilarNames();
        timeZone = reader.getMapping().timeZone();
        clockChanges = new ClockChangeResolver(requireNonNullElse(timeZone, ZoneOffset.UTC));
        channels = new ChannelMerger(reader);
    }

    /** Returns the next interval, or null at the end of the file. */
    public @Nullable Row readRow() throws IOException {
        while (!channels.hasRow() && reader.nextRow()) {
            String flow = energy.readFlow();
            Quality quality = energy.readQuality();
            if (quality == null) {
                skippedCount++;
                continue;
            }
            Column value = values.selectColumn();
            boolean isMissing = value.isEmpty()
                    || quality == Quality.MISSING
                    || (values.export().isPresent() && values.export().isEmpty());
            // An export in local time can have empty rows for the hour that a spring clock change skips.
            if (isMissing
                    && (start.isEmpty()
                            || length.isEmpty()
                            || start.getOccurrences().isEmpty())) {
                skippedCount++;
                continue;
            }
            int seconds = parseIntervalSeconds(length);
            var row = new Row(
                    reader.getLineNumber(),
                    deviceId.getText(),
                    resolveStart(flow, seconds).toEpochMilli(),
                    seconds,
                    isMissing ? 0 : parseMilliwattHours(value, flow),
                    isMissing ? Quality.MISSING : quality);
            if (flow.equals("net")) {
                return row;
            }
            channels.addRow(row, flow.equals("received"));
        }
        return channels.pollRow();
    }

    /** Returns how many rows so far were no interval of active energy, or were skipped by the mapping. */
    public long getSkippedCount() {
        return skippedCount;
    }

    static int parseIntervalSeconds(Column length) {
        double seconds = length.getQuantity(Unit.SECONDS);
        if (seconds < 1 || seconds > MAX_INTERVAL_SECONDS || seconds != (int) seconds) {
            throw length.createError("is not an integer in [1, " + MAX_INTERVAL_SECONDS + "]");
        }
        return (int) seconds;
    }

    private long parseMilliwattHours(Column value, String flow) {
        double factor = energy.readMultiplier();
        double amount = energy.readWattHours(value);
        double exported = values.export().isPresent() ? energy.readWattHours(values.export()) : 0;
        // Meter systems write received energy with either sign.
        double net = ((flow.equals("received") ? -Math.abs(amount) : amount) - Math.abs(exported)) * factor;
        if (Math.abs(net) > 1e9) {
            throw value.createError("is out of range");
        }
        // Rounding to mWh first keeps the binary error of the product from deciding a tie.
        return Math.round(net * 1000);
    }

    private Instant resolveStart(String flow, int seconds) {
        List<Instant> occurrences = start.getOccurrences();
        if (occurrences.isEmpty()) {
            throw start.createError(Timestamps.describeClockChange("does not exist", timeZone));
        }
        Instant first = occurrences.getFirst();
        if (first.isBefore(Instant.EPOCH) || first.isAfter(Instant.ofEpochMilli(Limits.MAX_TIME_MILLIS))) {
            throw start.createError("is out of range");
        }
        if (first.get(ChronoField.NANO_OF_SECOND) != 0) {
            throw start.createError("is not a whole second");
        }
        return clockChanges
                .resolveStart(flow.equals("net") ? deviceId.getText() : flow + deviceId.getText(), occurrences, seconds)
                .orElseThrow(() -> start.createError("occurs twice in time zone " + timeZone
                        + " because of a daylight-saving change, and does not continue the device's previous row;"
                        + " add a UTC offset"));
    }
}
