package io.gridshed.center.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.config.CellMap;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.forecast.TimeSeries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WeatherFileParserTest {
    @Test
    void convertsFahrenheitKeepsARepeatedLocalHourAndSkipsExpiredRows() throws IOException {
        WeatherFileParser.Result result = parseText("""
                Region;Valid Time;Temp F
                NORTH;2026-11-01 01:00;50
                north;2026-11-01 01:00;41
                north;2025-11-01 01:00;32
                """);

        TimeSeries series = result.weather().getTemperaturesByRegionOrThrow("north");
        assertThat(series.getValuesList()).containsExactly(10f, 5f);
        assertThat(series.getTimeMillisList())
                .map(Instant::ofEpochMilli)
                .containsExactly(Instant.parse("2026-11-01T06:00:00Z"), Instant.parse("2026-11-01T07:00:00Z"));
        assertThat(result.expiredCount()).isOne();
    }

    @Test
    void skipsAndListsEmptyTemperaturesAlsoInARepeatedHour() throws IOException {
        WeatherFileParser.Result result = parseText("""
                region,time,temperature_c
                north,2026-11-01 01:00,
                north,2026-11-01 01:00,5
                north,2026-11-01 02:00,
                """);

        assertThat(result.weather().getTemperaturesByRegionOrThrow("north").getTimeMillisList())
                .containsExactly(Instant.parse("2026-11-01T07:00:00Z").toEpochMilli());
        assertThat(result.emptyCount()).isEqualTo(2);
        assertThat(result.emptyLines()).containsExactly(2L, 4L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            east,2026-11-02 13:00,20  | is not one of [north]
            north,2026-11-02 13:00,95 | temperature_f
            north,2026-11-02 12:00,21 | has another temperature
            north,2027-02-11 13:00,20 | days ahead
            north,2026-11-02 13:00,hot | temperature_c
            """)
    void namesTheLineOfADefect(String row, String expectedText) {
        assertThatThrownBy(() -> parseText("region,time,temperature_c\nnorth,2026-11-02 12:00,20\n" + row + "\n"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("weather.csv, line 3", expectedText);
    }

    private static WeatherFileParser.Result parseText(String text) throws IOException {
        try (CsvReader reader = CsvReader.openReader(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                "weather.csv",
                WeatherFileParser.REQUIRED_COLUMNS,
                ColumnMapping.EMPTY.withTimeFormat(ZoneId.of("America/Chicago"), null),
                null)) {
            return new WeatherFileParser(reader, CellMap.ofSingleCells(List.of("north")))
                    .parseRows(Instant.parse("2026-11-02T00:00:00Z"));
        }
    }
}
