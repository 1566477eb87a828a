package io.gridshed.files.readings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadingFormatTest {
    private static final String CHICAGO = "{time_zone: America/Chicago, date_format: MM/DD/YYYY}";
    private static final String NEM12_SERIES = "200,NMI1,E1E2,1,E2,N1,serial,kWh,30,\n";
    private static final String NEM12_DAY = "300,20260701," + "0.5,".repeat(48);
    private static final String CMEP_RECORD = "MEPMD01,19970819,,,,,,m,OK,E,";

    /** Describes each value as METER SERIES REVISION START SECONDS WH QUALITY. */
    private static final class TextSink implements MeterValueSink {
        final List<String> lines = new ArrayList<>();
        private String series = "";

        @Override
        public void selectSeries(MeterValueSink.MeterKey meter, int seriesCode, long revision) {
            series = meter.id() + " " + seriesCode + " " + revision;
        }

        @Override
        public void addValue(long lineNumber, long startSeconds, int seconds, double wattHours, int quality) {
            lines.add("%s %s %d %d %s"
                    .formatted(
                            series,
                            Instant.ofEpochSecond(startSeconds),
                            seconds,
                            Math.round(wattHours),
                            " MEA".charAt(quality)));
        }

        @Override
        public void skipRow() {
            lines.add("skipped");
        }

        @Override
        public void skipRecord(String description) {
            lines.add("skipped " + description);
        }

        @Override
        public void rejectValue(String problem) {
            lines.add(problem);
        }
    }

    @Test
    void readsTheColumnsOfSmartMeterTexasAcrossTheRepeatedHour() throws IOException {
        String file = """
                ESIID,USAGE_DATE,REVISION_DATE,USAGE_START_TIME,USAGE_END_TIME,USAGE_KWH,ESTIMATED_ACTUAL,CONSUMPTION_SURPLUSGENERATION
                1,11/01/2026,,00:00,01:00,0.1,A,Consumption
                1,11/01/2026,,01:00,01:00,0.2,E,Consumption
                1,11/01/2026,,01:00,02:00,0.3,A,Consumption
                1,11/01/2026,11/02/2026 00:00:00, 23:45, 00:00,0.4,A,Surplus Generation
                """;

        assertThat(readFile(ReadingFormat.CSV, file, CHICAGO))
                .containsExactly(
                        "1 0 0 2026-11-01T05:00:00Z 3600 100 A",
                        "1 0 0 2026-11-01T06:00:00Z 3600 200 E",
                        "1 0 0 2026-11-01T07:00:00Z 3600 300 A",
                        "1 1 1793599200 2026-11-02T05:45:00Z 900 400 A");
    }

    @Test
    void readsInclusiveEndsAndAnExportColumn() throws IOException {
        String file =
                "Name,A Customer\n\nTYPE,DATE,START TIME,END TIME,IMPORT (kWh),EXPORT (kWh)\nElectric,2026-07-01,12:00,12:14,0.1,0.7\n";

        assertThat(readFile(ReadingFormat.CSV, file, "{time_zone: Z, constants: {meter_id: m}}"))
                .containsExactly("m 0 0 2026-07-01T12:00:00Z 900 100 A", "m 1 0 2026-07-01T12:00:00Z 900 700 A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"01:00", "02:00"})
    void readsAnEndAtTheClockChangeInTheOldOrTheNewTime(String end) throws IOException {
        String file = Stream.of("00:00:00.0", "01:00", end, "02:00", "24:00")
                .map("m,2026-11-01,%s,3600,1\n"::formatted)
                .collect(Collectors.joining("", "meter_id,date,interval_end,interval_seconds,wh\n", ""));

        assertThat(listHours(readFile(ReadingFormat.CSV, file, CHICAGO)))
                .containsExactly("01T04", "01T05", "01T06", "01T07", "02T05");
    }

    @Test
    void readsWideColumnsByTheClockAndReportsOneValueForTwoHours() throws IOException {
        String header = IntStream.rangeClosed(1, 24)
                .mapToObj(hour -> "," + hour % 24 + ":00 kWh")
                .collect(Collectors.joining("", "meter,date", "\n"));

        assertThat(listHours(readFile(ReadingFormat.WIDE, header + "m,03/08/2026,1,1," + ",1".repeat(21), CHICAGO)))
                .hasSize(23)
                .startsWith("08T06", "08T07", "08T08")
                .endsWith("09T04");
        assertThat(readFile(ReadingFormat.WIDE, header + "m,11/01/2026" + ",1".repeat(24), CHICAGO)
                        .subList(1, 3))
                .containsExactly(
                        "file, line 2: 2:00 kWh='1' is one value for two intervals, because a clock change repeats that hour",
                        "m 2 0 2026-11-01T08:00:00Z 3600 1000 A");
        assertThatThrownBy(() -> readFile(ReadingFormat.WIDE, header + "m,03/08/2026" + ",1".repeat(24), CHICAGO))
                .hasMessageContainingAll("line 2", "standard time");
    }

    @Test
    void readsTheQualityRangesAndRegistersOfNem12() throws IOException {
        String file = "\uFEFF" + NEM12_SERIES + NEM12_DAY
                + "V,,,20260702100000,\n400,1,1,S14,,\n400,2,2,N,,\n400,3,48,A,,\n200,NMI1,,,Q1,,,kVArh,30,\n"
                + NEM12_DAY + "A\n900\n";

        assertThat(readFile(ReadingFormat.NEM12, file, "{}"))
                .hasSize(49)
                .startsWith(
                        "NMI1 3 1782950400 2026-06-30T14:00:00Z 1800 500 E",
                        "NMI1 3 1782950400 2026-06-30T14:30:00Z 1800 500 M",
                        "NMI1 3 1782950400 2026-06-30T15:00:00Z 1800 500 A")
                .endsWith("skipped");
    }

    @Test
    void readsTheMultiplierAndImpliedTimesOfCmep() throws IOException {
        String file = CMEP_RECORD + "GKWH,2,00000100,3,202607010100,R0,1.5,,E,1,,N,0,H1A2B\n" + CMEP_RECORD
                + "KWHREG,1,00000000,1,202607010100,,9000\n";

        assertThat(readFile(ReadingFormat.CMEP, file, "{}"))
                .containsExactly(
                        "m 1 0 2026-07-01T00:00:00Z 3600 3000 A",
                        "m 1 0 2026-07-01T01:00:00Z 3600 2000 E",
                        "m 1 0 2026-07-01T02:00:00Z 3600 0 M",
                        "skipped");
    }

    @Test
    void readsAGreenButtonBlockThatPrecedesItsReadingType() throws IOException {
        String file = """
                <feed xmlns:e='http://naesb.org/espi'>
                <entry><content><e:IntervalBlock><e:interval><e:start>1782864000</e:start></e:interval>
                <e:IntervalReading><e:ReadingQuality><e:quality>8</e:quality></e:ReadingQuality><e:value>2</e:value></e:IntervalReading>
                <e:IntervalReading><e:cost>9</e:cost><e:value>3</e:value></e:IntervalReading></e:IntervalBlock></content></entry>
                <entry><link rel='self' href='UsagePoint/m/'/><content><e:UsagePoint/></content></entry>
                <entry><content><e:ReadingType><e:intervalLength>900</e:intervalLength><e:uom>72</e:uom>
                <e:powerOfTenMultiplier>3</e:powerOfTenMultiplier></e:ReadingType></content></entry></feed>
                """;

        assertThat(readFile(ReadingFormat.ESPI, file, "{}"))
                .containsExactly("m 0 0 2026-07-01T00:00:00Z 900 2000 E", "m 0 0 2026-07-01T00:15:00Z 900 3000 A");
    }

    @Test
    void readsAnEmptyExportAsZero() throws IOException {
        String file = "meter_id,interval_start,interval_seconds,import_kwh,export_kwh\nm,2026-07-01T12:00Z,900,0.5,\n";

        assertThat(readFile(ReadingFormat.CSV, file, "{}"))
                .containsExactly("m 0 0 2026-07-01T12:00:00Z 900 500 A", "m 1 0 2026-07-01T12:00:00Z 900 0 A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%2$s,%1$s", "%1$s,%2$s", "block", "row and interval"})
    void appliesAWideStatusToItsOwnInterval(String layout) throws IOException {
        List<String> names =
                IntStream.rangeClosed(1, 24).mapToObj("HE%d"::formatted).toList();
        List<String> codes = IntStream.range(0, 24)
                .mapToObj(hour -> hour == 1 ? "E" : hour == 23 ? "Missing" : "A")
                .toList();
        String file = formatWideRow(layout, "meter,date,unit", "Quality", names, Collections.nCopies(24, "Status"))
                + formatWideRow(layout, "m,2026-07-01,Wh", "A", Collections.nCopies(24, "5"), codes);

        assertThat(readFile(ReadingFormat.WIDE, file, "{time_zone: Z}").stream()
                        .map(value -> value.substring(value.length() - 1))
                        .collect(Collectors.joining()))
                .isEqualTo("AE" + "A".repeat(21) + "M");
    }

    @Test
    void refusesAWideHeaderWithAStatusForSomeIntervals() {
        String header = IntStream.rangeClosed(1, 24)
                .mapToObj(hour -> ",HE" + hour + (hour < 3 ? ",Status" : ""))
                .collect(Collectors.joining("", "\nmeter,date,unit", "\n"));

        assertRefused(ReadingFormat.WIDE, header, "2 quality columns for 24 intervals");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PROFILE", "Summary", "TEMPLATE", "REJECT"})
    void skipsCmepRecordsThatAreNotMetered(String purpose) throws IOException {
        String record = CMEP_RECORD + "KWH,1,00000100,1,202607010100,,1\n";

        assertThat(readFile(ReadingFormat.CMEP, record.replace("OK", purpose) + record.replace("OK", "History"), "{}"))
                .containsExactly(
                        "skipped file, line 1: field 9, '" + purpose + "', is a purpose whose values are not metered",
                        "m 0 0 2026-07-01T00:00:00Z 3600 1000 A");
    }

    @ParameterizedTest
    @CsvSource({"Adelaide, 14:00", "Broken_Hill, 14:00", "Sydney, 14:00", "Perth, 16:00"})
    void readsNem12InMarketTime(String city, String dayStart) throws IOException {
        assertThat(readFile(
                                ReadingFormat.NEM12,
                                NEM12_SERIES + NEM12_DAY + "A\n900\n",
                                "{time_zone: Australia/" + city + "}")
                        .getFirst())
                .contains("2026-06-30T" + dayStart);
    }

    @Test
    void namesTheLineAndCauseOfADefect() {
        assertRefused(ReadingFormat.NEM12, NEM12_SERIES + NEM12_DAY + "A\n", "truncated");
        assertRefused(ReadingFormat.NEM12, NEM12_SERIES + NEM12_DAY + "0.5,A\n900\n", "announces 48 values");
        assertRefused(
                ReadingFormat.CMEP, "\n" + CMEP_RECORD + "KWH,1,00000015,2,202607010100,,1", "number of intervals");
        assertRefused(ReadingFormat.CMEP, "\n" + CMEP_RECORD + "RKWH,1,00000015,1,202607010100,,1", "RKWH");
        assertRefused(ReadingFormat.ESPI, "<feed>\n<entry>", "invalid XML");
        assertRefused(
                ReadingFormat.ESPI, "<!DOCTYPE feed [<!ENTITY name 'text'>]>\n<feed>&name;</feed>", "invalid XML");
        assertRefused(
                ReadingFormat.CSV,
                "meter,date,end time,interval_seconds,wh\nm,2026-07-01,00:00,900,1\n",
                "the start or the end of its date");
    }

    @Test
    void readsANem12RecordThatIsBrokenOverLines() throws IOException {
        String brokenDay = "300,20260701," + "0.5,".repeat(24) + "\n" + "0.5,".repeat(24);

        assertThat(readFile(ReadingFormat.NEM12, NEM12_SERIES + brokenDay + "A\n900\n", "{}"))
                .isEqualTo(readFile(ReadingFormat.NEM12, NEM12_SERIES + NEM12_DAY + "A\n900\n", "{}"));
    }

    @Test
    void readsANem12RecordWithALineBreakAtAnyCommaAndRefusesAnyOther() throws IOException {
        String day = NEM12_DAY + "A,,,20260702030000,";
        List<String> expected = readFile(ReadingFormat.NEM12, NEM12_SERIES + day + "\n900\n", "{}");

        for (int index = "300,".length(); index < day.length(); index++) {
            String file = NEM12_SERIES + new StringBuilder(day).insert(index, '\n') + "\n900\n";
            if (day.charAt(index - 1) == ',' || day.charAt(index) == ',') {
                assertThat(readFile(ReadingFormat.NEM12, file, "{}")).as(file).isEqualTo(expected);
            } else {
                assertThatThrownBy(() -> readFile(ReadingFormat.NEM12, file, "{}"))
                        .as(file)
                        .isInstanceOf(InvalidInputException.class);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "A line that starts with a record type is a record, or it could complete a truncated day",
            withExceptions = InvalidInputException.class)
    void readsANem12LineThatStartsWithAValueEqualToARecordType() throws IOException {
        for (String value : List.of("100", "200", "300", "400", "500", "900")) {
            checkNem12BreaksBeforeValue(value);
        }
    }

    private void checkNem12BreaksBeforeValue(String value) throws IOException {
        for (int index = 0; index < 48; index++) {
            String prefix = NEM12_SERIES + "300,20260701," + "1,".repeat(index);
            String suffix = "1,".repeat(47 - index) + "A,,,20260702030000,\n900\n";
            List<String> expected = readFile(ReadingFormat.NEM12, prefix + value + "," + suffix, "{}");

            for (String text : List.of("\n" + value + ",", "\n" + value + ",\n", "\n" + value + "\n,")) {
                assertThat(readFile(ReadingFormat.NEM12, prefix + text + suffix, "{}"))
                        .as(prefix + text + suffix)
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "100,NEM12,202607020000,,",
                "200,1234567890,E1,1,E1,N1,S1,WH,30,",
                "300,20260702,1,A",
                "400,1,48,A,,",
                "400,1,96,A,,",
                "400,1.0,48.0,A,,",
                "500,A,,20260702,20260702030000",
                "500,A,S01,20260702030000,12",
                "900"
            })
    void refusesANem12RecordThatLacksAnyNumberOfValues(String nextRecord) {
        for (int count = 0; count < 48; count++) {
            assertRefused(
                    ReadingFormat.NEM12,
                    NEM12_SERIES + "300,20260701," + "1,".repeat(count) + "\n" + nextRecord + "\n900\n",
                    "is not a quality flag");
        }
    }

    @Test
    void readsRecord900AfterAShortRecordOfAnIgnoredNem12Channel() throws IOException {
        String suffix = "A,,,20260702030000,\n";
        String prefix = NEM12_SERIES + NEM12_DAY + suffix + "200,NMI1,E2Q1,1,Q1,N1,serial,kVArh,30,\n";

        assertThat(readFile(ReadingFormat.NEM12, prefix + "300,20260701," + "1,".repeat(24) + suffix + "900\n", "{}"))
                .isEqualTo(readFile(ReadingFormat.NEM12, prefix + NEM12_DAY + suffix + "900\n", "{}"));
    }

    @Test
    void keepsTheFieldsOfANem12LineOfOnlyCommas() throws IOException {
        String suffix = "A,,,20260702030000,";
        List<String> expected = readFile(ReadingFormat.NEM12, NEM12_SERIES + NEM12_DAY + suffix + "\n900\n", "{}");

        for (int breakMask = 0; breakMask < 1 << 6; breakMask++) {
            var text = new StringBuilder(suffix);
            int[] breakIndexes = {suffix.length(), suffix.length() - 1, 4, 3, 2, 1};
            for (int bit = 0; bit < breakIndexes.length; bit++) {
                text.insert(breakIndexes[bit], (breakMask >> bit & 1) == 0 ? "" : "\n");
            }
            String file = NEM12_SERIES + NEM12_DAY + text + "\n,,,,\n\n900\n";
            assertThat(readFile(ReadingFormat.NEM12, file, "{}")).as(file).isEqualTo(expected);
        }
    }

    @Test
    void completesNoTruncatedNem12RecordWithTheNextOne() {
        assertRefused(
                ReadingFormat.NEM12,
                NEM12_SERIES + "300,20260701," + "0.5,".repeat(45) + "\n400,1,48,A\n900\n",
                "is not a quality flag");
    }

    private static String formatWideRow(
            String layout, String prefix, String rowQuality, List<String> values, List<String> qualities) {
        if (layout.equals("block")) {
            return String.join(",", prefix, String.join(",", values), String.join(",", qualities)) + "\n";
        }
        boolean hasRowQuality = !layout.contains("%");
        return Streams.zip(values.stream(), qualities.stream(), (hasRowQuality ? "%s,%s" : layout)::formatted)
                .collect(Collectors.joining(",", (hasRowQuality ? rowQuality + "," : "") + prefix + ",", "\n"));
    }

    private static void assertRefused(ReadingFormat format, String file, String cause) {
        assertThatThrownBy(() -> readFile(format, file, "{}"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("file, line 2", cause);
    }

    private static List<String> listHours(List<String> values) {
        return Lists.transform(values, value -> value.substring(14, 19));
    }

    private static List<String> readFile(ReadingFormat format, String file, String mapping) throws IOException {
        var sink = new TextSink();
        format.readValues(
                new ReadingFormat.Source(
                        new ByteArrayInputStream(file.getBytes(UTF_8)),
                        "file",
                        Mappers.YAML.readValue(mapping, ColumnMapping.class),
                        null),
                sink);
        return sink.lines;
    }
}
