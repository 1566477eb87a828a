package io.gridshed.center.devices;

import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.KnownColumns;
import io.gridshed.files.format.InvalidInputException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Counts the kinds of values in an unknown column of a device file. Few homes are protected, so a protection in unknown words is a
 * flag or a short code that separates a few rows from the others. See journal/bugs/protection-in-unknown-words.md.
 */
final class MarkerCounts {
    /** A column marks few rows if it marks one row, or at most one in this many. */
    private static final int MIN_ROWS_PER_MARKER = 4;

    private static final Pattern SHORT_CODE = Pattern.compile("\\p{Lu}[\\p{Lu}\\d]{0,3}|[*!✓✔]+");
    private static final int MAX_MARKER_LENGTH = 12;

    private enum ValueKind {
        EMPTY,
        NO,
        YES,
        CODE,
        OTHER
    }

    private record Example(long lineNumber, String text) {}

    private final int[] rowCountByKind = new int[ValueKind.values().length];

    /** The first value of each kind of marker whose device is not exempt. */
    private final Map<ValueKind, Example> exampleByKind = new EnumMap<>(ValueKind.class);

    private String previousText = "";
    private ValueKind previousKind = ValueKind.EMPTY;

    void addValue(String text, long lineNumber, BooleanSupplier isExempt) {
        if (!text.equals(previousText)) {
            previousText = text;
            previousKind = classifyValue(text);
        }
        rowCountByKind[previousKind.ordinal()]++;
        if (previousKind != ValueKind.OTHER && !exampleByKind.containsKey(previousKind) && !isExempt.getAsBoolean()) {
            exampleByKind.put(previousKind, new Example(lineNumber, text));
        }
    }

    /** Adds the counts of later rows, and returns this object. */
    MarkerCounts addCounts(MarkerCounts later) {
        for (int index = 0; index < rowCountByKind.length; index++) {
            rowCountByKind[index] += later.rowCountByKind[index];
        }
        later.exampleByKind.forEach(exampleByKind::putIfAbsent);
        return this;
    }

    /** Call it after the last row, so that a known word in such a column is reported before the suggested mapping can hide it. */
    static void checkColumns(CsvReader reader, Map<String, MarkerCounts> countsByName) {
        List<String> names = new ArrayList<>();
        List<String> descriptions = new ArrayList<>();
        countsByName.forEach((name, counts) -> counts.findRareMarker().ifPresent(example -> {
            names.add(name);
            descriptions.add("'%s' is '%s' on line %d"
                    .formatted(InvalidInputException.truncateValue(name), example.text, example.lineNumber));
        }));
        if (!names.isEmpty()) {
            throw reader.createError(
                    "an unknown column marks a few devices, and may say that they must not be curtailed: %s. If so, exempt those homes first, or map the column to exempt, inactive or active. Otherwise pass --mapping with %s"
                            .formatted(
                                    String.join(", ", descriptions),
                                    ColumnMapping.formatColumns(names, ColumnMapping.IGNORE)));
        }
    }

    private Optional<Example> findRareMarker() {
        int setCount = countRows(ValueKind.YES, ValueKind.CODE);
        if (countRows(ValueKind.OTHER) >= setCount) {
            return Optional.empty();
        }
        if (isRare(setCount)) {
            return Optional.ofNullable(findExample(ValueKind.YES, ValueKind.CODE));
        }
        // The polarity is unknown: yes can be what allows a curtailment.
        return isRare(countRows(ValueKind.values()) - countRows(ValueKind.YES))
                ? Optional.ofNullable(findExample(ValueKind.NO, ValueKind.CODE))
                : Optional.empty();
    }

    private boolean isRare(int markerCount) {
        int rowCount = countRows(ValueKind.values());
        return markerCount < rowCount && markerCount <= Math.max(1, rowCount / MIN_ROWS_PER_MARKER);
    }

    private @Nullable Example findExample(ValueKind kind, ValueKind otherKind) {
        return exampleByKind.getOrDefault(kind, exampleByKind.get(otherKind));
    }

    private int countRows(ValueKind... kinds) {
        int rowCount = 0;
        for (ValueKind kind : kinds) {
            rowCount += rowCountByKind[kind.ordinal()];
        }
        return rowCount;
    }

    private static ValueKind classifyValue(String text) {
        if (text.isEmpty()) {
            return ValueKind.EMPTY;
        } else if (text.length() > MAX_MARKER_LENGTH) {
            return ValueKind.OTHER;
        } else if (KnownColumns.TABLE.hasResult("exempt", text, "yes")) {
            return ValueKind.YES;
        } else if (KnownColumns.TABLE.hasResult("exempt", text, "no")) {
            return KnownColumns.TABLE.hasResult("active", text, "no") ? ValueKind.NO : ValueKind.EMPTY;
        }
        return SHORT_CODE.matcher(text).matches() ? ValueKind.CODE : ValueKind.OTHER;
    }
}
