package io.gridshed.files.readings;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.DateFormat;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.premises.ValueStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file with one row per premises meter and interval. */
final class LongCsvParser {
    private static final int MAX_CACHE_SIZE = 50_000;
    private static final Pattern END_OF_DAY = Pattern.compile("(?<=[ T])24:00(?!:[^0])");
    private static final Pattern MIDNIGHT = Pattern.compile("(?i)0?0:00(:00)?|12:00(:00)? ?AM");

    private final CsvReader reader;
    private final ValueBlock sink;
    private final boolean isCorrection;
    private final MeterColumns series;
    private final EnergyColumns energy;
    private final EnergyColumns.Values values;
    /** Whether the energy column has only the import, and not the net energy. */
    private final boolean hasImportColumn;

    private final Column date;
    private final Column start;
    private final Column end;
    private final Column length;
    /** Of the whole file. Only the steps of a block may resolve a start, since that depends on the earlier rows. */
    private final ClockChangeResolver clockChanges;

    /** Of the whole file, and thread-safe. */
    private final Map<List<String>, Interval> intervalsByText;

    /** @param starts has several elements in the hour that a clock change repeats, and none in the hour that one skips */
    private record Interval(List<Instant> starts, int seconds, boolean isNearClockChange) {}

    /** @param clockTime the fields as written, read as UTC */
    private record Bound(List<Instant> occurrences, Instant clockTime, boolean isLocal) {}

    private LongCsvParser(
            CsvReader reader,
            ValueBlock sink,
            boolean isCorrection,
            ClockChangeResolver clockChanges,
            Map<List<String>, Interval> intervalsByText) {
        this.reader = reader;
        this.sink = sink;
        this.isCorrection = isCorrection;
        this.clockChanges = clockChanges;
        this.intervalsByText = intervalsByText;
        series = new MeterColumns(reader, sink);
        values = new EnergyColumns.Values(reader);
        energy = new EnergyColumns(reader);
        hasImportColumn = values.export().isPresent()
                || (!energy.hasDirection()
                        && Ascii.toLowerCase(values.kilowattHours().getName()).contains("import"));
        reader.checkSimilarNames();
        date = reader.getColumn("date");
        start = reader.getColumn("interval_start");
        end = reader.getColumn("interval_end");
        length = reader.getColumn("interval_seconds");
        if (!length.isPresent() && !(start.isPresent() && end.isPresent())) {
            throw reader.createError(
                    "the header needs interval_seconds, or both interval_start and interval_end. For one length, pass --mapping with {constants: {interval_seconds: 900}}");
        }
    }

    /** Returns the ignored columns. */
    static List<String> parseFile(ReadingFormat.Source source, MeterValueSink sink) throws IOException {
        CsvReader file = source.openReader(List.of(
                MeterColumns.KEY_COLUMN, "interval_start or interval_end", EnergyColumns.Values.REQUIRED_COLUMN));
        var clockChanges =
                new ClockChangeResolver(requireNonNullElse(source.mapping().timeZone(), ZoneOffset.UTC));
        Map<List<String>, Interval> intervalsByText = new ConcurrentHashMap<>();
        // The constructor checks the header, and marks the columns that it uses.
        var _ = new LongCsvParser(file, new ValueBlock(), sink.isCorrection(), clockChanges, intervalsByText);
        ValueBlock.parseFile(
                file,
                (rows, block) ->
                        new LongCsvParser(rows, block, sink.isCorrection(), clockChanges, intervalsByText).readRows(),
                sink);
        return file.getIgnoredColumns();
    }

    private void readRows() throws IOException {
        while (reader.nextRow()) {
            ReadingRows.Quality quality = energy.readQuality();
            boolean isMissing = quality == ReadingRows.Quality.MISSING
                    || (values.selectColumn().isEmpty() && values.export().isEmpty());
            // An export in local time can have empty rows for the hour that a spring clock change skips.
            if (quality == null
                    || ((isMissing || (values.selectColumn().isEmpty() && !hasNonzeroExport()))
                            && ((start.isEmpty() && end.isEmpty())
                                    || getInterval().starts().isEmpty()))) {
                sink.skipRow();
            } else {
                addRow(isMissing ? ValueStatus.MISSING : MeterColumns.toStatusQuality(quality));
            }
        }
    }

    private void addRow(int quality) throws IOException {
        Interval interval = getInterval();
        Column time = start.isPresent() ? start : end;
        ZoneId zone = reader.getMapping().timeZone();
        if (interval.starts().isEmpty()) {
            throw time.createError(Timestamps.describeClockChange("does not exist", zone));
        }
        String flow = hasImportColumn && energy.readFlow().equals("net") ? "delivered" : energy.readFlow();
        LongSupplier orderedStart =
                interval.isNearClockChange() ? deferStart(flow + series.getId(), interval, time) : null;
        // An empty import is 0 only if the row shows that energy flowed in the other direction.
        boolean isImportMissing = quality == ValueStatus.MISSING
                || (values.selectColumn().isEmpty() && (isCorrection || energy.hasDirection() || !hasNonzeroExport()));
        addValue(flow, values.selectColumn(), interval, orderedStart, isImportMissing ? ValueStatus.MISSING : quality);
        // With a direction column, another row can have the export.
        boolean isMarkedMissing = quality == ValueStatus.MISSING && energy.readQuality() == ReadingRows.Quality.MISSING;
        boolean skipsEmptyExport = energy.hasDirection() || (isCorrection && !isMarkedMissing);
        if (skipsEmptyExport ? !values.export().isEmpty() : values.export().isPresent()) {
            addValue(
                    "received",
                    values.export(),
                    interval,
                    orderedStart,
                    quality == ValueStatus.MISSING && !isMarkedMissing ? ValueStatus.ABSENT : quality);
        }
    }

    private boolean hasNonzeroExport() {
        return !values.export().isEmpty() && energy.readWattHours(values.export()) != 0;
    }

    /** Returns the start of the current row in epoch seconds, which is resolved at the first call. */
    private LongSupplier deferStart(String seriesId, Interval interval, Column time) {
        InvalidInputException ambiguity = interval.starts().size() > 1
                ? time.createError("does not continue the meter's previous row, and "
                        + Timestamps.describeClockChange(
                                "occurs twice", reader.getMapping().timeZone()))
                : null;
        return Suppliers.memoize(() -> clockChanges
                .resolveStart(seriesId, interval.starts(), interval.seconds())
                .orElseThrow(() -> requireNonNull(ambiguity))
                .getEpochSecond())::get;
    }

    private void addValue(
            String flow, Column value, Interval interval, @Nullable LongSupplier orderedStart, int quality)
            throws IOException {
        series.selectSeries(flow);
        long lineNumber = reader.getLineNumber();
        double wattHours = readWattHours(value, quality);
        if (orderedStart == null) {
            sink.addValue(
                    lineNumber, interval.starts().getFirst().getEpochSecond(), interval.seconds(), wattHours, quality);
        } else {
            sink.addStep(target ->
                    target.addValue(lineNumber, orderedStart.getAsLong(), interval.seconds(), wattHours, quality));
        }
    }

    /** An empty {@code value} is 0 unless {@code quality} is missing. */
    private double readWattHours(Column value, int quality) {
        if (quality == ValueStatus.MISSING) {
            return energy.readQuality() == ReadingRows.Quality.MISSING ? 0 : Double.NaN;
        }
        return value.isEmpty() ? 0 : energy.readWattHours(value) * energy.readMultiplier();
    }

    private Interval getInterval() {
        List<String> key = List.of(date.getRawText(), start.getRawText(), end.getRawText(), length.getRawText());
        Interval interval = intervalsByText.get(key);
        if (interval == null) {
            if (intervalsByText.size() >= MAX_CACHE_SIZE) {
                intervalsByText.clear();
            }
            int seconds = length.isPresent() ? ReadingRows.parseIntervalSeconds(length) : measureSeconds();
            List<Instant> starts = parseStarts(seconds);
            interval = new Interval(starts, seconds, !starts.isEmpty() && clockChanges.isNearChange(starts.getFirst()));
            intervalsByText.put(key, interval);
        }
        return interval;
    }

    private List<Instant> parseStarts(int seconds) {
        if (start.isPresent()) {
            return parseBound(start).occurrences();
        }
        // At a clock change, some systems write an end in the old time, and others in the new.
        Bound bound = parseBound(end);
        return Stream.concat(
                        bound.occurrences().stream().map(time -> time.minusSeconds(seconds)),
                        bound.isLocal()
                                ? listOccurrences(bound.clockTime().minusSeconds(seconds)).stream()
                                : Stream.empty())
                .distinct()
                .sorted()
                .toList();
    }

    private int measureSeconds() {
        Bound first = parseBound(start);
        Bound last = parseBound(end);
        long seconds = Stream.concat(
                        Stream.of(List.of(first.clockTime(), last.clockTime())),
                        Lists.cartesianProduct(first.occurrences(), last.occurrences()).stream())
                .mapToLong(pair ->
                        Duration.between(pair.getFirst(), pair.getLast()).toSeconds())
                .filter(difference -> difference > 0)
                .min()
                .orElseThrow(() -> end.createError("is not after the start"));
        // An inclusive end, as in 00:14 or 00:14:59, is the interval's last minute or second.
        return Ints.saturatedCast(seconds + ((seconds + 60) % 300 == 0 ? 60 : (seconds + 1) % 300 == 0 ? 1 : 0));
    }

    private Bound parseBound(Column column) {
        return column.parseText(time -> {
            boolean isTimeOfDay = date.isPresent() && time.indexOf(':') <= 2;
            String text = isTimeOfDay ? date.getText() + " " + time : time;
            boolean isMidnightEnd =
                    isTimeOfDay && column.equals(end) && MIDNIGHT.matcher(time).matches();
            if (isMidnightEnd && !start.isPresent()) {
                throw column.createValueQuestion(
                        "can be the start or the end of its date",
                        "\"24:00\"",
                        " for the end, or with \"00:00:00.0\" for the start");
            }
            Matcher endOfDay = END_OF_DAY.matcher(text);
            Duration shift = Duration.ofDays(endOfDay.find() || isMidnightEnd ? 1 : 0);
            String normalized = endOfDay.replaceFirst("00:00");
            DateFormat format = reader.getMapping().dateFormat();
            Instant utc = Timestamps.parseOccurrences(normalized, ZoneOffset.UTC, format)
                    .getFirst();
            boolean isLocal = !Timestamps.parseOccurrences(
                            normalized, reader.getMapping().timeZone() == null ? null : ZoneOffset.MAX, format)
                    .contains(utc);
            return new Bound(
                    isLocal ? listOccurrences(utc.plus(shift)) : List.of(utc.plus(shift)), utc.plus(shift), isLocal);
        });
    }

    private List<Instant> listOccurrences(Instant clockTime) {
        return Timestamps.listOccurrences(
                LocalDateTime.ofInstant(clockTime, ZoneOffset.UTC),
                requireNonNull(reader.getMapping().timeZone()));
    }
}
