package io.gridshed.files.readings;

import com.google.common.base.Ascii;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.csv.Unit;
import io.gridshed.settlement.premises.ValueStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file with one row per premises meter and local day, and one column per interval. */
final class WideCsvParser {
    private static final int DAY_SECONDS = 86_400;
    private static final int HOUR_SECONDS = 3600;
    /** A time of day or a number, with an optional word and unit, as in "HE 1", "INT001" or "00:15 (kWh)". */
    private static final Pattern INTERVAL_NAME = Pattern.compile(
            "(?i)(?:(?<prefixUnit>k?wh)|h|he|hr|hour|hour[ _]ending|i|int|interval|period|v|value)?[ _-]?"
                    + "(?<number>\\d{1,3})(?::(?<minute>\\d\\d)(?::00)? ?(?<marker>[ap]m)?)?[ _(]*(?<unit>k?wh)?\\)?");

    private final CsvReader reader;
    private final MeterValueSink sink;
    private final MeterColumns series;
    private final EnergyColumns energy;
    private final WideQualityColumns qualities;
    private final Column date;
    private final List<Column> cells = new ArrayList<>();
    /** By cell, its interval's index in a day of 24 hours. An index occurs twice if the header repeats an hour. */
    private final IntList clockIndexes = new IntArrayList();

    private final int intervalSeconds;
    private final boolean isNumbered;
    private @Nullable Unit namedUnit;

    private WideCsvParser(CsvReader reader, MeterValueSink sink) {
        this.reader = reader;
        this.sink = sink;
        series = new MeterColumns(reader, sink);
        energy = new EnergyColumns(reader);
        date = reader.getColumn("date");
        IntList labels = readLabels();
        reader.checkSimilarNames();
        isNumbered = cells.stream().noneMatch(cell -> cell.getName().contains(":"));
        intervalSeconds = IntStream.of(300, 900, 1800, HOUR_SECONDS)
                .filter(seconds ->
                        seconds * cells.size() == DAY_SECONDS || seconds * cells.size() == DAY_SECONDS + HOUR_SECONDS)
                .findFirst()
                .orElseThrow(() -> reader.createError(
                        "the header has %d interval columns, such as 00:15 or HE1, which do not make a day of 5, 15, 30 or 60 minutes each"
                                .formatted(cells.size())));
        indexLabels(labels);
        qualities = WideQualityColumns.assignColumns(reader, energy.getQualityColumns(), cells);
    }

    /** Returns the ignored columns. */
    static List<String> parseFile(ReadingFormat.Source source, MeterValueSink sink) throws IOException {
        CsvReader file = source.openReader(List.of(MeterColumns.KEY_COLUMN, "date"));
        // The constructor checks the header, and marks the columns that it uses.
        var _ = new WideCsvParser(file, sink);
        ValueBlock.parseFile(file, (rows, block) -> new WideCsvParser(rows, block).readRows(), sink);
        return file.getIgnoredColumns();
    }

    private void readRows() throws IOException {
        while (reader.nextRow()) {
            ReadingRows.Quality quality = energy.readQuality(qualities.rowColumns());
            if (quality == null) {
                sink.skipRow();
            } else {
                addRow(MeterColumns.toStatusQuality(quality));
            }
        }
    }

    /** Returns each interval column's number, or its time in seconds of the day. */
    private IntList readLabels() {
        IntList labels = new IntArrayList();
        for (Column column : reader.listUndeclaredColumns()) {
            Matcher name = INTERVAL_NAME.matcher(column.getName());
            if (!name.matches()) {
                continue;
            }
            column.markUsed();
            cells.add(column);
            int number = Integer.parseInt(name.group("number"));
            String marker = name.group("marker");
            int hour = marker == null ? number : number % 12 + (Ascii.equalsIgnoreCase(marker, "pm") ? 12 : 0);
            labels.add(
                    name.group("minute") == null
                            ? number
                            : hour * HOUR_SECONDS + Integer.parseInt(name.group("minute")) * 60);
            String unit = name.group("unit") == null ? name.group("prefixUnit") : name.group("unit");
            namedUnit = unit == null ? namedUnit : Unit.valueOf(Ascii.toUpperCase(unit));
        }
        return labels;
    }

    /** Labels name the starts of their intervals if the first is 0, and otherwise the ends. */
    private void indexLabels(IntList labels) {
        int step = isNumbered ? 1 : intervalSeconds;
        int regularCount = isNumbered ? cells.size() : DAY_SECONDS / intervalSeconds;
        int firstLabel = labels.getInt(0) == 0 ? 0 : step;
        labels.forEach((int label) ->
                clockIndexes.add(label % step == 0 ? Math.floorMod((label - firstLabel) / step, regularCount) : -1));
        if (!Arrays.equals(
                clockIndexes.intStream().distinct().toArray(),
                IntStream.range(0, regularCount).toArray())) {
            throw reader.createError("the interval columns from '%s' to '%s' must cover the day in order"
                    .formatted(cells.getFirst().getName(), cells.getLast().getName()));
        }
    }

    private void addRow(int rowQuality) throws IOException {
        ZonedDateTime dayStart = date.getPeriodStart().atZone(getZone());
        if (!dayStart.equals(dayStart.toLocalDate().atStartOfDay(getZone()))) {
            throw date.createError("is not the start of a day in time zone " + getZone());
        }
        int intervalCount = (int) (dayStart.toLocalDate()
                                .plusDays(1)
                                .atStartOfDay(getZone())
                                .toEpochSecond()
                        - dayStart.toEpochSecond())
                / intervalSeconds;
        boolean isSequential = isSequential(intervalCount);
        Unit unit = energy.resolveUnit(cells.getFirst(), namedUnit);
        double multiplier = energy.readMultiplier();
        long dayStartSeconds = dayStart.toEpochSecond();
        series.selectSeries(energy.readFlow());
        for (int index = 0; index < (isSequential ? intervalCount : cells.size()); index++) {
            Column cell = cells.get(index);
            int quality = rowQuality;
            if (!qualities.intervalColumns().isEmpty()) {
                ReadingRows.Quality cellQuality =
                        energy.readQuality(qualities.intervalColumns().subList(index, index + 1));
                if (cellQuality == null) {
                    sink.skipRow();
                    continue;
                }
                quality = Math.min(quality, MeterColumns.toStatusQuality(cellQuality));
            }
            boolean isMissing =
                    quality == ValueStatus.MISSING || cell.getRawText().isEmpty();
            double wattHours = isMissing ? 0 : cell.getQuantity(unit, Unit.WH) * multiplier;
            long startSeconds = isSequential
                    ? dayStartSeconds + (long) index * intervalSeconds
                    : findStartSeconds(dayStart.toLocalDate(), index, wattHours);
            if (startSeconds >= 0) {
                sink.addValue(
                        reader.getLineNumber(),
                        startSeconds,
                        intervalSeconds,
                        isMissing && quality != ValueStatus.MISSING ? Double.NaN : wattHours,
                        isMissing ? ValueStatus.MISSING : quality);
            }
        }
    }

    /** Returns whether the row's cells are the day's intervals in sequence. Otherwise they follow the local clock. */
    private boolean isSequential(int intervalCount) {
        int regularCount = DAY_SECONDS / intervalSeconds;
        if (!isNumbered) {
            return intervalCount == regularCount && cells.size() == regularCount;
        }
        int filledCount = cells.size();
        while (filledCount > 0
                && (cells.get(filledCount - 1).isEmpty()
                        || (filledCount > Math.max(regularCount, intervalCount)
                                && cells.get(filledCount - 1).getDouble() == 0))) {
            filledCount--;
        }
        if (filledCount > Math.max(regularCount, intervalCount)) {
            throw cells.get(filledCount - 1).createError("is after the end of the day in time zone " + getZone());
        }
        return intervalCount > regularCount ? filledCount > regularCount : filledCount <= intervalCount;
    }

    /** Returns -1 for a cell without an interval of its own. */
    private long findStartSeconds(LocalDate day, int index, double wattHours) {
        int clockIndex = clockIndexes.getInt(index);
        List<Instant> occurrences = clockIndex * intervalSeconds >= DAY_SECONDS
                ? List.of()
                : Timestamps.listOccurrences(
                        day.atStartOfDay().plusSeconds((long) clockIndex * intervalSeconds), getZone());
        int occurrence = clockIndexes.indexOf(clockIndex) == index ? 0 : 1;
        if (occurrences.size() > 1 && clockIndexes.indexOf(clockIndex) == clockIndexes.lastIndexOf(clockIndex)) {
            if (!cells.get(index).isEmpty()) {
                sink.rejectValue(String.valueOf(cells.get(index)
                        .createError("is one value for two intervals, because a clock change repeats that hour")
                        .getMessage()));
            }
            return -1;
        }
        if (occurrence >= occurrences.size() && wattHours != 0) {
            throw cells.get(index)
                    .createError(
                            "has no interval on this day in time zone %s. If the file keeps standard time, pass that offset, as in --time-zone -06:00"
                                    .formatted(getZone()));
        }
        return occurrence < occurrences.size() ? occurrences.get(occurrence).getEpochSecond() : -1;
    }

    private ZoneId getZone() {
        return Optional.ofNullable(reader.getMapping().timeZone())
                .orElseThrow(() -> date.createError("needs a time zone, as in --time-zone America/Chicago"));
    }
}
