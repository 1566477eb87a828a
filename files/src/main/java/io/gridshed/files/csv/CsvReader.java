package io.gridshed.files.csv;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.files.csv.CsvRecords.CsvRecord;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of a UTF-8 CSV file as spreadsheets save it, and finds columns by their meaning: a {@link ColumnMapping}
 * declares it, or the column has that whole name or one of its {@link KnownColumns}.
 *
 * <p>It accepts a comma, semicolon, tab or vertical bar as the separator, a byte-order mark, title lines above the
 * header, extra columns, empty rows, repeated headers and padded values. Every defect is an {@link InvalidInputException} that
 * names the source, line, column and value. Not thread-safe.
 *
 * {@snippet :
 * try (CsvReader reader = CsvReader.openReader(file, List.of("device_id", "rated_kw"))) {
 *     Column ratedKw = reader.getColumn("rated_kw");
 *     while (reader.nextRow()) {
 *         total += ratedKw.getQuantity(Unit.KW);
 *     }
 * }
 * }
 */
public final class CsvReader implements Closeable {
    /** Bounds the work for a row. Joining more values needs as many surplus separators in that row alone. */
    private static final int MAX_JOINED_COUNT = 4;

    private final String sourceName;
    private final CsvHeader header;
    private final TitleLines titles;
    private final CheckedRows rows;
    private final BufferedReader input;
    private final Set<String> absentMeanings = new LinkedHashSet<>();
    private final BitSet usedIndexes = new BitSet();

    /** By column, the decimal mark of the earlier rows, or 0 if they had none. The last is that of constants. */
    private final char[] decimalMarks;

    private CsvRecord row;

    private CsvReader(
            String sourceName,
            CsvHeader header,
            TitleLines titles,
            CheckedRows rows,
            BufferedReader input,
            char[] decimalMarks) {
        this.titles = titles;
        this.sourceName = sourceName;
        this.header = header;
        this.rows = rows;
        this.input = input;
        this.decimalMarks = decimalMarks;
        row = header.record;
    }

    /** Opens {@code file} and reads its header. A required column may list alternatives, as in "a or b". */
    public static CsvReader openReader(Path file, List<String> requiredColumns) throws IOException {
        return openReader(openFile(file), file.toString(), requiredColumns);
    }

    /** Reads the header of {@code input}, which the reader then owns. Messages call it {@code sourceName}. */
    public static CsvReader openReader(InputStream input, String sourceName, List<String> requiredColumns)
            throws IOException {
        return openReader(input, sourceName, requiredColumns, ColumnMapping.EMPTY, null);
    }

    /** @param expectedRowCount the number of rows that the file must have, or null */
    public static CsvReader openReader(
            InputStream input,
            String sourceName,
            List<String> requiredColumns,
            ColumnMapping mapping,
            @Nullable Long expectedRowCount)
            throws IOException {
        var text = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
        try {
            List<String> titleLines = new ArrayList<>();
            CsvHeader header = CsvHeader.findHeader(text, sourceName, mapping, requiredColumns, titleLines);
            var titles = new TitleLines(titleLines, header);
            titles.checkLines(sourceName, CsvHeader.peekPrefix(text));
            var rows = new CheckedRows(text, sourceName, header, expectedRowCount);
            return new CsvReader(sourceName, header, titles, rows, text, new char[header.keys.size() + 1]);
        } catch (IOException | RuntimeException e) {
            text.close();
            throw e;
        }
    }

    /** Returns whether the text that begins with {@code prefix} has a header, whatever defects it has besides. */
    public static boolean hasHeader(byte[] prefix, List<String> requiredColumns, ColumnMapping mapping)
            throws IOException {
        var text = new BufferedReader(Reader.of(new String(prefix, StandardCharsets.UTF_8)));
        try {
            var _ = CsvHeader.findHeader(text, "", mapping, requiredColumns, new ArrayList<>());
            return true;
        } catch (InvalidInputException _) {
            return false;
        }
    }

    public static InputStream openFile(Path file) throws IOException {
        Checks.checkInput(
                Files.isReadable(file) && !Files.isDirectory(file),
                file + ": the file does not exist or is not readable");
        return Files.newInputStream(file);
    }

    public ColumnMapping getMapping() {
        return header.mapping;
    }

    /** Returns a view of one column in the current row. A column that the file lacks has the mapping's constant, or is empty. */
    public Column getColumn(String meaning) {
        List<Integer> indexes = header.listIndexes(meaning);
        if (indexes.size() > 1
                && header.getPrecedence(indexes.get(0), meaning) == header.getPrecedence(indexes.get(1), meaning)) {
            String name = header.getName(indexes.get(1));
            throw createError(
                    header.record.lineNumber(),
                    "the header has the column %s twice, as '%s' and '%s'; remove one, or pass --mapping with %s"
                            .formatted(
                                    meaning,
                                    header.getName(indexes.get(0)),
                                    name,
                                    ColumnMapping.formatColumn(name, "ignore")));
        }
        return createColumn(meaning, indexes.isEmpty() ? getColumnCount() : indexes.getFirst());
    }

    public boolean hasColumn(String meaning) {
        return !header.listIndexes(meaning).isEmpty()
                || getMapping().constants().containsKey(meaning);
    }

    /** Returns every column that has {@code meaning}, or else its constant, if there is one. */
    public List<Column> listColumns(String meaning) {
        List<Integer> indexes = header.listIndexes(meaning);
        return (indexes.isEmpty() ? Stream.of(getColumnCount()) : indexes.stream())
                .map(index -> createColumn(meaning, index))
                .filter(Column::isPresent)
                .toList();
    }

    /** Returns the names of the columns that were not requested. */
    public List<String> getIgnoredColumns() {
        return streamUnusedIndexes()
                .filter(index -> !header.record.getCell(index).isEmpty())
                .mapToObj(header::getName)
                .toList();
    }

    /** Returns the columns that were not requested, and that the mapping does not declare as ignored. */
    public List<Column> listUndeclaredColumns() {
        return streamUnusedIndexes()
                .filter(index -> !header.findMappedMeaning(index).orElse("").equals(ColumnMapping.IGNORE))
                .mapToObj(index -> createColumn("", index))
                .toList();
    }

    /** Throws if the file lacks a requested column, and an undeclared one may be meant for it. */
    public void checkSimilarNames() {
        for (Column column : listUndeclaredColumns()) {
            for (String meaning : absentMeanings) {
                if (KnownColumns.TABLE.isSimilarName(column.getName(), meaning)) {
                    throw column.createNameQuestion("may be meant for " + meaning, meaning);
                }
            }
        }
    }

    /** Advances to the next row that has a value, and returns false at the end of the file. */
    public boolean nextRow() throws IOException {
        CsvRecord next = rows.readRow();
        row = requireNonNullElse(next, row);
        return next != null;
    }

    /**
     * Runs {@code action} on each other row that the current one can be: without the quotes of one cell, and with surplus separators at its
     * end. The columns have that row's values meanwhile, and {@code action} gets the index of that cell.
     */
    public void forEachOtherReading(IntConsumer action) {
        CsvRecord original = row;
        // Only empty values may move beyond the last column.
        if (original.firstSeparatorIndex() < 0 || original.hasValueFrom(getColumnCount() - 1)) {
            return;
        }
        try {
            for (int index = original.firstSeparatorIndex();
                    index < Math.min(original.cells().size(), getColumnCount());
                    index++) {
                for (CsvRecord other : original.splitCell(index, header.separator, MAX_JOINED_COUNT)) {
                    row = other;
                    if (!other.hasValueFrom(getColumnCount())) {
                        action.accept(index);
                    }
                }
            }
        } finally {
            row = original;
        }
    }

    /** Gives {@code action} each value above the header, with its line number. */
    public void forEachTitleValue(ObjLongConsumer<String> action) {
        titles.forEachValue(action);
    }

    public char getSeparator() {
        return header.separator;
    }

    /** Returns the trimmed cells of the current row. */
    public List<String> getCells() {
        return Collections.unmodifiableList(row.cells());
    }

    /** Returns whether the file ends in the current row, before its last column and without a line break. */
    public boolean endsWithinRow() {
        return row.isUnterminated() && row.cells().size() < getColumnCount();
    }

    /** Returns the number of columns in the header, those without a name included. */
    public int getColumnCount() {
        return header.keys.size();
    }

    /** Returns the line, counted from 1, on which the current row starts. */
    public long getLineNumber() {
        return row.lineNumber();
    }

    /** Creates an error for the current row, prefixed with the source and line. */
    public InvalidInputException createError(String message) {
        return createError(row.lineNumber(), message);
    }

    public InvalidInputException createError(long lineNumber, String message) {
        return CheckedRows.createError(sourceName, lineNumber, message);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    TextBlocks openTextBlocks(int blockChars) {
        return new TextBlocks(input, header.record.lineNumber(), blockChars);
    }

    CheckedRows getRows() {
        return rows;
    }

    /** Returns a reader of {@code block} that continues from {@link #getDecimalMarks}. Any thread may call it. */
    CsvReader openBlock(CheckedRows block, String marks) {
        return new CsvReader(
                sourceName, header, titles, block, new BufferedReader(Reader.nullReader()), marks.toCharArray());
    }

    /** Returns the only state that earlier rows leave for later ones. */
    String getDecimalMarks() {
        return new String(decimalMarks);
    }

    String getCell(int index) {
        return row.getCell(index);
    }

    void markUsed(int index) {
        usedIndexes.set(index);
    }

    private Column createColumn(String meaning, int index) {
        var column = new Column(this, header, meaning, index, new NumberParser(header.separator, decimalMarks, index));
        usedIndexes.set(index, !meaning.isEmpty());
        if (!column.isPresent()) {
            absentMeanings.add(meaning);
        }
        return column;
    }

    private IntStream streamUnusedIndexes() {
        return IntStream.range(0, getColumnCount()).filter(index -> !usedIndexes.get(index));
    }
}
