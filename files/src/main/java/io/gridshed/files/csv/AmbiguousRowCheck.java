package io.gridshed.files.csv;

import static io.gridshed.files.csv.ValueFormats.computeFormat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.files.format.InvalidInputException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A row with a quoted separator and an empty last value is also a row with two stray quotes and a surplus separator. This refuses a
 * medical list if such a row would then protect another home or device, or protect its own for longer.
 */
public final class AmbiguousRowCheck {
    private static final Pattern NOTE_COLUMN_NAME = Pattern.compile("(?i).*\\b(note|comment|remark)s?");

    /** A column with this many values, none of which is a date, holds no dates. */
    private static final int MIN_SAMPLE_COUNT = 3;

    private final CsvReader reader;
    private final List<Column> idColumns;
    private final Column ends;
    private final Predicate<String> isEnrolled;
    private final BitSet noteIndexes = new BitSet();
    private final BitSet dateIndexes = new BitSet();
    private final int[] valueCounts;

    /** By column, the number of rows that quote a separator in it. */
    private final int[] quotedCounts;

    private final List<Multiset<String>> idFormats = new ArrayList<>();
    private final List<Ambiguity> ambiguities = new ArrayList<>();

    private record Values(List<String> ids, String end) {}

    /**
     * @param unquoted the values without the quotes of the cell at {@code quotedIndex}
     * @param shift the number of columns by which the values after that cell then move
     */
    private record Ambiguity(long lineNumber, Values quoted, Values unquoted, int quotedIndex, int shift) {}

    public AmbiguousRowCheck(
            CsvReader reader, List<Column> idColumns, Column ends, List<Column> reasons, Predicate<String> isEnrolled) {
        this.reader = reader;
        this.idColumns = idColumns;
        this.ends = ends;
        this.isEnrolled = isEnrolled;
        valueCounts = new int[reader.getColumnCount()];
        quotedCounts = new int[reader.getColumnCount()];
        idColumns.forEach(_ -> idFormats.add(HashMultiset.create()));
        Stream.concat(
                        reasons.stream(),
                        reader.listUndeclaredColumns().stream()
                                .filter(column -> NOTE_COLUMN_NAME
                                        .matcher(column.getName())
                                        .matches()))
                .forEach(column -> noteIndexes.set(column.getIndex()));
    }

    /** Adds the reader's current row. */
    public void addRow() {
        Values quoted = readValues();
        for (int position = 0; position < idColumns.size(); position++) {
            idFormats.get(position).add(computeFormat(quoted.ids().get(position)));
        }
        List<String> cells = reader.getCells();
        for (int index = 0; index < Math.min(cells.size(), valueCounts.length); index++) {
            String cell = cells.get(index);
            valueCounts[index] += cell.isEmpty() ? 0 : 1;
            quotedCounts[index] += cell.indexOf(reader.getSeparator()) < 0 ? 0 : 1;
            dateIndexes.set(index, dateIndexes.get(index) || ValueFormats.isDate(cell));
        }
        if (!reader.getMapping().exactQuotes()) {
            reader.forEachOtherReading(quotedIndex -> {
                Values unquoted = readValues();
                if (!unquoted.equals(quoted)) {
                    ambiguities.add(new Ambiguity(
                            reader.getLineNumber(),
                            quoted,
                            unquoted,
                            quotedIndex,
                            reader.getCells().size() - cells.size()));
                }
            });
        }
    }

    public Set<String> getIdFormats() {
        return idFormats.stream()
                .flatMap(formats -> formats.elementSet().stream())
                .collect(Collectors.toSet());
    }

    /** @param parseEnd returns {@link Instant#MAX} for no end, and nothing for an invalid one */
    public void checkRows(Function<String, Optional<Instant>> parseEnd, Instant now) {
        for (Ambiguity row : ambiguities) {
            Instant unquotedEnd = parseEnd.apply(row.unquoted().end()).orElse(Instant.MIN);
            Instant quotedEnd = parseEnd.apply(row.quoted().end()).orElseThrow();
            if (!unquotedEnd.isAfter(now)) {
                continue;
            }
            // The source quotes such values if another row has one too.
            boolean isUsual = quotedCounts[row.quotedIndex()] > 1;
            for (int position = 0; position < idColumns.size(); position++) {
                String id = row.unquoted().ids().get(position);
                String quotedId = row.quoted().ids().get(position);
                if (id.isEmpty()) {
                    continue;
                }
                if (!id.equals(quotedId)) {
                    if (mayBeIdentifier(id, quotedId, idFormats.get(position), isUsual)) {
                        throw createError(row, idColumns.get(position), id);
                    }
                } else if (unquotedEnd.isAfter(quotedEnd)
                        && !(isUsual && quotedEnd.isAfter(now))
                        && mayHaveDates(ends.getIndex() + row.shift())) {
                    throw createError(row, ends, row.unquoted().end());
                }
            }
        }
    }

    private boolean mayBeIdentifier(String id, String quotedId, Multiset<String> formats, boolean isUsual) {
        boolean fitsList = formats.count(computeFormat(quotedId)) > 1 || isEnrolled.test(quotedId);
        return isEnrolled.test(id) || (formats.contains(computeFormat(id)) && !(isUsual && fitsList));
    }

    private boolean mayHaveDates(int index) {
        return index < valueCounts.length
                && (dateIndexes.get(index) || (valueCounts[index] < MIN_SAMPLE_COUNT && !noteIndexes.get(index)));
    }

    private Values readValues() {
        return new Values(idColumns.stream().map(Column::getRawText).toList(), ends.getRawText());
    }

    private InvalidInputException createError(Ambiguity row, Column column, String value) {
        return reader.createError(
                row.lineNumber(),
                "the row is ambiguous. Without the double quotes in column %d, it is also valid, and has %s='%s'. Remove stray quotes. If they are right, pass --mapping with {exact_quotes: true}"
                        .formatted(
                                row.quotedIndex() + 1, column.getName(), InvalidInputException.truncateValue(value)));
    }
}
