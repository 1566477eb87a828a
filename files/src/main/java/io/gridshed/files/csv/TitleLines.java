package io.gridshed.files.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.gridshed.files.csv.CsvRecords.CsvRecord;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;

/** The lines above a header. A spreadsheet that sorts the header with its rows puts rows there, and none of them may be skipped. */
final class TitleLines {
    /** A value for each of this many required columns is no title, whatever the first one is. */
    private static final int MIN_DECISIVE_COLUMN_COUNT = 3;

    private static final Pattern WORD = Pattern.compile("\\p{L}{3}");

    /** Stricter than {@link ValueFormats#isDate}, which an account number such as 12-345-678 also passes. */
    private static final Pattern REPORT_DATE = Pattern.compile(
            "(20\\d\\d-\\d\\d-\\d\\d|\\d\\d?[/.]\\d\\d?[/.](20)?\\d\\d|\\d\\d?-\\p{L}{3}-(20)?\\d\\d)([ T]\\d\\d?:.*)?");

    private final CsvHeader header;

    /** Each line split at every separator, and each record as quoted. A title may have an unpaired quote, and a row several lines. */
    private final List<CsvRecord> records = new ArrayList<>();

    TitleLines(List<String> lines, CsvHeader header) throws IOException {
        this.header = header;
        for (String line : lines) {
            List<String> cells = Splitter.on(header.separator)
                    .trimResults(CsvRecords.PADDING)
                    .splitToList(line.replace("\"", ""));
            records.add(new CsvRecord(records.size() + 1L, cells, List.of(), List.of(), -1, false));
        }
        for (int index = 0; index < lines.size(); index++) {
            records.addAll(
                    parseRecords(String.join("\n", lines.subList(index, lines.size())), index + 1L, /* maxCount= */ 1));
        }
    }

    /**
     * Throws if a line can be a row, unless the mapping names the header's line.
     *
     * @param tableText the header and the first rows
     */
    void checkLines(String sourceName, String tableText) throws IOException {
        List<List<Integer>> requiredIndexes = header.listRequiredIndexes();
        if (header.mapping.headerLine() != null || records.isEmpty() || requiredIndexes.isEmpty()) {
            return;
        }
        List<Integer> keyIndexes = requiredIndexes.getFirst();
        List<String> keyFormats = parseRecords(tableText, header.record.lineNumber(), Integer.MAX_VALUE).stream()
                .skip(1)
                .flatMap(row -> keyIndexes.stream().map(row::getCell))
                .map(ValueFormats::computeFormat)
                .distinct()
                .toList();
        List<Integer> dataIndexes = requiredIndexes.size() < MIN_DECISIVE_COLUMN_COUNT
                ? keyIndexes
                : requiredIndexes.stream().flatMap(List::stream).toList();
        boolean isListedById = keyIndexes.contains(0)
                && dataIndexes.size() == 1
                && !keyFormats.isEmpty()
                && keyFormats.stream().noneMatch(ValueFormats::isDate);
        for (CsvRecord record : records) {
            boolean isComplete = requiredIndexes.stream()
                    .allMatch(indexes -> indexes.stream()
                            .anyMatch(index -> !record.getCell(index).isEmpty()));
            boolean hasListedFormat = keyIndexes.stream()
                    .map(record::getCell)
                    .anyMatch(key -> !key.isEmpty() && keyFormats.contains(ValueFormats.computeFormat(key)));
            boolean isDated =
                    isListedById && REPORT_DATE.matcher(record.getCell(0)).matches();
            boolean hasData = !record.getCell(0).endsWith(":")
                    && !isDated
                    && Lists.transform(dataIndexes, record::getCell).stream().anyMatch(TitleLines::isData);
            if (isComplete && (hasListedFormat || hasData)) {
                throw createError(sourceName, record.lineNumber());
            }
        }
    }

    void forEachValue(ObjLongConsumer<String> action) {
        records.forEach(record -> record.cells().forEach(value -> action.accept(value, record.lineNumber())));
    }

    private InvalidInputException createError(String sourceName, long lineNumber) {
        return CheckedRows.createError(
                sourceName,
                lineNumber,
                "the line can be a row, but is above the header in line %d, as after sorting. Move the header above every row. If the line is a title, remove it, or pass --mapping with {header_line: %<d}"
                        .formatted(header.record.lineNumber()));
    }

    /** An identifier, number or time has a digit. So may a title, but among words. */
    private static boolean isData(String value) {
        return ValueFormats.DIGIT.matchesAnyOf(value)
                && !(CsvRecords.PADDING.matchesAnyOf(value)
                        && WORD.matcher(value).find());
    }

    /** Returns the records before the first malformed one. */
    private List<CsvRecord> parseRecords(String text, long firstLineNumber, int maxCount) throws IOException {
        List<CsvRecord> parsed = new ArrayList<>();
        var reader = new CsvRecords(Reader.of(text), header.separator, firstLineNumber, 0);
        try {
            for (CsvRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
                parsed.add(record);
                if (parsed.size() == maxCount) {
                    break;
                }
            }
        } catch (JsonProcessingException _) {
            // A title may have an unclosed quote, and a prefix may end within one.
        }
        return parsed;
    }
}
