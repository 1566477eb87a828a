package io.gridshed.client.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Detects rows that two stray quotes have joined into one value, which is valid CSV and would drop those rows silently. */
final class QuotedRows {
    private static final Splitter LINE_SPLITTER = Splitter.on(CharMatcher.anyOf("\r\n"));
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher ALPHANUMERIC = CharMatcher.forPredicate(Character::isLetterOrDigit);

    /** Exceeds the length of any valid identifier, and bounds the cost of a comparison. */
    private static final int MAX_IDENTIFIER_LENGTH = 256;

    private QuotedRows() {}

    /**
     * Returns the column in which several lines of one row would each have an identifier if the quotes were absent.
     *
     * @param identifierColumns alternative names, as in "a or b"
     * @param multilineCells by column index, the untrimmed values that contain a line break; not empty
     */
    static Optional<String> findRepeatedColumn(
            CsvHeader header, String identifierColumns, List<String> cells, Map<Integer, String> multilineCells) {
        char separator = header.separator();
        String unquotedText = IntStream.range(0, cells.size())
                .mapToObj(index ->
                        multilineCells.getOrDefault(index, cells.get(index).replace(separator, ' ')))
                .collect(Collectors.joining(String.valueOf(separator)));
        int quoteIndex = Collections.min(multilineCells.keySet());
        for (String name : Splitter.on(" or ").split(identifierColumns)) {
            int index = header.columnKeys().indexOf(CsvHeader.toKey(name));
            if (index < 0 || index >= cells.size() || cells.get(index).isEmpty()) {
                continue;
            }
            String identifier = LINE_SPLITTER.split(cells.get(index)).iterator().next();
            long rowCount = LINE_SPLITTER
                    .splitToStream(unquotedText)
                    .map(Splitter.on(separator).trimResults()::splitToList)
                    .filter(values ->
                            values.size() > Math.max(index, quoteIndex) && hasSameFormat(identifier, values.get(index)))
                    .count();
            if (rowCount > 1) {
                return Optional.of(name);
            }
        }
        return Optional.empty();
    }

    /** Distinguishes a second identifier from a part of an address or a note, such as a street or a date. */
    private static boolean hasSameFormat(String identifier, String value) {
        return identifier.length() <= MAX_IDENTIFIER_LENGTH
                && DIGIT.matchesAnyOf(identifier)
                && DIGIT.matchesAnyOf(value)
                && ALPHANUMERIC.collapseFrom(identifier, 'x').equals(ALPHANUMERIC.collapseFrom(value, 'x'))
                && (identifier.length() == value.length()
                        || DIGIT.matches(identifier.charAt(0)) == DIGIT.matches(value.charAt(0)));
    }
}
