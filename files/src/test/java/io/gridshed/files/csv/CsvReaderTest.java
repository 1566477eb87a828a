package io.gridshed.files.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
    private static final List<String> COLUMNS = List.of("device_id", "rated_kw");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "device_id,rated_kw\na,1.5\nb,2\n",
                "device_id,rated_kw\r\na,1.5\r\nb,2",
                "device_id,rated_kw\ra,1.5\rb,2\r",
                "\uFEFFdevice_id,rated_kw\na,1.5\nb,2\n",
                "Device ID;Rated (kW)\na;1,5\nb;2\n",
                "DEVICE_ID\tRATED_KW\na\t1.5\nb\t2.0\n",
                "rated_kw|note|deviceId\n1.5|x|a\n2||b\n",
                "Enrolled \"devices, July\n\n\"device_id\",\"rated_kw\"\n\"a\",\"1.5\"\n,\n\n b , 2 ,,\n",
                "\uFEFF\"Name (Last, First)\",device_id,\"Demand\r\n(kW, peak)\",rated_kw\nx,a,9,1.5\ny,b,9,2\n",
                "\"Enrolled devices\ndevice_id,rated_kw\na,1.5\nb,2\n",
                "\"x,device_id,rated_kw,y,z\";device_id;rated_kw\n;a;1,5\n;b;2\n",
                "device_id,rated_kw\na,15e-1\ndevice_id,rated_kw\nb,2\n"
            })
    void readsEverySpellingAlike(String text) throws IOException {
        assertThat(readRows(text)).containsExactly("a=1.5", "b=2.0");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "title\\n\\ndevice_id,rated_kw\\na,1\\n\\nb,x # f.csv, line 6: rated_kw='x' is not a number",
                "device_id,rated_kw\\n\"a\\nb\",1\\n,2 # f.csv, line 4: device_id is empty",
                "device_id,\"a\\nb\",rated_kw\\na,,x # f.csv, line 3: rated_kw='x' is not a number",
                "device_id,rated_kw\\na,1,5 # f.csv, line 2: the row has more values than the 2 columns",
                "device_id,rated_kw\\na,\"1,500\" # f.csv, line 2: rated_kw='1,500' is ambiguous",
                "device_id;rated_kw\\na;1,5\\nb;1.500 # f.csv, line 3: rated_kw='1.500' is ambiguous",
                "device_id,rated_kw\\na,NaN # rated_kw='NaN' is not a number",
                "device_id,rated_kw\\na,1e999 # rated_kw='1e999' is out of range",
                "device_id,rated_kw\\n\"a,1\\nb,2 # malformed CSV",
                "title\\ndevice_id,power\\na,1 # f.csv, line 2: the header lacks the required column rated_kw",
                "device_id,rated_kw,Rated kW\\na,1,2 # the header has the column rated_kw twice",
                "title\\nUnit,Power\\na,1 # The columns found are 'Unit', 'Power'. If",
                "`` # f.csv: no header with the columns device_id, rated_kw"
            })
    void namesTheLineAndCauseOfADefect(String text, String expectedMessage) {
        assertThatThrownBy(() -> readRows(text.replace("\\n", "\n")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "home_id\treason\nH-9\t\"needs oxygen\nH-10\tdialysis\nH-11\tbed 36\"\n",
                "home_id|reason|until\r\n101|\"|\r\n102|\"|\r\n",
                "note,home_id\n\"oxygen,A17\nbed 36\",BX204\n",
                "home_id;note;city\r1f-a0;\"oxygen;Salem\rc2-07;;Salem 2\"\r",
                "home_id\n\"h1\nh2\"\n",
                "home_id\treason\nabc\t\"needs oxygen\ndef\tdialysis\nghi\tbed 36\"\n"
            })
    void refusesAQuotedValueThatContainsRows(String text) {
        assertThatThrownBy(() -> readHomeIds(text))
                .hasMessageContainingAll("line 2", "double quote", "--expected-row-count");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "12 Elm St\nSpringfield, IL",
                "Ann Lee\n12 Elm St, Apt 4\nSpringfield, IL\n62704",
                "oxygen\n2026-01-05, renewed\n555-1234, daughter"
            })
    void readsAQuotedValueOfSeveralLinesWithTheExpectedRowCount(String value) throws IOException {
        for (String text : List.of(
                "home_id,note\n10042,\"" + value + "\"\n10043,\n", "note,home_id\n\"" + value + "\",10042\n,10043\n")) {
            assertThat(readHomeIds(text, "{}", 2L)).containsExactly("10042", "10043");
            assertThatThrownBy(() -> readHomeIds(text, "{}", 3L))
                    .hasMessageContaining("has 2 rows, but expected_row_count=3");
        }
    }

    @Test
    void readsAQuotedValueWhoseLinesCannotBeRows() throws IOException {
        assertThat(readHomeIds("note,home_id\n\"12 Elm St\nSpringfield, IL\",10042\n"))
                .containsExactly("10042");
    }

    @Test
    void refusesAnEndWithDotsWhoseOrderOfDayAndMonthIsAmbiguous() {
        ZoneId zone = ZoneId.of("UTC");

        assertThatThrownBy(() -> Timestamps.parseEnd("12.01.2028", zone, null)).hasMessageContaining("--date-format");
        assertThat(Timestamps.parseEnd("12.01.2028", zone, DateFormat.MONTH_FIRST))
                .isEqualTo("2028-12-02T00:00:00Z");
        assertThat(Timestamps.parseEnd("13.01.2028", zone, null)).isEqualTo("2028-01-14T00:00:00Z");
        assertThat(Timestamps.parseEnd("1.01.2028", zone, null)).isEqualTo("2028-01-02T00:00:00Z");
    }

    @Property(seed = "1", tries = 500)
    void readsTheSameValuesWhateverQuotedNamesTheHeaderHas(
            @ForAll @Size(max = 3)
                    List<@StringLength(max = 8) @Chars({'a', ' ', ',', ';', '\t', '|', '"', '\n', '\r'}) String> names,
            @ForAll @IntRange(max = 3) int separatorIndex)
            throws IOException {
        char separator = ",;\t|".charAt(separatorIndex);
        String extraNames = names.stream()
                .map(name -> '"' + name.replace("\"", "\"\"") + '"' + separator)
                .collect(Collectors.joining());
        String extraValues = ("9" + separator).repeat(names.size());

        assertThat(readRows(
                        extraNames + "device_id" + separator + extraNames + "rated_kw\n" + extraValues + "a" + separator
                                + extraValues + "1.5",
                        1L))
                .containsExactly("a=1.5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"home_id;;\nh1;;\n", ";Home ID\n0;h1", "|Home ID|\n|h1|"})
    void findsTheSeparatorOfOneColumnBesideEmptyOnes(String text) throws IOException {
        assertThat(readHomeIds(text)).containsExactly("h1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Home ID,Reason,Verified by\nH-0,oxygen,Home ID\nH-1,dialysis,Phone\n",
                "Home ID,Reason,Verified by\nH-0,oxygen,Phone\nH-1,dialysis,Device ID\n",
                "Home ID,Notes\n\nH-0,phone;Home ID\nH-1,\n",
                "Home ID\nReason;Home ID\noxygen;H-0\ndialysis;H-1\n",
                "Home ID,,\nHome ID,Reason,Expires\nH-0,,\nH-1,,\n"
            })
    void takesTheHeaderLineFromTheMappingIfTwoLinesNameTheRequiredColumn(String text) throws IOException {
        assertThatThrownBy(() -> readHomeIds(text)).hasMessageContaining("{header_line: 1}");
        int headerLine = text.lines().skip(1).findFirst().orElseThrow().contains("Reason") ? 2 : 1;
        assertThat(readHomeIds(text, "header_line: " + headerLine, null)).containsExactly("H-0", "H-1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Home ID,Verified by\nelm,Home ID\noak,Phone\n",
                "Sorted by,Home ID\nHome ID,Phone1\nH-0,555\n",
                "Sorted by,Home ID\nHome ID,ICD-10\nH-0,J96\n",
                "Sorted by,Home ID\nHome ID;Reason\nH-0;oxygen\n",
                "Sorted by:,Home ID\nHome ID,ICD10\nH-0,J96\n"
            })
    void refusesAFileWithTwoPossibleHeaders(String text) {
        assertThatThrownBy(() -> readHomeIds(text))
                .hasMessageStartingWith("f.csv, line 2: the row can be a header, like line 1");
    }

    @Test
    void neverTakesATitleThatNamesTheOnlyRequiredColumnForTheHeader() throws IOException {
        assertThatThrownBy(() -> readHomeIds("Sorted by:,Home ID,\n,,\n\nHome ID,Reason,Expires\nh1,oxygen,\n"))
                .hasMessageContaining("{header_line: 4}");
        assertThatThrownBy(() -> readHomeIds("Sorted by:,Home ID\nPrinted:,today\nHome ID,Reason\nh1,oxygen\n"))
                .hasMessageStartingWith("f.csv, line 3: the row can be a header, like line 1");
    }

    @Test
    void refusesAValueThatIsNotUtf8() {
        byte[] latin1 = "device_id,rated_kw\nZ\u00fcrich,1\n".getBytes(StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> readRows(latin1, null)).hasMessageContaining("line 2: device_id is not valid UTF-8");
    }

    @Test
    void refusesAnUnboundedLine() {
        assertThatThrownBy(() -> readRows("x".repeat(3 << 20))).hasMessageContaining("no header");
        for (String text : List.of("x", ",", "x,")) {
            assertThatThrownBy(() -> readRows("device_id,rated_kw\n" + text.repeat(3 << 20)))
                    .hasMessageContainingAll("line 2", "1048576");
        }
    }

    @Test
    void readsBackTextThatTheWriterGuardedAgainstFormulas() throws IOException {
        List<String> values = List.of("=SUM(A1)", "'=quoted", "'plain", "-dash", "a,\"b\"");
        var output = new ByteArrayOutputStream();
        try (var writer = new CsvWriter(output, COLUMNS)) {
            for (String value : values) {
                writer.addText(value).addNumber(-1L).endRow();
            }
        }

        assertThat(output.toString(UTF_8)).startsWith("device_id,rated_kw\n'=SUM(A1),-1\n");
        assertThat(readRows(output.toByteArray(), null)).isEqualTo(Lists.transform(values, value -> value + "=-1.0"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-07-01T22:00:00Z",
                "2026-07-01T22:00:00.000Z",
                "2026-07-01 17:00-05:00",
                "2026-07-01 17:00:00 -0500",
                "2026-07-01 22:00:00 UTC",
                "2026-07-01 22:00:00 utc",
                "2026-07-01t22:00:00z",
                "2026-07-01 17:00",
                "2026/7/1 5:00 PM",
                "1.7.2026 17:00",
                "01-Jul-2026 17:00:00"
            })
    void parsesUnambiguousTimes(String text) {
        assertThat(Timestamps.parseTimestamp(text, ZoneId.of("America/Chicago")))
                .isEqualTo("2026-07-01T22:00:00Z");
    }

    @ParameterizedTest
    @CsvSource({
        "01/02/2026 17:00, ambiguous order of day and month",
        "2026-11-01 01:30, occurs twice",
        "2026-03-08 02:30, does not exist",
        "31-Dec-27 12:00, has a year of two digits",
        "2026-02-30 12:00, is not a date and time"
    })
    void refusesAmbiguousTimes(String text, String expectedMessage) {
        assertThatThrownBy(() -> Timestamps.parseTimestamp(text, ZoneId.of("America/Chicago")))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.327", "7.", "007", "4.35", "999999999999999", "0.1234567890123", "0.12345678901234567"})
    void readsTheNearestDoubleOnceTheDecimalMarkIsKnown(String number) throws IOException {
        assertThat(readRows("device_id,rated_kw\na,1.5\nb," + number)).endsWith("b=" + Double.parseDouble(number));
    }

    private static List<String> readHomeIds(String text) throws IOException {
        return readHomeIds(text, "{}", null);
    }

    private static List<String> readHomeIds(String text, String mapping, @Nullable Long rowCount) throws IOException {
        List<String> homeIds = new ArrayList<>();
        var input = new ByteArrayInputStream(text.getBytes(UTF_8));
        try (CsvReader reader = CsvReader.openReader(
                input,
                "f.csv",
                List.of("home_id or device_id"),
                Mappers.YAML.readValue(mapping, ColumnMapping.class),
                rowCount)) {
            while (reader.nextRow()) {
                homeIds.add(reader.getColumn("home_id").getText());
            }
        }
        return homeIds;
    }

    private static List<String> readRows(String text) throws IOException {
        return readRows(text.getBytes(UTF_8), null);
    }

    private static List<String> readRows(String text, long rowCount) throws IOException {
        return readRows(text.getBytes(UTF_8), rowCount);
    }

    private static List<String> readRows(byte[] bytes, @Nullable Long rowCount) throws IOException {
        List<String> rows = new ArrayList<>();
        try (CsvReader reader = CsvReader.openReader(
                new ByteArrayInputStream(bytes), "f.csv", COLUMNS, ColumnMapping.EMPTY, rowCount)) {
            Column deviceId = reader.getColumn("device_id");
            Column ratedKw = reader.getColumn("rated_kw");
            while (reader.nextRow()) {
                rows.add(deviceId.getText() + "=" + ratedKw.getDouble());
            }
        }
        return rows;
    }
}
