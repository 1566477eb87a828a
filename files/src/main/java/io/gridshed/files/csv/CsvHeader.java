package io.gridshed.files.csv;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.gridshed.files.csv.CsvRecords.CsvRecord;
import io.gridshed.files.format.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The header of a CSV file: the first record that has every required column under some separator. Thread-safe. */
final class CsvHeader {
    private static final int MAX_TITLE_LINE_COUNT = 100;
    private static final int MAX_LISTED_NAME_COUNT = 20;
    private static final CharMatcher SIGNIFICANT = CharMatcher.forPredicate(Character::isLetterOrDigit);

    /** Under a wrong separator, quotes stay in the names, or several columns are read as one. */
    private static final Comparator<CsvHeader> BEST_FIT_FIRST = Comparator.comparingInt(
                    (CsvHeader header) -> header.listMissingColumns().size())
            .thenComparingInt(header -> CharMatcher.is('"').countIn(String.join("", header.record.cells())))
            .thenComparingInt(header -> -header.keys.size());

    final CsvRecord record;
    final char separator;
    final ColumnMapping mapping;
    final List<String> requiredColumns;

    /** The column names as {@link #toKey} normalizes them. */
    final List<String> keys;

    private final Map<String, List<Integer>> indexesByMeaning = new ConcurrentHashMap<>();

    CsvHeader(CsvRecord record, char separator, ColumnMapping mapping, List<String> requiredColumns) {
        this.record = record;
        this.separator = separator;
        this.mapping = mapping;
        this.requiredColumns = requiredColumns;
        keys = IntStream.range(0, record.cells().size())
                .mapToObj(index -> toKey(getName(index)))
                .toList();
    }

    /** Moves the lines of {@code text} that precede the header to {@code titleLines}. */
    static CsvHeader findHeader(
            BufferedReader text,
            String sourceName,
            ColumnMapping mapping,
            List<String> requiredColumns,
            List<String> titleLines)
            throws IOException {
        String defect = ": no header with the columns %s in lines 1 to %d; expected CSV text in UTF-8"
                .formatted(String.join(", ", requiredColumns), MAX_TITLE_LINE_COUNT);
        List<String> fewestMissing = requiredColumns;
        List<CsvHeader> candidates = new ArrayList<>();
        for (int lineNumber = 1; lineNumber <= MAX_TITLE_LINE_COUNT; lineNumber++) {
            String prefix = peekPrefix(text);
            Optional<CsvHeader> header = requireNonNullElse(mapping.headerLine(), lineNumber) == lineNumber
                    ? parseHeader(prefix, lineNumber, mapping, requiredColumns)
                    : Optional.empty();
            List<String> missing = header.map(CsvHeader::listMissingColumns).orElse(requiredColumns);
            if (header.filter(found -> String.join("", found.record.cells()).contains("\0"))
                    .isPresent()) {
                throw new InvalidInputException(
                        "%s, line %d: the text has NUL characters, as UTF-16 does; save the file as CSV in UTF-8"
                                .formatted(sourceName, lineNumber));
            }
            if (missing.isEmpty() && header.isPresent()) {
                return header.get();
            }
            header.ifPresent(candidates::add);
            if (missing.size() < fewestMissing.size()) {
                fewestMissing = missing;
                defect = ", line %d: the header lacks the required column %s"
                        .formatted(lineNumber, String.join(", ", missing));
            }
            if (!CsvRecords.LINE_BREAK.matcher(prefix).find()) {
                break;
            }
            titleLines.add(text.readLine());
        }
        String meaning =
                splitMeanings(Iterables.getFirst(fewestMissing, "")).findFirst().orElseThrow();
        throw new InvalidInputException("%s%s%s. If a column has another name, pass --mapping with %s"
                .formatted(
                        sourceName, defect, describeClosest(candidates), ColumnMapping.formatColumn("NAME", meaning)));
    }

    /** Names the columns of the first line with the fewest missing columns, and of those with the most. */
    private static String describeClosest(List<CsvHeader> candidates) {
        return candidates.stream()
                .min(Comparator.comparingInt((CsvHeader header) ->
                                header.listMissingColumns().size())
                        .thenComparingInt(header -> -header.keys.size()))
                .map(header -> IntStream.range(0, Math.min(header.keys.size(), MAX_LISTED_NAME_COUNT))
                        .mapToObj(index -> "'" + InvalidInputException.truncateValue(header.getName(index)) + "'")
                        .collect(Collectors.joining(
                                ", ",
                                ". The columns found are ",
                                header.keys.size() > MAX_LISTED_NAME_COUNT ? " and more" : "")))
                .orElse("");
    }

    /** Returns the position, as in "column 3", for a column without a name. */
    String getName(int index) {
        String name = CharMatcher.whitespace().collapseFrom(record.getCell(index), ' ');
        return name.isEmpty() ? "column " + (index + 1) : name;
    }

    Optional<String> findMappedMeaning(int index) {
        return ColumnMapping.findEntry(mapping.columns(), keys.get(index));
    }

    /** Returns the columns that have {@code meaning}, in the order of {@link #getPrecedence}. */
    List<Integer> listIndexes(String meaning) {
        return indexesByMeaning.computeIfAbsent(
                meaning,
                _ -> IntStream.range(0, keys.size())
                        .boxed()
                        .filter(index -> findMappedMeaning(index)
                                .map(meaning::equals)
                                .orElseGet(() -> KnownColumns.TABLE.isKnownName(keys.get(index), meaning)))
                        .sorted(Comparator.comparingInt(index -> getPrecedence(index, meaning)))
                        .toList());
    }

    /** A mapped column comes first, then one with the meaning's own name, then one with another known name. */
    int getPrecedence(int index, String meaning) {
        return findMappedMeaning(index).isPresent() ? 0 : keys.get(index).equals(toKey(meaning)) ? 1 : 2;
    }

    /** Returns, for each required column that is no constant, the indexes of its alternatives. */
    List<List<Integer>> listRequiredIndexes() {
        return requiredColumns.stream()
                .map(column -> splitMeanings(column)
                        .flatMap(meaning -> listIndexes(meaning).stream())
                        .toList())
                .filter(indexes -> !indexes.isEmpty())
                .toList();
    }

    List<String> listMissingColumns() {
        return requiredColumns.stream()
                .filter(column -> splitMeanings(column)
                        .allMatch(meaning -> listIndexes(meaning).isEmpty()
                                && !mapping.constants().containsKey(meaning)))
                .toList();
    }

    /** Drops letter case, quotes, spaces, punctuation and a byte-order mark: "Rated (kW)" equals "rated_kw". */
    static String toKey(String name) {
        return SIGNIFICANT.retainFrom(name).toLowerCase(Locale.ROOT);
    }

    private static Stream<String> splitMeanings(String requiredColumn) {
        return Splitter.on(" or ").splitToStream(requiredColumn);
    }

    private static Optional<CsvHeader> parseHeader(
            String text, long lineNumber, ColumnMapping mapping, List<String> requiredColumns) throws IOException {
        List<CsvHeader> candidates = new ArrayList<>();
        for (char separator : List.of(',', ';', '\t', '|')) {
            try {
                CsvRecord record = new CsvRecords(Reader.of(text), separator, lineNumber, 0).readRecord();
                if (record != null) {
                    candidates.add(new CsvHeader(record, separator, mapping, requiredColumns));
                }
            } catch (JsonProcessingException _) {
                // A title may have an unclosed quote.
            }
        }
        return candidates.stream().min(BEST_FIT_FIRST);
    }

    /** Returns as much text as a header may have, and consumes only a byte-order mark. */
    static String peekPrefix(BufferedReader text) throws IOException {
        CharBuffer prefix = CharBuffer.allocate(1 << 16);
        text.mark(prefix.capacity() + 1);
        while (prefix.hasRemaining() && text.read(prefix) >= 0) {}
        text.reset();
        int markLength = (int) text.skip(prefix.get(0) == '\uFEFF' ? 1 : 0);
        return prefix.flip().position(markLength).toString();
    }
}
