package io.gridshed.client.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.gridshed.client.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The header row of a CSV file: the first record that holds every required column under some separator.
 *
 * @param lineNumber the line on which it starts
 * @param lastLineNumber the last line before the rows; a quoted name may hold line breaks
 * @param columnKeys the column names as {@link #toKey} normalizes them
 */
record CsvHeader(
        char separator, long lineNumber, long lastLineNumber, List<String> columnNames, List<String> columnKeys) {
    private static final int MAX_TITLE_LINE_COUNT = 100;
    private static final int MAX_HEADER_CHARS = BoundedLineStream.MAX_LINE_BYTES;
    private static final char BYTE_ORDER_MARK = '\uFEFF';
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final Pattern LINE_BREAK = Pattern.compile("\r\n|[\r\n]");
    private static final CharMatcher SIGNIFICANT = CharMatcher.forPredicate(Character::isLetterOrDigit);

    /** A word with a digit, unless it is a numbered column name such as "Phone1". */
    private static final Pattern IDENTIFIER = Pattern.compile("(?!.*\\p{L}{3}_?\\d$)(?=.*\\d)[^\\s,;|]+");

    /** Under a wrong separator, quotes stay in the names, or several columns are read as one. */
    private static final Comparator<CsvHeader> BEST_FIT_FIRST = Comparator.comparingInt(
                    (CsvHeader header) -> CharMatcher.is('"').countIn(String.join("", header.columnNames())))
            .thenComparingInt(header -> -header.columnNames().size());

    /** Consumes {@code lines} up to and including the header. */
    static CsvHeader findHeader(BufferedReader lines, String sourceName, List<String> requiredColumns)
            throws IOException {
        List<String> fewestMissing = requiredColumns;
        long closestLineNumber = 0;
        for (long lineNumber = 1; lineNumber <= MAX_TITLE_LINE_COUNT; lineNumber++) {
            for (CsvHeader header : peekCandidates(lines, lineNumber)) {
                List<String> missing = findMissingColumns(header.columnKeys(), requiredColumns);
                if (missing.isEmpty()) {
                    header.skipLines(lines);
                    return requiredColumns.size() == 1
                            ? header.skipIfTitle(lines, sourceName, requiredColumns)
                            : header;
                }
                if (missing.size() < fewestMissing.size()) {
                    fewestMissing = missing;
                    closestLineNumber = lineNumber;
                }
            }
            if (lines.readLine() == null) {
                break;
            }
        }
        if (closestLineNumber > 0) {
            throw new InvalidInputException("%s, line %d: the header lacks the required column %s"
                    .formatted(sourceName, closestLineNumber, String.join(", ", fewestMissing)));
        }
        throw new InvalidInputException("%s: no header with the columns %s in lines 1 to %d; expected CSV text in UTF-8"
                .formatted(sourceName, String.join(", ", requiredColumns), MAX_TITLE_LINE_COUNT));
    }

    /** Returns whether {@code cells} have the name of the only required column, and cannot be told to be a row of data. */
    boolean isPossibleHeader(List<String> cells, List<String> requiredColumns) {
        return requiredColumns.size() == 1
                && cells.stream().anyMatch(cell -> isRequiredName(cell, requiredColumns))
                && (hasLabel(requiredColumns) || !hasIdentifier(cells, requiredColumns));
    }

    /** Returns the index of a cell that has the name of the only required column, and is in another column, or -1. */
    int findMisplacedName(List<String> cells, List<String> requiredColumns) {
        return requiredColumns.size() != 1
                ? -1
                : IntStream.range(0, cells.size())
                        .filter(index -> isRequiredName(cells.get(index), requiredColumns)
                                && !isRequiredName(columnNames.get(index), requiredColumns))
                        .findFirst()
                        .orElse(-1);
    }

    static boolean hasIdentifierAt(List<String> cells, int index) {
        return index >= 0
                && index < cells.size()
                && IDENTIFIER.matcher(cells.get(index)).matches();
    }

    String describeAmbiguity() {
        return "the row is another header than that on line %d; remove the title or this column name, or split the file"
                .formatted(lineNumber);
    }

    private static boolean isRequiredName(String cell, List<String> requiredColumns) {
        return findMissingColumns(List.of(toKey(cell)), requiredColumns).isEmpty();
    }

    private IntStream streamRequiredIndexes(List<String> requiredColumns) {
        return IntStream.range(0, columnNames.size())
                .filter(index -> isRequiredName(columnNames.get(index), requiredColumns));
    }

    /** Returns the elements of {@code cells} in the required column. */
    private Stream<String> streamRequiredCells(List<String> cells, List<String> requiredColumns) {
        return streamRequiredIndexes(requiredColumns)
                .filter(index -> index < cells.size())
                .mapToObj(cells::get);
    }

    private boolean hasIdentifier(List<String> cells, List<String> requiredColumns) {
        return streamRequiredCells(cells, requiredColumns).anyMatch(IDENTIFIER.asMatchPredicate());
    }

    /** Returns whether the required name is the value of a label, as in "Sorted by:,Home ID". */
    private boolean hasLabel(List<String> requiredColumns) {
        return streamRequiredIndexes(requiredColumns)
                .anyMatch(index -> index > 0
                        && columnNames.get(index - 1).endsWith(":")
                        && !columnNames.get(index).endsWith(":"));
    }

    private boolean isTitleOf(CsvHeader next, List<String> requiredColumns) {
        return !hasIdentifier(next.columnNames(), requiredColumns)
                && (hasLabel(requiredColumns)
                        || columnNames.size() == 1
                        || streamRequiredCells(next.columnNames(), requiredColumns)
                                .anyMatch(cell -> isRequiredName(cell, requiredColumns)));
    }

    /**
     * A title can hold one required column, and so can a cell of the first row. Returns the next record with a value if this
     * one is its title, and throws if either of the two can be the header.
     */
    private CsvHeader skipIfTitle(BufferedReader lines, String sourceName, List<String> requiredColumns)
            throws IOException {
        long nextLineNumber = lastLineNumber + 1;
        while (true) {
            List<CsvHeader> candidates = peekCandidates(lines, nextLineNumber);
            boolean isDataRow = !hasLabel(requiredColumns)
                    && candidates.stream()
                            .anyMatch(next -> next.separator() == separator
                                    && hasIdentifier(next.columnNames(), requiredColumns));
            for (CsvHeader next : candidates) {
                if (!isDataRow && isPossibleHeader(next.columnNames(), requiredColumns)) {
                    if (!isTitleOf(next, requiredColumns)) {
                        throw new InvalidInputException(
                                "%s, line %d: %s".formatted(sourceName, nextLineNumber, describeAmbiguity()));
                    }
                    next.skipLines(lines);
                    return next;
                }
            }
            boolean isEmptyLine = candidates.stream()
                    .anyMatch(next -> next.separator() == separator
                            && next.lastLineNumber() == next.lineNumber()
                            && String.join("", next.columnNames()).isEmpty());
            if (!isEmptyLine || nextLineNumber > MAX_TITLE_LINE_COUNT || lines.readLine() == null) {
                return new CsvHeader(separator, lineNumber, nextLineNumber - 1, columnNames, columnKeys);
            }
            nextLineNumber++;
        }
    }

    private void skipLines(BufferedReader lines) throws IOException {
        for (long skipped = lineNumber; skipped <= lastLineNumber; skipped++) {
            lines.readLine();
        }
    }

    /** Parses the next record under each separator, and consumes only a byte-order mark. */
    private static List<CsvHeader> peekCandidates(BufferedReader lines, long lineNumber) throws IOException {
        lines.mark(1);
        if (lines.read() != BYTE_ORDER_MARK) {
            lines.reset();
        }
        List<CsvHeader> candidates = new ArrayList<>();
        for (char separator : SEPARATORS) {
            lines.mark(MAX_HEADER_CHARS + 1);
            parseRecord(lines, separator, lineNumber).ifPresent(candidates::add);
            lines.reset();
        }
        candidates.sort(BEST_FIT_FIRST);
        return candidates;
    }

    /** Returns nothing for a malformed record, such as a title with an unclosed quote. */
    private static Optional<CsvHeader> parseRecord(Reader input, char separator, long lineNumber) throws IOException {
        var prefix = new PrefixReader(input);
        List<String> names = new ArrayList<>();
        long lastLineNumber = lineNumber;
        try (CsvParser parser = CsvReader.createParser(prefix, separator)) {
            parser.nextToken();
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                lastLineNumber += LINE_BREAK.matcher(parser.getText()).results().count();
                names.add(CharMatcher.whitespace().trimAndCollapseFrom(parser.getText(), ' '));
            }
        } catch (JsonProcessingException _) {
            return Optional.empty();
        }
        return prefix.isTruncated
                ? Optional.empty()
                : Optional.of(new CsvHeader(
                        separator,
                        lineNumber,
                        lastLineNumber,
                        names,
                        names.stream().map(CsvHeader::toKey).toList()));
    }

    private static List<String> findMissingColumns(List<String> columnKeys, List<String> requiredColumns) {
        return requiredColumns.stream()
                .filter(column -> Splitter.on(" or ")
                        .splitToStream(column)
                        .map(CsvHeader::toKey)
                        .noneMatch(columnKeys::contains))
                .toList();
    }

    /** Returns whether the keys differ by one added, missing or replaced character, or by two transposed ones. */
    static boolean isMisspelling(String key, String expectedKey) {
        int prefixLength = Strings.commonPrefix(key, expectedKey).length();
        int suffixLength = Strings.commonSuffix(key.substring(prefixLength), expectedKey.substring(prefixLength))
                .length();
        String actual = key.substring(prefixLength, key.length() - suffixLength);
        String expected = expectedKey.substring(prefixLength, expectedKey.length() - suffixLength);
        return Math.max(actual.length(), expected.length()) <= 1
                || (actual.length() == 2 && expected.contentEquals(new StringBuilder(actual).reverse()));
    }

    /** Drops letter case, quotes, spaces, punctuation and a byte-order mark: "Rated (kW)" equals "rated_kw". */
    static String toKey(String name) {
        return SIGNIFICANT.retainFrom(name).toLowerCase(Locale.ROOT);
    }

    /** Ends after {@link #MAX_HEADER_CHARS}, so that the mark of its source stays valid, and leaves the source open. */
    private static final class PrefixReader extends Reader {
        private final Reader source;
        private int remainingChars = MAX_HEADER_CHARS;
        private boolean isTruncated;

        PrefixReader(Reader source) {
            this.source = source;
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            isTruncated = remainingChars == 0;
            int charCount = isTruncated ? -1 : source.read(buffer, offset, Math.min(length, remainingChars));
            remainingChars -= Math.max(charCount, 0);
            return charCount;
        }

        @Override
        public void close() {}
    }
}
