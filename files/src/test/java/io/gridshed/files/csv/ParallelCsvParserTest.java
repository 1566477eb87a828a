package io.gridshed.files.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.format.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParallelCsvParserTest {
    private static final String ERROR_PREFIX = "rows.csv, line ";
    private static final List<String> NAMES = List.of(
            "a",
            "",
            " b ",
            "5\" pipe",
            "\"c,;\td\"",
            " \"e\nf\" ",
            "\"g\r\n\r\nh\"",
            "\"i\"\"\nj\"",
            "\"\"",
            "\"\"\"\n\"");
    private static final List<String> LINE_BREAKS = List.of("\n", "\r\n", "\r", "\n\n", "\r\n \r\n");

    @Test
    void givesEveryRowTheValuesLineAndErrorThatOneReaderDoes() throws IOException {
        var random = new Random(1);
        for (int fileCount = 0; fileCount < 300; fileCount++) {
            String text = createRandomFile(random);

            assertThat(readInBlocks(text, 2 + random.nextInt(60))).as(text).isEqualTo(describeRows(openReader(text)));
        }
    }

    @Test
    void refusesAQuoteThatIsNeverClosedWithoutReadingTheWholeFile() {
        assertThatThrownBy(() -> readInBlocks("name,value\na,1\n\"b,1\n" + "c,1\n".repeat(1 << 20), 1 << 18))
                .hasMessageStartingWith("rows.csv, line 3: malformed CSV");
    }

    @Test
    void reportsStrayQuotesAndTruncationsAsOneReaderDoes() throws IOException {
        var random = new Random(2);
        for (int fileCount = 0; fileCount < 1000; fileCount++) {
            var damaged = new StringBuilder(createRandomFile(random));
            int position = random.nextInt(25, damaged.length());
            String text =
                    random.nextBoolean() ? damaged.insert(position, '"').toString() : damaged.substring(0, position);

            assertThat(readInBlocks(text, 2 + random.nextInt(60))).as(text).isEqualTo(describeRows(openReader(text)));
        }
    }

    @Test
    void refusesAnEndlessLineInsteadOfSplittingIt() throws IOException {
        for (String filler : List.of(" ", "x")) {
            assertThat(readInBlocks("name,value\na,1\nb,1" + filler.repeat(5 << 20) + "c,1\n", 64))
                    .hasSize(2)
                    .last()
                    .asString()
                    .startsWith("rows.csv, line 3: malformed CSV: a line is longer");
        }
    }

    private static String createRandomFile(Random random) {
        String separator = chooseElement(List.of(",", ";", "\t"), random);
        var text = new StringBuilder("Title\nname" + separator + "value" + separator + "note");
        for (int row = 0; row < 30; row++) {
            String value = random.nextInt(10) > 0 ? "1" : chooseElement(List.of("1.5", "\"2,5\"", "\"1,234\""), random);
            text.append(chooseElement(LINE_BREAKS, random))
                    .append(String.join(separator, chooseElement(NAMES, random), value, chooseElement(NAMES, random)));
        }
        return text.toString();
    }

    private static String chooseElement(List<String> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> readInBlocks(String text, int blockChars) throws IOException {
        List<String> rows = new ArrayList<>();
        ParallelCsvParser.parseBlocks(openReader(text), blockChars, ParallelCsvParserTest::describeRows, block -> {
            if (rows.isEmpty() || !rows.getLast().startsWith(ERROR_PREFIX)) {
                rows.addAll(block);
            }
        });
        return rows;
    }

    private static List<String> describeRows(CsvReader reader) throws IOException {
        Column name = reader.getColumn("name");
        Column value = reader.getColumn("value");
        List<String> rows = new ArrayList<>();
        try {
            while (reader.nextRow()) {
                rows.add(reader.getLineNumber() + ":" + name.getOptionalText() + "=" + value.getDouble());
            }
        } catch (InvalidInputException e) {
            rows.add(String.valueOf(e.getMessage()));
        }
        return rows;
    }

    private static CsvReader openReader(String text) throws IOException {
        return CsvReader.openReader(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                "rows.csv",
                List.of("name", "value"),
                ColumnMapping.EMPTY,
                30L);
    }
}
