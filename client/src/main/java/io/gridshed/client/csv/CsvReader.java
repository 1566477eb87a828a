package io.gridshed.client.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.gridshed.client.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.CharArrayReader;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of a UTF-8 CSV file as spreadsheets save it.
 *
 * <p>It accepts a comma, semicolon, tab or vertical bar as the separator, a byte-order mark, title lines above the
 * header, any letter case and punctuation in column names, extra columns, empty rows, repeated headers and padded
 * values. Every defect is an {@link InvalidInputException} that names the source, line, column and value. Not
 * thread-safe.
 *
 * {@snippet :
 * try (CsvReader reader = CsvReader.openReader(file, List.of("device_id", "rated_kw"))) {
 *     CsvReader.Column ratedKw = reader.getColumn("rated_kw");
 *     while (reader.nextRow()) {
 *         total += ratedKw.getDouble();
 *     }
 * }
 * }
 */
public final class CsvReader implements Closeable {
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(BoundedLineStream.MAX_LINE_BYTES)
                    .build())
            .enable(CsvParser.Feature.TRIM_SPACES)
            .build();
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d{1,3})?");
    private static final Pattern POSSIBLY_GROUPED = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final int MAX_EXACT_DIGIT_COUNT = 15;
    private static final int MAX_CACHE_SIZE = 50_000;

    private final String sourceName;
    private final CsvHeader header;
    private final List<String> requiredColumns;
    private final CsvParser parser;
    private final List<String> cells = new ArrayList<>();

    /** By column index, the untrimmed values of the current row that contain a line break. */
    private final Map<Integer, String> multilineCells = new HashMap<>();

    private final Set<String> requestedKeys = new HashSet<>();
    private final LastCharacterReader lines;
    private final long precedingLineCount;

    /** By column, the decimal mark of the earlier rows, or 0 if they had none. */
    private final char[] decimalMarks;

    private long lineNumber;

    /** The column in which the previous row had the name of the only required column, or -1. */
    private int requiredNameIndex = -1;

    private CsvReader(
            Reader lines,
            String sourceName,
            CsvHeader header,
            List<String> requiredColumns,
            long precedingLineCount,
            char[] decimalMarks)
            throws IOException {
        this.lines = new LastCharacterReader(lines);
        this.sourceName = sourceName;
        this.header = header;
        this.requiredColumns = requiredColumns;
        this.precedingLineCount = precedingLineCount;
        this.decimalMarks = decimalMarks;
        lineNumber = precedingLineCount;
        parser = createParser(this.lines, header.separator());
    }

    /** The header and the rows must agree on quotes, so both are read by this parser. */
    static CsvParser createParser(Reader input, char separator) throws IOException {
        CsvParser parser = FACTORY.createParser(input);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        return parser;
    }

    /** Opens {@code file} and reads its header. A required column may list alternatives, as in "a or b". */
    public static CsvReader openReader(Path file, List<String> requiredColumns) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new InvalidInputException(file + ": the file does not exist or is not readable");
        }
        return openReader(Files.newInputStream(file), file.toString(), requiredColumns);
    }

    /** Reads the header of {@code input}, which the reader then owns. Messages call it {@code sourceName}. */
    public static CsvReader openReader(InputStream input, String sourceName, List<String> requiredColumns)
            throws IOException {
        var lines = new BufferedReader(
                new InputStreamReader(new BoundedLineStream(input, sourceName), StandardCharsets.UTF_8), 1 << 16);
        try {
            CsvHeader header = CsvHeader.findHeader(lines, sourceName, requiredColumns);
            return new CsvReader(
                    lines,
                    sourceName,
                    header,
                    requiredColumns,
                    header.lastLineNumber(),
                    new char[header.columnKeys().size()]);
        } catch (IOException | RuntimeException e) {
            lines.close();
            throw e;
        }
    }

    /** Returns a view of one column in the current row. A column that the file lacks is empty in every row. */
    public Column getColumn(String name) {
        String key = CsvHeader.toKey(name);
        int index = header.columnKeys().indexOf(key);
        if (index != header.columnKeys().lastIndexOf(key)) {
            throw new InvalidInputException(
                    "%s, line %d: the header has the column %s twice".formatted(sourceName, header.lineNumber(), name));
        }
        requestedKeys.add(key);
        return new Column(name, index);
    }

    /** Returns the names in the header for which {@link #getColumn} was not called. */
    public List<String> getIgnoredColumns() {
        return findIgnoredColumns(_ -> true).stream().map(column -> column.name).toList();
    }

    /** Returns the ignored columns whose name, in lowercase letters and digits alone, satisfies {@code filter}. */
    public List<Column> findIgnoredColumns(Predicate<String> filter) {
        List<String> keys = header.columnKeys();
        return IntStream.range(0, keys.size())
                .filter(index -> !header.columnNames().get(index).isEmpty()
                        && !requestedKeys.contains(keys.get(index))
                        && filter.test(keys.get(index)))
                .mapToObj(index -> new Column(header.columnNames().get(index), index))
                .toList();
    }

    /** Returns the columns whose cell in the header is empty, each named by its position. */
    public List<Column> findUnnamedColumns() {
        return IntStream.range(0, header.columnNames().size())
                .filter(index -> header.columnNames().get(index).isEmpty())
                .mapToObj(index -> new Column("column " + (index + 1), index))
                .toList();
    }

    /**
     * Throws if the header lacks the optional column {@code name}, and an ignored column may be meant for it: its name is
     * a misspelling of {@code name}, or has a match of the regular expression {@code synonyms}.
     */
    public void checkNoNearMiss(String name, String synonyms) {
        String expectedKey = CsvHeader.toKey(name);
        List<Column> nearMisses = findIgnoredColumns(
                Pattern.compile(synonyms).asPredicate().or(key -> CsvHeader.isMisspelling(key, expectedKey)));
        if (!header.columnKeys().contains(expectedKey) && !nearMisses.isEmpty()) {
            throw createError(
                    header.lineNumber(),
                    "the column '%s' would be ignored; rename it to %s (converting any unit), or remove it"
                            .formatted(InvalidInputException.truncateValue(nearMisses.getFirst().name), name));
        }
    }

    /** Advances to the next row that has a value, and returns false at the end of the file. */
    public boolean nextRow() throws IOException {
        long previousLineNumber = lineNumber;
        try {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                if (readCells() && !isRepeatedHeader()) {
                    // A header such as "Home ID,ICD-10" passes for data until an identifier follows under its name.
                    if (CsvHeader.hasIdentifierAt(cells, requiredNameIndex)) {
                        throw createError(previousLineNumber, header.describeAmbiguity());
                    }
                    requiredNameIndex = header.findMisplacedName(cells, requiredColumns);
                    if (header.isPossibleHeader(cells, requiredColumns)) {
                        throw createError(header.describeAmbiguity());
                    }
                    return true;
                }
            }
            return false;
        } catch (JsonProcessingException e) {
            throw createError("malformed CSV in or after this row: " + e.getOriginalMessage());
        }
    }

    /** Returns whether the current row ends before a column for which {@link #getColumn} was called. */
    public boolean lacksRequestedCell() {
        List<String> keys = header.columnKeys();
        return cells.size() < keys.size()
                && keys.subList(cells.size(), keys.size()).stream().anyMatch(requestedKeys::contains);
    }

    /** Returns whether the current row ends before the header does. */
    public boolean lacksCell() {
        return cells.size() < header.columnKeys().size();
    }

    /** Call it after {@link #nextRow} has returned false. */
    public boolean endsWithoutLineBreak() {
        return lines.hasUnterminatedLine();
    }

    /** Returns the number of columns in the header, those without a name included. */
    public int getColumnCount() {
        return header.columnKeys().size();
    }

    /** Returns the line, counted from 1, on which the current row starts. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Creates an error for the current row, prefixed with the source and line. */
    public InvalidInputException createError(String message) {
        return createError(lineNumber, message);
    }

    public InvalidInputException createError(long errorLineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(sourceName, errorLineNumber, message));
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** Takes over the rows of a reader that has read none. */
    CsvBlockSplitter splitRows(int blockChars) {
        return new CsvBlockSplitter(lines, sourceName, header, blockChars);
    }

    /** Returns a reader of {@code block} that continues from {@link #getDecimalMarks}. Any thread may call it. */
    CsvReader openBlock(CsvBlockSplitter.Block block, String marks) throws IOException {
        return new CsvReader(
                new CharArrayReader(block.text(), 0, block.length()),
                sourceName,
                header,
                requiredColumns,
                block.precedingLineCount(),
                marks.toCharArray());
    }

    /** Returns the only state that earlier rows leave for later ones. */
    String getDecimalMarks() {
        return new String(decimalMarks);
    }

    private boolean readCells() throws IOException {
        cells.clear();
        multilineCells.clear();
        boolean hasValue = false;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            if (cells.isEmpty()) {
                lineNumber = precedingLineCount + parser.currentTokenLocation().getLineNr();
            }
            String text = parser.getText();
            if (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0) {
                multilineCells.putIfAbsent(cells.size(), text);
            }
            String cell = PADDING.trimFrom(text);
            hasValue |= !cell.isEmpty();
            if (cells.size() < header.columnKeys().size()) {
                cells.add(cell);
            } else if (!cell.isEmpty()) {
                throw createError(
                        "the row has more values than the %d columns of the header; quote values that contain '%c'"
                                .formatted(header.columnKeys().size(), header.separator()));
            }
        }
        if (!multilineCells.isEmpty() && !requiredColumns.isEmpty()) {
            QuotedRows.findRepeatedColumn(header, requiredColumns.getFirst(), cells, multilineCells)
                    .ifPresent(name -> {
                        throw createError(
                                ("a double quote joins several lines that each have a %s into one row; remove that quote,"
                                                + " or the line breaks if the lines are one value")
                                        .formatted(name));
                    });
        }
        return hasValue;
    }

    private boolean isRepeatedHeader() {
        for (int index = 0; index < cells.size(); index++) {
            if (!CsvHeader.toKey(cells.get(index)).equals(header.columnKeys().get(index))) {
                return false;
            }
        }
        return cells.size() == header.columnKeys().size();
    }

    /** One column of the current row. */
    public final class Column {
        private final String name;
        private final int index;
        private final Map<String, Instant> instantCache = new HashMap<>();
        private final Map<String, List<Instant>> occurrenceCache = new HashMap<>();
        private final Map<String, Double> numberCache = new HashMap<>();

        private Column(String name, int index) {
            this.name = name;
            this.index = index;
        }

        public String getName() {
            return name;
        }

        /** Returns the trimmed value, in which invalid UTF-8 is replaced, for a column that need not be readable. */
        public String getRawText() {
            return index >= 0 && index < cells.size() ? cells.get(index) : "";
        }

        /** Returns whether the header has this column. */
        public boolean isPresent() {
            return index >= 0;
        }

        public boolean isEmpty() {
            return getOptionalText().isEmpty();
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

        /**
         * Returns a finite number with a decimal point or comma. A column must keep to one decimal mark, so that a
         * thousands separator is never read as one.
         */
        public double getDouble() {
            String text = getText();
            double plain = parsePlainNumber(text);
            if (!Double.isNaN(plain)) {
                return plain;
            }
            if (numberCache.size() >= MAX_CACHE_SIZE) {
                numberCache.clear();
            }
            return numberCache.computeIfAbsent(text, this::parseDouble);
        }

        /** Parses digits with at most one point, if earlier rows have settled on that mark. Returns NaN for other text. */
        private double parsePlainNumber(String text) {
            long digits = 0;
            int pointPosition = -1;
            for (int position = 0; position < text.length(); position++) {
                char character = text.charAt(position);
                if (character >= '0' && character <= '9' && position < MAX_EXACT_DIGIT_COUNT) {
                    digits = 10 * digits + (character - '0');
                } else if (character == '.' && decimalMarks[index] == '.' && pointPosition < 0 && position > 0) {
                    pointPosition = position;
                } else {
                    return Double.NaN;
                }
            }
            // Both operands are exact, so the quotient is the nearest double.
            return (double) digits
                    / (double) LongMath.pow(10, pointPosition < 0 ? 0 : text.length() - pointPosition - 1);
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
                    && header.separator() != ';'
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
        public double getUngroupedDouble() {
            String text = getText();
            Long integer = Longs.tryParse(text);
            if (integer != null) {
                return integer.doubleValue();
            }
            if (decimalMarks[index] == 0
                    && header.separator() != ','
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

        /**
         * Returns a date and time.
         *
         * @param zone the time zone of values without a UTC offset, the same in every call; null requires an offset
         */
        public Instant getInstant(@Nullable ZoneId zone) {
            String text = getText();
            if (instantCache.size() >= MAX_CACHE_SIZE) {
                instantCache.clear();
            }
            try {
                return instantCache.computeIfAbsent(text, _ -> Timestamps.parseTimestamp(text, zone));
            } catch (IllegalArgumentException e) {
                throw createError(String.valueOf(e.getMessage()));
            }
        }

        /**
         * Returns the instants that a date and time can mean: two for a local time in the hour that an autumn clock
         * change repeats, none in the hour that a spring change skips, and otherwise one. Both arguments must be the same in every call.
         *
         * @param zone see {@link #getInstant}
         * @param dateFormat null refuses a date whose order of day and month is ambiguous
         */
        public List<Instant> getOccurrences(@Nullable ZoneId zone, @Nullable DateFormat dateFormat) {
            if (occurrenceCache.size() >= MAX_CACHE_SIZE) {
                occurrenceCache.clear();
            }
            return occurrenceCache.computeIfAbsent(getText(), text -> {
                try {
                    return Timestamps.parseOccurrences(text, zone, dateFormat);
                } catch (IllegalArgumentException e) {
                    throw createError(String.valueOf(e.getMessage()));
                }
            });
        }

        /** Creates the error "SOURCE, line N: COLUMN='VALUE' {@code predicate}". */
        public InvalidInputException createError(String predicate) {
            return CsvReader.this.createError(
                    "%s='%s' %s".formatted(name, InvalidInputException.truncateValue(getOptionalText()), predicate));
        }
    }
}
