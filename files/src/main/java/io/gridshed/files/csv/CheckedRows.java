package io.gridshed.files.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.gridshed.files.csv.CsvRecords.CsvRecord;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows below a header. Two stray quotes are valid CSV, and so is a truncated file, so this refuses a row that can also be read
 * in another way. It decides that by the positions of separators and line breaks.
 */
final class CheckedRows {
    /** Someone who types a few rows also leaves out the last cells and the line break. */
    private static final int MAX_TYPED_ROW_COUNT = 10;

    private final String sourceName;
    private final CsvHeader header;
    private final CsvRecords records;
    private final TextEnd textEnd;
    private final @Nullable Long expectedRowCount;

    /** A line with fewer separators lacks a required column. */
    private final int minSeparatorCount;

    /** In a list, which requires only an identifier, the last column that has one. Any text passes as such a row. Otherwise -1. */
    private final int lastIdentifierIndex;

    /** The alternatives of the first required column. */
    private final List<Integer> keyIndexes;

    /** The columns that neither the header nor the mapping names, except for a first one, which numbers the rows. */
    private final int[] unnamedIndexes;

    private final List<String> headerKeys;
    private final Set<String> identifierKeys = new HashSet<>();
    private long rowCount;
    private int minCellCount;
    private int maxCellCount;
    private boolean wasLastRowShort;

    /** The shortest row that may have joined cells if it is meant to end with a surplus separator. */
    private @Nullable CsvRecord suspectRow;

    /** In a middle block, the defect of the row at {@link #unreadLineNumber}, which the next block may complete. */
    private @Nullable InvalidInputException deferredDefect;

    private long unreadLineNumber;

    /** What follows the text. */
    private enum TextEnd {
        END_OF_FILE,
        NEXT_BLOCK,
        REST_OF_LONG_LINE
    }

    /** @param text starts with the header */
    CheckedRows(Reader text, String sourceName, CsvHeader header, @Nullable Long expectedRowCount) throws IOException {
        this(text, header.record.lineNumber(), TextEnd.END_OF_FILE, sourceName, header, expectedRowCount);
    }

    private CheckedRows(
            Reader text,
            long firstLineNumber,
            TextEnd textEnd,
            String sourceName,
            CsvHeader header,
            @Nullable Long expectedRowCount)
            throws IOException {
        this.textEnd = textEnd;
        this.sourceName = sourceName;
        this.header = header;
        this.expectedRowCount = expectedRowCount;
        List<List<Integer>> required = header.listRequiredIndexes();
        minSeparatorCount = required.stream().mapToInt(Collections::min).max().orElse(0);
        lastIdentifierIndex = header.requiredColumns.size() == 1 ? Collections.max(required.getFirst()) : -1;
        keyIndexes = required.isEmpty() ? List.of() : required.getFirst();
        unnamedIndexes = IntStream.range(1, header.keys.size())
                .filter(index -> header.record.getCell(index).isEmpty()
                        && header.findMappedMeaning(index).isEmpty())
                .toArray();
        if (lastIdentifierIndex >= 0) {
            identifierKeys.addAll(List.of(
                    "homeid", "deviceid", header.keys.get(minSeparatorCount), header.keys.get(lastIdentifierIndex)));
        }
        headerKeys = List.copyOf(Lists.transform(header.record.cells(), CsvHeader::toKey));
        minCellCount = headerKeys.size();
        records = new CsvRecords(text, header.separator, firstLineNumber, headerKeys.size());
    }

    /** Returns the rows of {@code block} up to its first defect. Any thread may call this. */
    CheckedRows openMiddleBlock(TextBlock block) throws IOException {
        return openBlock(block, TextEnd.NEXT_BLOCK);
    }

    /** Returns the rows of {@code block}, which follow those of the finished blocks. */
    CheckedRows openLastBlock(TextBlock block, boolean isTruncated) throws IOException {
        CheckedRows last = openBlock(block, isTruncated ? TextEnd.REST_OF_LONG_LINE : TextEnd.END_OF_FILE);
        last.addCounts(this);
        return last;
    }

    /** Counts the {@code rows} of a middle {@code block}, and returns its lines from its first defect on. */
    TextBlock finishBlock(CheckedRows rows, TextBlock block) {
        addCounts(rows);
        if (rows.deferredDefect == null) {
            return new TextBlock("", 0);
        }
        TextBlock remainder = block.dropLinesBefore(rows.unreadLineNumber);
        // Even with every character a doubled quote, a record is shorter.
        if (remainder.text().length() > 3 * CsvRecords.MAX_RECORD_CHARS) {
            throw rows.deferredDefect;
        }
        return remainder;
    }

    private CheckedRows openBlock(TextBlock block, TextEnd end) throws IOException {
        return new CheckedRows(
                Reader.of(block.text()), block.firstLineNumber(), end, sourceName, header, expectedRowCount);
    }

    private void addCounts(CheckedRows other) {
        rowCount += other.rowCount;
        minCellCount = Math.min(minCellCount, other.minCellCount);
    }

    static InvalidInputException createError(String sourceName, long lineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(sourceName, lineNumber, message));
    }

    /** Returns null after the last row. */
    @Nullable
    CsvRecord readRow() throws IOException {
        unreadLineNumber = records.getNextLineNumber();
        try {
            return readCheckedRow();
        } catch (InvalidInputException e) {
            if (textEnd != TextEnd.NEXT_BLOCK) {
                throw e;
            }
            deferredDefect = e;
            return null;
        }
    }

    private @Nullable CsvRecord readCheckedRow() throws IOException {
        try {
            for (CsvRecord row = records.readRecord(); row != null; row = records.readRecord()) {
                if (textEnd == TextEnd.REST_OF_LONG_LINE && records.isWithinLine()) {
                    break;
                }
                checkLines(row);
                if (row.hasValueFrom(0) && !repeatsHeader(row)) {
                    checkCells(row);
                    checkSurplusSeparators(row);
                    checkUnnamedColumns(row);
                    rowCount++;
                    minCellCount = Math.min(minCellCount, row.cells().size());
                    return row;
                }
            }
            if (textEnd == TextEnd.REST_OF_LONG_LINE) {
                throw new StreamConstraintsException("The text is truncated");
            }
        } catch (StreamConstraintsException _) {
            throw createError(
                    sourceName,
                    records.getRecordLineNumber(),
                    "malformed CSV: a line is longer than %d characters, or a quote is not closed"
                            .formatted(CsvRecords.MAX_RECORD_CHARS));
        } catch (JsonProcessingException e) {
            throw createError(sourceName, records.getRecordLineNumber(), "malformed CSV: " + e.getOriginalMessage());
        }
        if (expectedRowCount != null && expectedRowCount != rowCount) {
            throw new InvalidInputException(
                    "%s: the file has %d rows, but expected_row_count=%d; it is incomplete, or double quotes join some rows"
                            .formatted(sourceName, rowCount, expectedRowCount));
        }
        return null;
    }

    private boolean repeatsHeader(CsvRecord row) {
        String first = row.getCell(0);
        // A key keeps every digit, and most identifiers end with one.
        char last = first.isEmpty() ? ' ' : first.charAt(first.length() - 1);
        return (last < '0' || last > '9' || headerKeys.getFirst().indexOf(last) >= 0)
                && CsvHeader.toKey(first).equals(headerKeys.getFirst())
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

    private static boolean hasUnpairedQuote(String cell) {
        return CharMatcher.is('"').countIn(cell) % 2 != 0;
    }

    private String describeJoinedCells(CsvRecord row, int expectedCount) {
        return "the row has %d of %d values, and double quotes may join two. Remove stray quotes, or add the missing '%c'"
                .formatted(row.cells().size(), expectedCount, header.separator);
    }

    /** If a source ends its rows with more separators than the header has, joined cells leave a row with a value per column. */
    private void checkSurplusSeparators(CsvRecord row) {
        int cellCount = row.cells().size();
        maxCellCount = Math.max(maxCellCount, cellCount);
        if (lastIdentifierIndex >= 0
                && mayHaveJoinedCells(row)
                && row.cells().getLast().isEmpty()
                && (suspectRow == null || cellCount < suspectRow.cells().size())) {
            suspectRow = row;
        }
        if (suspectRow != null && suspectRow.cells().size() < maxCellCount) {
            throw createError(sourceName, suspectRow.lineNumber(), describeJoinedCells(suspectRow, maxCellCount));
        }
    }

    /** A second table beside the first has no header of its own. */
    private void checkUnnamedColumns(CsvRecord row) {
        for (int index : unnamedIndexes) {
            String value = row.getCell(index);
            if (ValueFormats.DIGIT.matchesAnyOf(value)
                    && keyIndexes.stream()
                            .anyMatch(keyIndex -> !row.getCell(keyIndex).equals(value)
                                    && ValueFormats.computeFormat(row.getCell(keyIndex))
                                            .equals(ValueFormats.computeFormat(value)))) {
                throw createError(
                        sourceName,
                        row.lineNumber(),
                        "%s has no name, and its value '%s' can begin another row. Give it a line of its own, or pass --mapping with %s"
                                .formatted(
                                        header.getName(index),
                                        InvalidInputException.truncateValue(value),
                                        ColumnMapping.formatColumn(header.getName(index), ColumnMapping.IGNORE)));
            }
        }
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
            defect = describeJoinedCells(row, columnCount);
        } else if (wasLastRowShort
                && lastIdentifierIndex >= 0
                && row.cells().stream().anyMatch(CheckedRows::hasUnpairedQuote)) {
            defect =
                    "the row has an unpaired double quote, and may continue a value of the incomplete row above. Remove the stray quote";
        }
        wasLastRowShort = cellCount < columnCount;
        if (defect != null) {
            throw createError(sourceName, row.lineNumber(), defect);
        }
    }
}
