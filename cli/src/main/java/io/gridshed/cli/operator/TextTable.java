package io.gridshed.cli.operator;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.gridshed.core.format.EnumNames;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aligns values in columns for a terminal. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();

    public TextTable(List<String> headings) {
        if (!headings.isEmpty()) {
            rows.add(headings);
        }
    }

    /** Returns a table without headings, for {@link #addField}. */
    public static TextTable ofFields() {
        return new TextTable(List.of());
    }

    public TextTable addRow(@Nullable Object... values) {
        rows.add(Arrays.stream(values).map(TextTable::formatValue).toList());
        return this;
    }

    /** Adds a name and its value, unless the value is null or an empty collection. */
    public TextTable addField(String name, @Nullable Object value) {
        boolean isAbsent = value == null || (value instanceof Collection<?> values && values.isEmpty());
        return isAbsent ? this : addRow(name + ":", value);
    }

    public void printTable(PrintWriter out) {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        for (List<String> row : rows) {
            out.println(IntStream.range(0, row.size())
                    .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                    .collect(Collectors.joining("  "))
                    .stripTrailing());
        }
    }

    /** Replaces control characters, so that a user's text cannot act on the terminal. */
    private static String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "-";
            case Double number -> String.format(Locale.ROOT, "%.3f", number);
            case Instant time -> time.truncatedTo(ChronoUnit.SECONDS).toString();
            case Enum<?> constant -> EnumNames.formatConstant(constant);
            case Boolean isTrue -> isTrue ? "yes" : "no";
            case Collection<?> values ->
                values.isEmpty()
                        ? "-"
                        : values.stream().map(TextTable::formatValue).collect(Collectors.joining(", "));
            default -> CharMatcher.javaIsoControl().replaceFrom(value.toString(), ' ');
        };
    }
}
