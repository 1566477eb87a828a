package io.gridshed.files.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The one use of the CSV library: turns text into records of trimmed cells. Not thread-safe. */
final class CsvRecords {
    static final int MAX_RECORD_CHARS = 1 << 20;
    static final Pattern LINE_BREAK = Pattern.compile("\r\n|[\r\n]");

    static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_RECORD_CHARS)
                    .build())
            .enable(CsvParser.Feature.TRIM_SPACES)
            .build();

    private final CsvParser parser;
    private final char separator;
    private final long precedingLineCount;
    private long nextLineNumber;
    private final int headerCellCount;
    private long recordLineNumber;

    /**
     * @param paddedCells the cells before they were trimmed, if one has the separator in its quotes, and otherwise none
     * @param lines the record's lines without their quotes if it has several, and otherwise none
     * @param firstSeparatorIndex the first cell that has the separator in its quotes, or -1
     * @param isUnterminated whether the record is shorter than the header, and the text ends here without a line break
     */
    record CsvRecord(
            long lineNumber,
            List<String> cells,
            List<String> paddedCells,
            List<String> lines,
            int firstSeparatorIndex,
            boolean isUnterminated) {
        String getCell(int index) {
            return index < cells.size() ? cells.get(index) : "";
        }

        /**
         * Returns this record with up to {@code maxCount} values taken from the start of the cell at {@code index}, or from its end. The rest
         * stays one value, since a stray quote can extend a value that is rightly quoted.
         */
        List<CsvRecord> splitCell(int index, char separator, int maxCount) {
            List<String> parts = Splitter.on(separator).splitToList(paddedCells.get(index));
            List<CsvRecord> records = new ArrayList<>();
            for (int count = 1; count <= Math.min(maxCount, parts.size() - 1); count++) {
                for (int joinedIndex : List.of(0, count)) {
                    List<String> values = new ArrayList<>(parts);
                    List<String> joinedParts = values.subList(joinedIndex, joinedIndex + parts.size() - count);
                    String joined = Joiner.on(separator).join(joinedParts);
                    joinedParts.clear();
                    values.add(joinedIndex, joined);
                    List<String> split = new ArrayList<>(cells);
                    split.remove(index);
                    split.addAll(index, Lists.transform(values, PADDING::trimFrom));
                    records.add(new CsvRecord(lineNumber, split, List.of(), lines, -1, isUnterminated));
                }
            }
            return records;
        }

        boolean hasValueFrom(int index) {
            return index < cells.size() && !Iterables.all(cells.subList(index, cells.size()), String::isEmpty);
        }
    }

    /** @param headerCellCount 0 if there is no header */
    CsvRecords(Reader text, char separator, long firstLineNumber, int headerCellCount) throws IOException {
        this.headerCellCount = headerCellCount;
        this.separator = separator;
        precedingLineCount = firstLineNumber - 1;
        nextLineNumber = firstLineNumber;
        parser = FACTORY.createParser(text);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    }

    long getNextLineNumber() {
        return nextLineNumber;
    }

    /** Returns the first line of the record that was read last, or that failed. */
    long getRecordLineNumber() {
        return recordLineNumber;
    }

    /** Returns whether the text has ended in the last record, without a line break. */
    boolean isWithinLine() {
        return precedingLineCount + parser.currentLocation().getLineNr() < nextLineNumber;
    }

    /** Returns null at the end of the text, and throws {@link JsonProcessingException} for a malformed record. */
    @Nullable
    CsvRecord readRecord() throws IOException {
        recordLineNumber = nextLineNumber;
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            return null;
        }
        List<String> cells = new ArrayList<>(headerCellCount);
        int charCount = 0;
        int firstSeparatorIndex = -1;
        boolean hasLineBreak = false;
        boolean mayBePadded = false;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            String cell = parser.getText();
            for (int index = 0; index < cell.length(); index++) {
                char character = cell.charAt(index);
                mayBePadded |= character <= ' ' || character > Ascii.MAX;
                hasLineBreak |= character == '\n' || character == '\r';
                firstSeparatorIndex =
                        character == separator && firstSeparatorIndex < 0 ? cells.size() : firstSeparatorIndex;
            }
            cells.add(cell);
            charCount += cell.length() + 1;
            if (charCount > MAX_RECORD_CHARS) {
                throw new StreamConstraintsException("charCount=" + charCount);
            }
        }
        List<String> lines =
                hasLineBreak ? List.of(LINE_BREAK.split(Joiner.on(separator).join(cells), -1)) : List.of();
        List<String> paddedCells = firstSeparatorIndex < 0 ? List.of() : List.copyOf(cells);
        if (mayBePadded) {
            cells.replaceAll(PADDING::trimFrom);
        }
        nextLineNumber += Math.max(1, lines.size());
        boolean isUnterminated = cells.size() < headerCellCount && isWithinLine();
        return new CsvRecord(recordLineNumber, cells, paddedCells, lines, firstSeparatorIndex, isUnterminated);
    }
}
