package io.gridshed.client.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.gridshed.client.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/**
 * The header row of a CSV file: the first line that holds every required column under some separator.
 *
 * @param columnKeys the column names as {@link #toKey} normalizes them
 */
record CsvHeader(char separator, long lineNumber, List<String> columnNames, List<String> columnKeys) {
    private static final int MAX_TITLE_LINE_COUNT = 100;
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final CharMatcher DECORATION = CharMatcher.whitespace().or(CharMatcher.anyOf("\"\uFEFF"));
    private static final CharMatcher SIGNIFICANT = CharMatcher.forPredicate(Character::isLetterOrDigit);

    /** Consumes {@code lines} up to and including the header. */
    static CsvHeader findHeader(BufferedReader lines, String sourceName, List<String> requiredColumns)
            throws IOException {
        List<String> fewestMissing = requiredColumns;
        long closestLineNumber = 0;
        String line;
        for (long lineNumber = 1;
                lineNumber <= MAX_TITLE_LINE_COUNT && (line = lines.readLine()) != null;
                lineNumber++) {
            for (char separator : SEPARATORS) {
                List<String> names =
                        Splitter.on(separator).trimResults(DECORATION).splitToList(line);
                List<String> keys = names.stream().map(CsvHeader::toKey).toList();
                List<String> missing = requiredColumns.stream()
                        .filter(column -> Splitter.on(" or ")
                                .splitToStream(column)
                                .map(CsvHeader::toKey)
                                .noneMatch(keys::contains))
                        .toList();
                if (missing.isEmpty()) {
                    return new CsvHeader(separator, lineNumber, names, keys);
                }
                if (missing.size() < fewestMissing.size()) {
                    fewestMissing = missing;
                    closestLineNumber = lineNumber;
                }
            }
        }
        if (closestLineNumber > 0) {
            throw new InvalidInputException("%s, line %d: the header lacks the required column %s"
                    .formatted(sourceName, closestLineNumber, String.join(", ", fewestMissing)));
        }
        throw new InvalidInputException("%s: no header with the columns %s in lines 1 to %d; expected CSV text in UTF-8"
                .formatted(sourceName, String.join(", ", requiredColumns), MAX_TITLE_LINE_COUNT));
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
}
