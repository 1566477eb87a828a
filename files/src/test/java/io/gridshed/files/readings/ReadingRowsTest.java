package io.gridshed.files.readings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.DateFormat;
import io.gridshed.files.format.Mappers;
import io.gridshed.files.readings.ReadingRows.Row;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingRowsTest {
    private static final String HEADER = "device_id,interval_start,interval_seconds,energy_wh\n";
    private static final ZoneId CHICAGO = ZoneId.of("America/Chicago");

    @ParameterizedTest
    @CsvSource({"300,false", "1800,false", "1800,true", "3600,false", "3600,true"})
    void resolvesTheRepeatedHourFromTheOrderOfRows(int intervalSeconds, boolean isNewestFirst) throws IOException {
        List<Instant> ascending = IntStream.range(0, 8 * 3600 / intervalSeconds)
                .mapToObj(index -> Instant.parse("2026-11-01T03:00:00Z").plusSeconds((long) index * intervalSeconds))
                .toList();
        List<Instant> starts = isNewestFirst ? ascending.reversed() : ascending;
        var file = new StringBuilder(HEADER);
        List<Long> expected = new ArrayList<>();
        for (Instant start : starts) {
            boolean isMissing = start.equals(Instant.parse("2026-11-01T06:00:00Z"));
            for (String deviceId : List.of("a", "b")) {
                file.append("%s,%s,%d,%s\n"
                        .formatted(
                                deviceId,
                                start.atZone(CHICAGO).toLocalDateTime(),
                                intervalSeconds,
                                isMissing ? "" : "1"));
                if (!isMissing) {
                    expected.add(start.toEpochMilli());
                }
            }
        }

        assertThat(readRows(file.toString(), null, Row::startMillis)).isEqualTo(expected);
    }

    @Test
    void skipsOnlyAnEmptyRowInTheHourThatAClockChangeSkips() throws IOException {
        String file = HEADER + "a,2026-03-08 01:00,3600,1\na,2026-03-08 02:00,3600,%s\na,2026-03-08 03:00,3600,3\n";

        assertThat(readRows(file.formatted(""), null, Row::getWattHours)).containsExactly(1, 3);
        assertThatThrownBy(() -> readRows(file.formatted("2"), null, Row::startMillis))
                .hasMessageContainingAll("line 3", "does not exist");
    }

    @Test
    void refusesARepeatedLocalTimeAfterAGap() {
        String file = HEADER + "a,2026-11-01 00:30,900,1\na,2026-11-01 01:15,900,1\n";

        assertThatThrownBy(() -> readRows(file, null, Row::startMillis))
                .hasMessageContainingAll("line 3", "occurs twice in time zone America/Chicago");
    }

    @Test
    void readsDatesThatEndWithTheYearOnlyInAStatedFormat() throws IOException {
        String file = HEADER + "a,1/6/2027 17:00,60,1\na,01-06-27 5:00 PM,60,1\n";

        assertThat(readRows(file, DateFormat.parseFormat("mm/dd/yyyy"), Row::startMillis))
                .containsOnly(Instant.parse("2027-01-06T23:00:00Z").toEpochMilli());
        assertThat(readRows(file, DateFormat.DAY_FIRST, Row::startMillis))
                .containsOnly(Instant.parse("2027-06-01T22:00:00Z").toEpochMilli());
        assertThatThrownBy(() -> readRows(file, null, Row::startMillis))
                .hasMessageContainingAll("line 2", "--date-format MM/DD/YYYY");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            , | energy_wh    | 45.5    | 46
            , | energy_wh    | 44.5    | 44
            , | energy_wh    | 123.456 | 123
            ; | energy_wh    | -45,7   | -46
            , | Energy (kWh) | 0.045   | 45
            , | energy_kwh   | 2.0035  | 2004
            ; | energy_kwh   | 1,234   | 1234
            """)
    void roundsEnergyHalfToEven(String separator, String column, String value, int expected) throws IOException {
        String file = (HEADER.replace("energy_wh", column) + "a,2027-01-06 17:00,60,").replace(",", separator) + value;

        assertThat(readRows(file, null, Row::getWattHours)).containsExactly(expected);
    }

    @Test
    void readsEachRowFromTheEnergyColumnThatItFills() throws IOException {
        String file = HEADER.replace("energy_wh", "energy_wh,energy_kwh") + """
                a,2027-01-06 17:00,60,45,
                b,2027-01-06 17:00,60,,0.046
                c,2027-01-06 17:00,60,47,0.05
                d,2027-01-06 17:00,60,,
                """;

        assertThat(readRows(file, null, Row::getWattHours)).containsExactly(45, 46, 47);
    }

    @Test
    void refusesAThousandsGroupAndAFileWithoutEnergy() {
        assertThatThrownBy(() ->
                        readRows(HEADER.replace(',', ';') + "a;2027-01-06 17:00;60;1.234", null, Row::getWattHours))
                .hasMessageContainingAll("line 2", "energy_wh='1.234' is ambiguous");
        assertThatThrownBy(() -> readRows(HEADER.replace("energy_wh", "usage"), null, Row::getWattHours))
                .hasMessageContainingAll("line 1", "energy_wh or energy_kwh");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            kWh,Quality                 | a@1,1,A; a@2,0,Missing; a@3,2,e; a@4,3,            | a=1000A a=0M a=2000E a=3000A
            kWh,Quality,Read Type       | a@1,1,Valid,Estimated; a@2,1,Bad,Actual            | a=1000E a=0M
            Energy,UOM                  | a@1,1,kWh; a@1,5,kVARh; a@2,7,Wh; a@3,0.002,MWh    | a=1000A a=7A a=2000A
            kWh,Meter Multiplier        | a@1,0.01,40                                        | a=400A
            kWh,Channel                 | a@1,1,Delivered; a@1,0.3,Received; a@2,2,Received  | a=700A a=-2000A
            kWh,Channel                 | a@1,1,Del; a@2,1,Del; a@1,-3,Rec; a@2,0,Rec        | a=-2000A a=1000A
            kWh,Flow                    | a@1,1,Del; a@1,2,Rec; b@1,1,Del; a@2,3,Rec         | a=-1000A b=1000A a=-3000A
            kWh,Channel,Quality         | a@1,1,Del,A; a@1,0,Rec,Missing                     | a=1000M
            kWh,Channel,Quality         | a@1,1,Del,E; a@1,0.5,Rec,A                         | a=500E
            kWh,Export (kWh),Cost       | a@1,1,0.25,9; a@2,1,,9                             | a=750A a=0M
            """)
    void honorsQualityUnitDirectionAndMultiplier(String columns, String rows, String expected) throws IOException {
        assertThat(describeRows(columns, rows, "{}")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            kWh,Quality              | a@1,1,M                          | {values: {"quality": {"M": VALUE}}}
            kWh,Channel              | a@1,1,2                          | Channel='2' is not a known value of direction
            kWh,UOM                  | a@1,1,kW                         | UOM='kW' is not a known value of unit
            kWh,UOM                  | a@1,1,Wh                         | contradicts the unit of the column kWh
            Energy                   | a@1,1                            | has no unit
            kWh,Estimated            | a@1,1,Y                          | {columns: {"Estimated": quality}}
            kWh,powerOfTenMultiplier | a@1,1,3                          | may be meant for multiplier
            kWh,kWh Received         | a@1,1,3                          | may be meant for export_kwh
            kWh,Multiplier           | a@1,1,0                          | must be above 0
            kWh,Flow                 | a@1,1,Del; b@1,1,Del; a@1,1,Rec  | line 4: other rows separate
            kWh,Flow                 | a@1,1,Del; a@1,2,Del; a@1,1,Rec  | line 4: the interval of line 2 needs one
            """)
    void refusesWhatTheTableDoesNotDecide(String columns, String rows, String expectedMessage) {
        assertThatThrownBy(() -> describeRows(columns, rows, "{}")).hasMessageContaining(expectedMessage);
    }

    @Test
    void readsTheColumnsValuesAndUnitsOfAMapping() throws IOException {
        String mapping = """
                columns: {Usage: energy, Est: quality, Register: direction, Status: ignore}
                values: {Est: {Y: estimated, N: actual}, Register: {1: delivered, 4: received, 7: skip}, Usage: {NULL: ""}}
                units: {Usage: kwh}
                constants: {multiplier: 2}
                """;
        assertThat(describeRows(
                        "Usage,Est,Register,Status", "a@1,3,y,1,x; a@1,1,N,4,x; a@1,9,N,7,x; a@2,null,N,1,x", mapping))
                .isEqualTo("a=4000E a=0M");
    }

    private static <T> List<T> readRows(String file, @Nullable DateFormat dateFormat, Function<Row, T> getValue)
            throws IOException {
        return readRows(file, ColumnMapping.EMPTY.withTimeFormat(CHICAGO, dateFormat)).stream()
                .filter(row -> row.quality() != ReadingRows.Quality.MISSING)
                .map(getValue)
                .toList();
    }

    private static List<Row> readRows(String file, ColumnMapping mapping) throws IOException {
        try (var reader = CsvReader.openReader(
                new ByteArrayInputStream(file.getBytes(UTF_8)),
                "file.csv",
                ReadingRows.REQUIRED_COLUMNS,
                mapping,
                null)) {
            var rows = new ReadingRows(reader);
            List<Row> values = new ArrayList<>();
            for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
                values.add(row);
            }
            return values;
        }
    }

    /** In {@code rows}, a semicolon ends a row, and "a@1" stands for the device a and the hour from 01:00. */
    private static String describeRows(String columns, String rows, String mapping) throws IOException {
        String file = "device_id,interval_start,interval_seconds," + columns + "\n"
                + rows.replaceAll("@(\\d)", ",2027-01-06T0$1:00Z,3600").replace(';', '\n') + "\n";
        return readRows(file, Mappers.YAML.readValue(mapping, ColumnMapping.class)).stream()
                .map(row -> row.deviceId() + "=" + row.getWattHours()
                        + row.quality().name().charAt(0))
                .collect(Collectors.joining(" "));
    }
}
