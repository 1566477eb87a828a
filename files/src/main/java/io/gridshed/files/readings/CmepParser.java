package io.gridshed.files.readings;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.gridshed.files.csv.CsvRecordReader;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.ValueStatus;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads the interval records, MEPMD01, of the California Metering Exchange Protocol. A time is the end of its interval. */
final class CmepParser {
    private static final int TIME_STAMP_FIELD = 6;
    private static final int METER_FIELD = 7;
    private static final int PURPOSE_FIELD = 8;
    private static final int COMMODITY_FIELD = 9;
    private static final int UNIT_FIELD = 10;
    private static final int MULTIPLIER_FIELD = 11;
    private static final int INTERVAL_FIELD = 12;
    private static final int COUNT_FIELD = 13;
    private static final Map<String, Channel> CHANNELS =
            Map.of("KWH", Channel.IMPORT, "GKWH", Channel.EXPORT, "NKWH", Channel.NET);
    /** Registers, and the sum of both directions. Any other unit with WH in its name may be energy that must not be skipped. */
    private static final Pattern SKIPPED_ENERGY_UNIT = Pattern.compile(".*REG|SKWH");

    /** Calculated totals, load profiles, and data that a receiver returns. OK, RESEND and HISTORY are metered. */
    private static final Set<String> UNMETERED_PURPOSES = Set.of("SUMMARY", "PROFILE", "TEMPLATE", "REJECT");

    private final CsvRecordReader reader;
    private final MeterValueSink sink;
    private final ZoneId zone;
    private final ClockChangeResolver clockChanges;

    CmepParser(ReadingFormat.Source source, MeterValueSink sink) throws IOException {
        this.sink = sink;
        reader = new CsvRecordReader(source.input(), source.name());
        zone = requireNonNullElse(source.mapping().timeZone(), ZoneOffset.UTC).normalized();
        clockChanges = new ClockChangeResolver(zone);
    }

    void readRecords() throws IOException {
        while (reader.nextRecord()) {
            String type = Ascii.toUpperCase(reader.getField(0));
            if (!type.startsWith("MEP") && !type.startsWith("MLA")) {
                throw reader.createError(0, "is not a record type of CMEP, such as MEPMD01");
            }
            String unit = Ascii.toUpperCase(reader.getField(UNIT_FIELD));
            Channel channel = CHANNELS.get(unit);
            boolean isElectric = type.equals("MEPMD01")
                    && !Set.of("G", "W", "S").contains(Ascii.toUpperCase(reader.getField(COMMODITY_FIELD)));
            if (isElectric && UNMETERED_PURPOSES.contains(Ascii.toUpperCase(reader.getField(PURPOSE_FIELD)))) {
                sink.skipRecord(
                        String.valueOf(reader.createError(PURPOSE_FIELD, "is a purpose whose values are not metered")
                                .getMessage()));
            } else if (isElectric && channel != null) {
                readIntervals(channel);
            } else if (isElectric
                    && (unit.isEmpty()
                            || (unit.contains("WH")
                                    && !SKIPPED_ENERGY_UNIT.matcher(unit).matches()))) {
                throw reader.createError(UNIT_FIELD, "is not one of the units KWH, GKWH and NKWH");
            } else {
                sink.skipRow();
            }
        }
    }

    private void readIntervals(Channel channel) throws IOException {
        String meterId = reader.getField(METER_FIELD);
        double multiplier = reader.getField(MULTIPLIER_FIELD).isEmpty() ? 1 : reader.getNumber(MULTIPLIER_FIELD);
        if (meterId.isEmpty() || multiplier <= 0) {
            throw reader.createError("the record needs a meter in field 8, and a multiplier above 0 in field 12");
        }
        long revision = reader.getField(TIME_STAMP_FIELD).isEmpty()
                ? 0
                : reader.getCompactTime(TIME_STAMP_FIELD).atZone(zone).toEpochSecond();
        sink.selectSeries(MeterValueSink.MeterKey.fromMeterId(meterId), channel.getSeriesCode(0), revision);
        int seconds = readIntervalSeconds();
        double endField = COUNT_FIELD + 1 + 3 * reader.getNumber(COUNT_FIELD);
        // One more field may have a checksum.
        if (endField > reader.getFieldCount()
                || endField <= COUNT_FIELD
                || !reader.getField((int) endField + 2).isEmpty()) {
            throw reader.createError(COUNT_FIELD, "is not the number of intervals in the record");
        }
        long endSeconds = -1;
        for (int field = COUNT_FIELD + 1; field < endField; field += 3) {
            boolean isImplied = endSeconds >= 0 && reader.getField(field).isEmpty();
            endSeconds = zone instanceof ZoneOffset offset
                    ? (isImplied
                            ? endSeconds + seconds
                            : reader.getCompactTime(field).toEpochSecond(offset))
                    : resolveLocalEnd(channel + meterId, field, isImplied ? endSeconds + seconds : -1, seconds);
            boolean isEmpty = reader.getField(field + 2).isEmpty();
            boolean isFlaggedMissing =
                    Ascii.toUpperCase(reader.getField(field + 1)).startsWith("N");
            sink.addValue(
                    reader.getLineNumber(),
                    endSeconds - seconds,
                    seconds,
                    isFlaggedMissing ? 0 : isEmpty ? Double.NaN : reader.getNumber(field + 2) * multiplier * 1000,
                    isEmpty ? ValueStatus.MISSING : readQuality(field + 1));
        }
    }

    /** @param impliedSeconds the end that follows from the previous one, or -1 if the field has it */
    private long resolveLocalEnd(String series, int field, long impliedSeconds, int seconds) {
        List<Instant> occurrences = impliedSeconds >= 0
                ? List.of(Instant.ofEpochSecond(impliedSeconds))
                : Timestamps.listOccurrences(reader.getCompactTime(field), zone);
        return (occurrences.isEmpty()
                        ? Optional.<Instant>empty()
                        : clockChanges.resolveStart(series, occurrences, seconds))
                .orElseThrow(() -> reader.createError(
                        field,
                        "does not occur exactly once in time zone " + zone + "; without --time-zone, times are UTC"))
                .getEpochSecond();
    }

    private int readIntervalSeconds() {
        Integer digits = Ints.tryParse(reader.getField(INTERVAL_FIELD));
        if (digits == null || digits <= 0 || digits > 12_000_000) {
            throw reader.createError(INTERVAL_FIELD, "is not an interval of up to 12 months, written as MMDDhhmm");
        }
        // Values of a day or more are skipped, so the length of a month has no effect.
        int dayCount = digits / 1_000_000 * 30 + digits / 10_000 % 100;
        return 60 * ((dayCount * 24 + digits / 100 % 100) * 60 + digits % 100);
    }

    /** Vendors append status bits to the flag. A stands for an adjustment, and R for a raw value. */
    private int readQuality(int field) {
        String flag = reader.getField(field);
        return switch (flag.isEmpty() ? 'R' : Ascii.toUpperCase(flag.charAt(0))) {
            case 'A', 'R' -> ValueStatus.ACTUAL;
            case 'E' -> ValueStatus.ESTIMATED;
            case 'N' -> ValueStatus.MISSING;
            default -> throw reader.createError(field, "is not empty or one of the quality flags A, E, N and R");
        };
    }
}
