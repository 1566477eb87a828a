package io.gridshed.cli.operator;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import io.gridshed.registry.format.EnumNames;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aligns values in columns for a terminal. */
public final class TextTable {
    private final List<List<@Nullable Object>> valueRows = new ArrayList<>();

    public TextTable(List<String> headings) {
        if (!headings.isEmpty()) {
            valueRows.add(new ArrayList<>(headings));
        }
    }

    /** Returns a table without headings, for {@link #addField}. */
    public static TextTable ofFields() {
        return new TextTable(List.of());
    }

    public TextTable addRow(@Nullable Object... values) {
        valueRows.add(Arrays.<@Nullable Object>asList(values));
        return this;
    }

    /** Adds a name and its value, unless the value is null or an empty collection. */
    public TextTable addField(String name, @Nullable Object value) {
        boolean isAbsent = value == null || (value instanceof Collection<?> values && values.isEmpty());
        return isAbsent ? this : addRow(name + ":", value);
    }

    /** Prints instants in the output zone of {@code times}. */
    public void printTable(PrintWriter out, LocalTimes times) {
        printRows(out, times::getOutputZone);
    }

    /** Prints instants in UTC. */
    public void printTable(PrintWriter out) {
        printRows(out, () -> ZoneOffset.UTC);
    }

    private void printRows(PrintWriter out, Supplier<ZoneId> getZone) {
        Supplier<ZoneId> zone = Suppliers.memoize(getZone::get);
        List<List<String>> rows = valueRows.stream()
                .map(row -> row.stream().map(value -> formatValue(value, zone)).toList())
                .toList();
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
    private static String formatValue(@Nullable Object value, Supplier<ZoneId> zone) {
        return switch (value) {
            case null -> "-";
            case Double number -> String.format(Locale.ROOT, "%.3f", number);
            case Instant time -> LocalTimes.formatTime(time.atZone(zone.get()));
            case ZonedDateTime time -> LocalTimes.formatTime(time);
            case Enum<?> constant -> EnumNames.formatConstant(constant);
            case Boolean isTrue -> isTrue ? "yes" : "no";
            case Collection<?> values ->
                values.isEmpty()
                        ? "-"
                        : values.stream()
                                .map(element -> formatValue(element, zone))
                                .collect(Collectors.joining(", "));
            default -> CharMatcher.javaIsoControl().replaceFrom(value.toString(), ' ');
        };
    }
}
