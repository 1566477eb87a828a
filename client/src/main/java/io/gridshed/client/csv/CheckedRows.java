package io.gridshed.client.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.gridshed.client.csv.CsvRecords.CsvRecord;
import io.gridshed.client.format.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows below a header. Two stray quotes are valid CSV, and so is a truncated file, so this refuses a row that can also be read
 * in another way. It decides that by the positions of separators and line breaks, and never by what a value looks like.
 */
final class CheckedRows implements CsvReader.RowSource {
    /** Someone who types a few rows also leaves out the last cells and the line break. */
    private static final int MAX_TYPED_ROW_COUNT = 10;

    private final String sourceName;
    private final CsvHeader header;
    private final CsvRecords records;
    private final @Nullable Long expectedRowCount;

    /** A line with fewer separators lacks a required column. */
    private final int minSeparatorCount;

    /** In a list, which requires only an identifier, the last column that has one. Any text passes as such a row. Otherwise -1. */
    private final int lastIdentifierIndex;

    private final List<String> headerKeys;
    private final Set<String> identifierKeys = new HashSet<>();
    private long rowCount;
    private int minCellCount;

    /** @param text starts with the header */
    CheckedRows(Reader text, String sourceName, CsvHeader header, @Nullable Long expectedRowCount) throws IOException {
        this.sourceName = sourceName;
        this.header = header;
        this.expectedRowCount = expectedRowCount;
        List<IntSummaryStatistics> required = header.streamRequiredIndexes().toList();
        minSeparatorCount =
                required.stream().mapToInt(IntSummaryStatistics::getMin).max().orElse(0);
        lastIdentifierIndex =
                header.requiredColumns.size() == 1 ? required.getFirst().getMax() : -1;
        if (lastIdentifierIndex >= 0) {
            identifierKeys.addAll(List.of(
                    "homeid", "deviceid", header.keys.get(minSeparatorCount), header.keys.get(lastIdentifierIndex)));
        }
        headerKeys = List.copyOf(Lists.transform(header.record.cells(), CsvHeader::toKey));
        minCellCount = headerKeys.size();
        records = new CsvRecords(text, header.separator, header.record.lineNumber());
    }

    static InvalidInputException createError(String sourceName, long lineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(sourceName, lineNumber, message));
    }

    @Override
    public @Nullable CsvRecord readRow() throws IOException {
        try {
            for (CsvRecord row = records.readRecord(); row != null; row = records.readRecord()) {
                checkLines(row);
                if (row.hasValueFrom(0) && !repeatsHeader(row)) {
                    checkCells(row);
                    rowCount++;
                    minCellCount = Math.min(minCellCount, row.cells().size());
                    return row;
                }
            }
        } catch (StreamConstraintsException _) {
            throw createError(
                    sourceName,
                    records.getNextLineNumber(),
                    "malformed CSV: a line is longer than %d characters, or a quote is not closed"
                            .formatted(CsvRecords.MAX_RECORD_CHARS));
        } catch (JsonProcessingException e) {
            throw createError(sourceName, records.getNextLineNumber(), "malformed CSV: " + e.getOriginalMessage());
        }
        if (expectedRowCount != null && expectedRowCount != rowCount) {
            throw new InvalidInputException(
                    "%s: the file has %d rows, but expected_row_count=%d; it is incomplete, or double quotes join some rows"
                            .formatted(sourceName, rowCount, expectedRowCount));
        }
        return null;
    }

    private boolean repeatsHeader(CsvRecord row) {
        return CsvHeader.toKey(row.getCell(0)).equals(headerKeys.getFirst())
                && headerKeys.equals(Lists.transform(row.cells(), CsvHeader::toKey));
    }

    private void checkLines(CsvRecord row) {
        if (expectedRowCount == null && countPossibleRows(row.lines()) > 1) {
            throw createError(
                    sourceName,
                    row.lineNumber(),
                    "a quoted value joins lines %d to %d, which can also be separate rows. Remove a stray double quote; if there is none, pass --expected-row-count with the source system's number of rows"
                            .formatted(
                                    row.lineNumber(),
                                    row.lineNumber() + row.lines().size() - 1));
        }
    }

    /** Each of these rows may itself have several lines. */
    private int countPossibleRows(List<String> lines) {
        int possibleCount = 0;
        int separatorCount = 0;
        for (String line : lines) {
            separatorCount += CharMatcher.is(header.separator).countIn(line);
            if (separatorCount >= minSeparatorCount && !line.isBlank()) {
                possibleCount++;
                separatorCount = 0;
            }
        }
        return possibleCount;
    }

    private boolean hasIdentifierName(String cell) {
        return Splitter.on(CharMatcher.anyOf(",;\t|"))
                .splitToStream(cell)
                .map(CsvHeader::toKey)
                .anyMatch(identifierKeys::contains);
    }

    /** Joined cells are harmless only at the end of a row, after its identifiers, and outside its end date. */
    private boolean mayHaveJoinedCells(CsvRecord row) {
        int index = row.firstSeparatorIndex();
        return index >= 0
                && (index <= Math.max(lastIdentifierIndex, row.cells().size() - 2)
                        || header.listIndexes("until").contains(index));
    }

    private void checkCells(CsvRecord row) {
        int cellCount = row.cells().size();
        int columnCount = header.keys.size();
        String defect = null;
        if (row.hasValueFrom(columnCount) || (cellCount > columnCount && header.record.firstSeparatorIndex() >= 0)) {
            defect = "the row has more values than the %d columns of the header; quote values that contain '%c'"
                    .formatted(columnCount, header.separator);
        } else if (row.isUnterminated() && rowCount >= MAX_TYPED_ROW_COUNT && cellCount < minCellCount) {
            defect = "the file ends within this row, and may be truncated; if it is complete, end it with a line break";
        } else if (lastIdentifierIndex >= 0
                && header.mapping.headerLine() == null
                && row.cells().stream().anyMatch(this::hasIdentifierName)) {
            defect =
                    "the row can be a header, like line %d. Split the file if it has two tables, and otherwise pass --mapping with the right one of {header_line: %<d} and {header_line: %d}"
                            .formatted(header.record.lineNumber(), row.lineNumber());
        } else if (cellCount < columnCount && lastIdentifierIndex >= 0 && mayHaveJoinedCells(row)) {
            defect =
                    "the row has %d of %d values, and double quotes may join two. Remove stray quotes, or add the missing '%c'"
                            .formatted(cellCount, columnCount, header.separator);
        }
        if (defect != null) {
            throw createError(sourceName, row.lineNumber(), defect);
        }
    }
}
