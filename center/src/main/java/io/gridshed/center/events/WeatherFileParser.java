package io.gridshed.center.events;

import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.client.config.CellMap;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.proto.forecast.WeatherImport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads a file of observed and forecast outdoor temperatures. Not thread-safe. */
final class WeatherFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("region", "time", "temperature_c or temperature_f");

    /** It keeps the log entry near 1 MB. */
    private static final int MAX_ROW_COUNT = 100_000;

    private static final Duration MAX_LEAD = Duration.ofDays(31);
    private static final double MIN_CELSIUS = -70;
    private static final double MAX_CELSIUS = 57;

    private static final int MAX_LISTED_LINE_COUNT = 20;

    /** See {@link io.gridshed.client.operator.WeatherImportReport}. */
    record Result(WeatherImport weather, int rowCount, int expiredCount, int emptyCount, List<Long> emptyLines) {}

    private final CsvReader reader;
    private final CellMap cellMap;
    private final List<String> regions;
    private final Column region;
    private final Column time;
    private final Column celsius;
    private final Column fahrenheit;
    private final Map<String, Map<Long, Float>> temperaturesByRegion = new TreeMap<>();
    /** The first occurrences of repeated local times that had an empty row, with their regions. */
    private final Set<Map.Entry<String, Instant>> emptyOccurrences = new HashSet<>();

    private final List<Long> emptyLines = new ArrayList<>();
    private int emptyCount;
    private int rowCount;

    /** Each cell of a row's region gets a copy. */
    private int copyCount;

    private int expiredCount;

    WeatherFileParser(CsvReader reader, CellMap cellMap) {
        this.reader = reader;
        this.cellMap = cellMap;
        regions = cellMap.listRegions();
        region = reader.getColumn("region");
        time = reader.getColumn("time");
        celsius = reader.getColumn("temperature_c");
        fahrenheit = reader.getColumn("temperature_f");
    }

    Result parseRows(Instant now) throws IOException {
        while (reader.nextRow()) {
            parseRow(now);
        }
        if (rowCount == 0) {
            throw reader.createError("The file has no temperature of the last %d days or later"
                    .formatted(TimeSeriesStore.RETENTION.toDays()));
        }
        var weather = WeatherImport.newBuilder();
        temperaturesByRegion.forEach((name, points) -> {
            TimeSeries series = TimeSeries.newBuilder()
                    .setName(TimeSeriesStore.TEMPERATURE)
                    .addAllTimeMillis(points.keySet())
                    .addAllValues(points.values())
                    .build();
            cellMap.listCells(name).forEach(cell -> weather.putTemperaturesByRegion(cell, series));
        });
        return new Result(weather.build(), rowCount, expiredCount, emptyCount, emptyLines);
    }

    private void parseRow(Instant now) {
        String name = region.getText().toLowerCase(Locale.ROOT);
        if (!regions.contains(name)) {
            throw region.createError("is not one of " + regions);
        }
        List<Instant> occurrences = time.getOccurrences();
        if ((celsius.isPresent() ? celsius : fahrenheit).isEmpty()) {
            if (++emptyCount <= MAX_LISTED_LINE_COUNT) {
                emptyLines.add(reader.getLineNumber());
            }
            if (occurrences.size() > 1) {
                emptyOccurrences.add(Map.entry(name, occurrences.getFirst()));
            }
            return;
        }
        Map<Long, Float> points = temperaturesByRegion.computeIfAbsent(name, _ -> new TreeMap<>());
        if (occurrences.isEmpty()) {
            throw time.createError("is skipped by a clock change");
        }
        // The second row for a local time that a clock change repeats is its second occurrence.
        Instant instant = points.containsKey(occurrences.getFirst().toEpochMilli())
                        || emptyOccurrences.contains(Map.entry(name, occurrences.getFirst()))
                ? occurrences.getLast()
                : occurrences.getFirst();
        if (instant.isAfter(now.plus(MAX_LEAD))) {
            throw time.createError("is over %d days ahead".formatted(MAX_LEAD.toDays()));
        }
        float value = parseCelsius();
        if (instant.isBefore(now.minus(TimeSeriesStore.RETENTION))) {
            expiredCount++;
            return;
        }
        Float earlier = points.put(instant.toEpochMilli(), value);
        if (earlier != null && earlier != value) {
            throw time.createError("has another temperature for region=%s on an earlier line".formatted(name));
        }
        rowCount += earlier == null ? 1 : 0;
        copyCount += earlier == null ? cellMap.listCells(name).size() : 0;
        if (copyCount > MAX_ROW_COUNT || points.size() > TimeSeriesStore.MAX_POINT_COUNT) {
            throw reader.createError(
                    "A file may have %d temperatures, and %d per region. Each counts once per cell of its region. One per hour is enough"
                            .formatted(MAX_ROW_COUNT, TimeSeriesStore.MAX_POINT_COUNT));
        }
    }

    private float parseCelsius() {
        Column column = celsius.isPresent() ? celsius : fahrenheit;
        double value = column.getQuantity(
                column.findUnit().orElse(celsius.isPresent() ? Unit.CELSIUS : Unit.FAHRENHEIT), Unit.CELSIUS);
        if (value < MIN_CELSIUS || value > MAX_CELSIUS) {
            throw column.createError("is outside %d to %d °C; the column for Fahrenheit is temperature_f"
                    .formatted((int) MIN_CELSIUS, (int) MAX_CELSIUS));
        }
        return (float) value;
    }
}
