package io.gridshed.files.readings;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.gridshed.files.csv.CsvRecordReader;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.ValueStatus;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;

/** Reads the NEM12 format of the Australian Energy Market Operator's Meter Data File Format. The meter identifier is the NMI. */
final class Nem12Parser {
    private static final ZoneOffset MARKET_OFFSET = ZoneOffset.ofHours(10);
    /** The zones in the National Electricity Market whose standard time is not market time. Other markets use the format with their own. */
    private static final Set<String> MARKET_ZONES = Set.of(
            "Australia/Adelaide",
            "Australia/South",
            "Australia/Broken_Hill",
            "Australia/Yancowinna",
            "Australia/Lord_Howe",
            "Australia/LHI");

    private static final Map<String, Double> WATT_HOURS_BY_UNIT = Map.of("WH", 1.0, "KWH", 1e3, "MWH", 1e6);
    /** By the first character of a suffix. The format names directions from the grid's side, so E is the home's import. */
    private static final Map<Character, Channel> CHANNELS =
            Map.of('E', Channel.IMPORT, 'B', Channel.EXPORT, 'N', Channel.NET);

    private static final String REGISTERS = "123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ0";
    private static final Set<String> RECORD_TYPES = Set.of("100", "200", "300", "400", "500", "900");
    /** Record 300 has its type and date before its values, and five fields after them. */
    private static final int DAY_EXTRA_FIELD_COUNT = 7;

    private static final int VARIABLE_QUALITY = -1;

    private final CsvRecordReader reader;
    private final MeterValueSink sink;
    private final ZoneId zone;
    // From the last record 200.
    private String meterId = "";
    private int seriesCode;
    private int intervalSeconds;
    private double wattHoursPerUnit;
    // The last record 300, which the following records 400 complete.
    private final double[] values = new double[1440];
    private final int[] qualities = new int[1440];
    private int valueCount;
    private long lineNumber;
    private long dayStartSeconds;

    Nem12Parser(ReadingFormat.Source source, MeterValueSink sink) throws IOException {
        this.sink = sink;
        reader = new CsvRecordReader(source.input(), source.name());
        ZoneId statedZone = requireNonNullElse(source.mapping().timeZone(), MARKET_OFFSET);
        zone = MARKET_ZONES.contains(statedZone.getId()) ? MARKET_OFFSET : statedZone;
    }

    void readRecords() throws IOException {
        String type = "";
        while (reader.nextRecord()) {
            type = reader.getField(0);
            if (!type.equals("400")) {
                finishDay();
            }
            switch (type) {
                case "100" -> {
                    if (!Ascii.equalsIgnoreCase(reader.getField(1), "NEM12")) {
                        throw reader.createError(1, "is not NEM12");
                    }
                }
                case "200" -> readSeries();
                case "300" -> readDay();
                case "400" -> readQualities();
                case "500", "900" -> {}
                default -> throw reader.createError(0, "is not a record type of NEM12");
            }
        }
        if (!type.equals("900")) {
            throw reader.createError("the file does not end with record 900, and may be truncated");
        }
    }

    private void readSeries() {
        meterId = reader.getField(1);
        String suffix = Ascii.toUpperCase(reader.getField(4));
        Integer minutes = Ints.tryParse(reader.getField(8));
        if (minutes == null || minutes < 1 || 60 % minutes != 0) {
            throw reader.createError(8, "is not an interval length in minutes that divides an hour");
        }
        if (meterId.isEmpty() || suffix.length() != 2 || REGISTERS.indexOf(suffix.charAt(1)) < 0) {
            throw reader.createError("record 200 needs an NMI in field 2, and a suffix such as E1 in field 5");
        }
        intervalSeconds = 60 * minutes;
        Channel channel = CHANNELS.get(suffix.charAt(0));
        wattHoursPerUnit = WATT_HOURS_BY_UNIT.getOrDefault(Ascii.toUpperCase(reader.getField(7)), 0.0);
        if (channel != null && wattHoursPerUnit == 0) {
            throw reader.createError(7, "is not Wh, kWh or MWh, which suffix " + suffix + " needs");
        }
        seriesCode = channel == null ? -1 : channel.getSeriesCode(REGISTERS.indexOf(suffix.charAt(1)));
    }

    private void readDay() throws IOException {
        if (intervalSeconds == 0) {
            throw reader.createError("record 300 precedes every record 200");
        }
        reader.joinContinuationLines(RECORD_TYPES, 86_400 / intervalSeconds + DAY_EXTRA_FIELD_COUNT);
        if (seriesCode < 0) {
            sink.skipRow();
            return;
        }
        valueCount = 86_400 / intervalSeconds;
        lineNumber = reader.getLineNumber();
        dayStartSeconds = readTimeSeconds(1);
        Arrays.fill(qualities, 0, valueCount, readQuality(2 + valueCount));
        for (int index = 0; index < valueCount; index++) {
            values[index] =
                    reader.getField(2 + index).isEmpty() ? Double.NaN : reader.getNumber(2 + index) * wattHoursPerUnit;
        }
        int updateTimeField = valueCount + 5;
        sink.selectSeries(
                MeterValueSink.MeterKey.fromMeterId(meterId),
                seriesCode,
                reader.getField(updateTimeField).isEmpty() ? 0 : readTimeSeconds(updateTimeField));
    }

    private void readQualities() {
        if (seriesCode < 0) {
            return;
        }
        double first = reader.getNumber(1);
        double last = reader.getNumber(2);
        if (first < 1 || first > last || last > valueCount) {
            throw reader.createError("record 400 must name a range of the %d intervals of the preceding record 300"
                    .formatted(valueCount));
        }
        Arrays.fill(qualities, (int) first - 1, (int) last, readQuality(3));
    }

    private void finishDay() {
        for (int index = 0; index < valueCount; index++) {
            if (qualities[index] == VARIABLE_QUALITY) {
                throw reader.createError(
                        "no record 400 gives the quality of interval %d of line %d".formatted(index + 1, lineNumber));
            }
            int quality = Double.isNaN(values[index]) ? ValueStatus.MISSING : qualities[index];
            sink.addValue(
                    lineNumber,
                    dayStartSeconds + (long) index * intervalSeconds,
                    intervalSeconds,
                    qualities[index] == ValueStatus.MISSING && Double.isNaN(values[index]) ? 0 : values[index],
                    quality);
        }
        valueCount = 0;
    }

    /** A final substitute is what the market settles on, and no actual value will follow it. */
    private int readQuality(int field) {
        return switch (Ascii.toUpperCase((reader.getField(field) + " ").charAt(0))) {
            case 'A', 'F' -> ValueStatus.ACTUAL;
            case 'E', 'S' -> ValueStatus.ESTIMATED;
            case 'N' -> ValueStatus.MISSING;
            case 'V' -> VARIABLE_QUALITY;
            default ->
                throw reader.createError(
                        field, "is not a quality flag; record 200 announces %d values a day".formatted(valueCount));
        };
    }

    /** The format has no daylight-saving time. */
    private long readTimeSeconds(int field) {
        LocalDateTime time = reader.getCompactTime(field);
        return time.toEpochSecond(zone.getRules().getStandardOffset(time.toInstant(ZoneOffset.UTC)));
    }
}
