package io.gridshed.client.csv;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.gridshed.client.csv.CsvRecords.CsvRecord;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.Checks;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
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
 *     CsvReader.Column ratedKw = reader.getColumn("rated_kw");
 *     while (reader.nextRow()) {
 *         total += ratedKw.getQuantity(Unit.KW);
 *     }
 * }
 * }
 */
public final class CsvReader implements Closeable {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d{1,3})?");
    private static final Pattern POSSIBLY_GROUPED = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final int MAX_EXACT_DIGIT_COUNT = 15;
    private static final int MAX_CACHE_SIZE = 50_000;

    private final String sourceName;
    private final CsvHeader header;
    private final CheckedRows rows;
    private final BufferedReader input;
    private final Set<String> absentMeanings = new LinkedHashSet<>();
    private final BitSet usedIndexes = new BitSet();

    /** By column, the decimal mark of the earlier rows, or 0 if they had none. The last is that of constants. */
    private final char[] decimalMarks;

    private CsvRecord row;

    private CsvReader(
            String sourceName, CsvHeader header, CheckedRows rows, BufferedReader input, char[] decimalMarks) {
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
            CsvHeader header = CsvHeader.findHeader(text, sourceName, mapping, requiredColumns);
            var rows = new CheckedRows(text, sourceName, header, expectedRowCount);
            return new CsvReader(sourceName, header, rows, text, new char[header.keys.size() + 1]);
        } catch (IOException | RuntimeException e) {
            text.close();
            throw e;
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
        return new Column(meaning, indexes.isEmpty() ? getColumnCount() : indexes.getFirst());
    }

    public boolean hasColumn(String meaning) {
        return !header.listIndexes(meaning).isEmpty()
                || getMapping().constants().containsKey(meaning);
    }

    /** Returns every column that has {@code meaning}, or else its constant, if there is one. */
    public List<Column> listColumns(String meaning) {
        List<Integer> indexes = header.listIndexes(meaning);
        return (indexes.isEmpty() ? Stream.of(getColumnCount()) : indexes.stream())
                .map(index -> new Column(meaning, index))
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
                .mapToObj(index -> new Column("", index))
                .toList();
    }

    /** Throws if the file lacks a requested column, and an undeclared one may be meant for it. */
    public void checkSimilarNames() {
        for (Column column : listUndeclaredColumns()) {
            for (String meaning : absentMeanings) {
                if (KnownColumns.TABLE.isSimilarName(column.name, meaning)) {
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
        return new CsvReader(sourceName, header, block, new BufferedReader(Reader.nullReader()), marks.toCharArray());
    }

    /** Returns the only state that earlier rows leave for later ones. */
    String getDecimalMarks() {
        return new String(decimalMarks);
    }

    /** Parses digits with at most one point. Returns NaN for other text. */
    static double parsePlainNumber(String text, boolean acceptsPoint) {
        long digits = 0;
        int pointPosition = -1;
        for (int position = 0; position < text.length(); position++) {
            char character = text.charAt(position);
            if (character >= '0' && character <= '9' && position < MAX_EXACT_DIGIT_COUNT) {
                digits = 10 * digits + (character - '0');
            } else if (character == '.' && acceptsPoint && pointPosition < 0 && position > 0) {
                pointPosition = position;
            } else {
                return Double.NaN;
            }
        }
        // Both operands are exact, so the quotient is the nearest double.
        return (double) digits / (double) LongMath.pow(10, pointPosition < 0 ? 0 : text.length() - pointPosition - 1);
    }

    private IntStream streamUnusedIndexes() {
        return IntStream.range(0, getColumnCount()).filter(index -> !usedIndexes.get(index));
    }

    /** One column of the current row. */
    public final class Column {
        private final String meaning;
        private final String name;
        private final int index;
        private final @Nullable String constant;
        private final @Nullable Unit unit;
        private final @Nullable Pattern pattern;
        private final Map<String, String> mappedValues = new HashMap<>();
        private final Map<String, String> codesByValue = new HashMap<>(Map.of(ColumnMapping.SKIP, ColumnMapping.SKIP));
        private final Map<String, Instant> instantCache = new HashMap<>();
        private final Map<String, List<Instant>> occurrenceCache = new HashMap<>();
        private final Map<String, Double> numberCache = new HashMap<>();

        /** An undeclared column has an empty {@code meaning}, and one that the file lacks has the index after the last. */
        private Column(String meaning, int index) {
            this.meaning = meaning;
            this.index = index;
            boolean isInFile = index < getColumnCount();
            String key = isInFile ? header.keys.get(index) : CsvHeader.toKey(meaning);
            name = key.equals(CsvHeader.toKey(meaning)) ? meaning : header.getName(index);
            constant = isInFile ? null : header.mapping.constants().get(meaning);
            unit = ColumnMapping.findEntry(header.mapping.units(), key).orElse(null);
            ColumnMapping.findEntry(header.mapping.values(), key)
                    .orElse(Map.of())
                    .forEach((value, replacement) ->
                            mappedValues.put(Ascii.toLowerCase(value), Strings.nullToEmpty(replacement)));
            KnownColumns.TABLE.getMeaning(meaning).values().forEach((code, values) -> {
                codesByValue.put(code, code);
                values.forEach(value -> codesByValue.put(Ascii.toLowerCase(value), code));
            });
            pattern = header.mapping.getIdentifierRule(meaning).pattern();
            usedIndexes.set(index, !meaning.isEmpty());
            if (!isPresent()) {
                absentMeanings.add(meaning);
            }
        }

        public String getName() {
            return name;
        }

        public String getMeaning() {
            return meaning;
        }

        /** Returns what {@code parse} makes of the value. The message of its IllegalArgumentException is the predicate of the error. */
        public <T> T parseText(Function<String, T> parse) {
            String text = getText();
            try {
                return parse.apply(text);
            } catch (IllegalArgumentException e) {
                throw createError(String.valueOf(e.getMessage()));
            }
        }

        public boolean isPresent() {
            return index < getColumnCount() || constant != null;
        }

        /** Keeps an undeclared column from being listed as ignored. */
        public void markUsed() {
            usedIndexes.set(index);
        }

        /** Returns a time, or the start of a date, in the zone and date format of the mapping. */
        public Instant getPeriodStart() {
            return parseCached(
                    instantCache,
                    text -> Timestamps.parseBound(
                            text, getMapping().timeZone(), getMapping().dateFormat(), /* isEnd= */ false));
        }

        public boolean isEmpty() {
            return getOptionalText().isEmpty();
        }

        /** Returns the trimmed and mapped value, in which invalid UTF-8 is replaced, for a column that need not be readable. */
        public String getRawText() {
            String text = constant == null ? row.getCell(index) : constant;
            return mappedValues.isEmpty() ? text : mappedValues.getOrDefault(Ascii.toLowerCase(text), text);
        }

        /** Returns the trimmed value, or the empty string. Removes the apostrophe that {@link CsvWriter} adds. */
        public String getOptionalText() {
            String text = getRawText();
            if (text.indexOf('\uFFFD') >= 0) {
                throw CsvReader.this.createError(name + " is not valid UTF-8; save the file as CSV in UTF-8");
            }
            return text.startsWith("'") && CsvWriter.needsApostrophe(text) ? text.substring(1) : text;
        }

        /** Returns the trimmed value, which must not be empty. */
        public String getText() {
            String text = getOptionalText();
            if (text.isEmpty()) {
                throw CsvReader.this.createError(name + " is empty");
            }
            return text;
        }

        /** Returns the result that {@link KnownColumns} has for the value, or {@link ColumnMapping#SKIP}. */
        public String getCode() {
            String code = codesByValue.get(Ascii.toLowerCase(getOptionalText()));
            if (code == null) {
                throw createValueQuestion(
                        "is not a known value of " + meaning,
                        "VALUE",
                        ", where VALUE is one of " + new TreeSet<>(codesByValue.values()));
            }
            return code;
        }

        /** Throws unless the value is empty, or matches the mapping's pattern for this identifier. */
        public void checkPattern() {
            if (pattern != null && !isEmpty() && !pattern.matcher(getText()).matches()) {
                throw createError("does not match the mapping's pattern " + pattern);
            }
        }

        /** Returns the unit that the mapping declares. */
        public Optional<Unit> findUnit() {
            return Optional.ofNullable(unit);
        }

        /** Returns the number in the unit {@code target}, which the column has unless the mapping declares another. */
        public double getQuantity(Unit target) {
            return getQuantity(requireNonNullElse(unit, target), target);
        }

        public double getQuantity(Unit source, Unit target) {
            if (!source.isConvertibleTo(target)) {
                throw createError("has the unit %s, which cannot be converted to %s".formatted(source, target));
            }
            return source.convertValue(
                    source == Unit.W || source == Unit.WH || source == Unit.SECONDS
                            ? getUngroupedDouble()
                            : getDouble(),
                    target);
        }

        /**
         * Returns a finite number with a decimal point or comma. A column must keep to one decimal mark, so that a
         * thousands separator is never read as one.
         */
        public double getDouble() {
            String text = getText();
            double plain = parsePlainNumber(text, decimalMarks[index] == '.');
            if (!Double.isNaN(plain)) {
                return plain;
            }
            return parseCached(numberCache, this::parseDouble);
        }

        private double parseDouble(String text) {
            if (!DECIMAL.matcher(text).matches()) {
                throw createError("is not a number; write it without a unit or thousands separator");
            }
            char decimalMark = decimalMarks[index];
            char mark = text.indexOf(',') >= 0 ? ',' : text.indexOf('.') >= 0 ? '.' : decimalMark;
            if (decimalMark != 0 && mark != decimalMark) {
                throw createError(
                        "is ambiguous, because earlier rows use '%c' as the decimal mark".formatted(decimalMark));
            }
            if (mark == ','
                    && decimalMark == 0
                    && header.separator != ';'
                    && POSSIBLY_GROUPED.matcher(text).matches()) {
                throw createError("is ambiguous; write it with a decimal point and no thousands separator");
            }
            decimalMarks[index] = mark;
            double value = Double.parseDouble(text.replace(',', '.'));
            if (!Double.isFinite(value)) {
                throw createError("is out of range");
            }
            return value;
        }

        /**
         * As {@link #getDouble}, for a column in which values above 1,000 are common. Three digits after a mark are a
         * fraction only if an earlier row had that mark, or if it is a point in a comma-separated file.
         */
        private double getUngroupedDouble() {
            String text = getText();
            Long integer = Longs.tryParse(text);
            if (integer != null) {
                return integer.doubleValue();
            }
            if (decimalMarks[index] == 0
                    && header.separator != ','
                    && POSSIBLY_GROUPED.matcher(text).matches()) {
                throw createError(
                        "is ambiguous; write it without a thousands separator, or with other than 3 decimals");
            }
            return getDouble();
        }

        /** Returns an integer. A zero fraction, as in 300.0, is accepted unless it could be a thousands group. */
        public long getLong() {
            String text = getText();
            Long integer = Longs.tryParse(text);
            if (integer != null) {
                return integer;
            }
            double value = getDouble();
            if (value != Math.rint(value)
                    || Math.abs(value) > 1e15
                    || POSSIBLY_GROUPED.matcher(text).matches()) {
                throw createError("is not an integer; write it without a fraction or thousands separator");
            }
            return (long) value;
        }

        /** @param zone the time zone of values without a UTC offset, the same in every call; null requires an offset */
        public Instant getInstant(@Nullable ZoneId zone) {
            DateFormat format = header.mapping.dateFormat();
            return parseCached(
                    instantCache,
                    text -> Timestamps.parseTimestamp(format == null ? text : format.toIsoOrder(text), zone));
        }

        /**
         * Returns the instants that a date and time can mean in the mapping's zone and date format: two for a local time in the hour
         * that an autumn clock change repeats, none in the hour that a spring change skips, and otherwise one.
         */
        public List<Instant> getOccurrences() {
            return parseCached(
                    occurrenceCache,
                    text -> Timestamps.parseOccurrences(
                            text, getMapping().timeZone(), getMapping().dateFormat()));
        }

        /** Creates the error "SOURCE, line N: COLUMN='VALUE' {@code predicate}". */
        public InvalidInputException createError(String predicate) {
            String value = InvalidInputException.truncateValue(requireNonNullElse(constant, row.getCell(index)));
            return CsvReader.this.createError("%s='%s' %s".formatted(name, value, predicate));
        }

        /** Creates an error with the two mappings that decide what this column is. */
        public InvalidInputException createNameQuestion(String predicate, String possibleMeaning) {
            return CsvReader.this.createError(
                    header.record.lineNumber(),
                    "the column '%s' %s. Pass --mapping with %s if so, and otherwise with %s"
                            .formatted(
                                    InvalidInputException.truncateValue(name),
                                    predicate,
                                    ColumnMapping.formatColumn(name, possibleMeaning),
                                    ColumnMapping.formatColumn(name, ColumnMapping.IGNORE)));
        }

        /** Creates an error with the mapping that replaces the current value by {@code answer}. */
        public InvalidInputException createValueQuestion(String predicate, String answer, String suffix) {
            var value = new TextNode(Ascii.truncate(row.getCell(index), 500, "..."));
            return createError("%s. Pass --mapping with {values: {%s: {%s: %s}}}%s"
                    .formatted(predicate, new TextNode(name), value, answer, suffix));
        }

        private <T> T parseCached(Map<String, T> cache, Function<String, T> parse) {
            if (cache.size() >= MAX_CACHE_SIZE) {
                cache.clear();
            }
            return parseText(text -> cache.computeIfAbsent(text, parse));
        }
    }
}
