package io.gridshed.files.csv;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.device.Spellings;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Declares how one source system writes its files. It overrides {@link KnownColumns}. Column names are compared without letter
 * case and punctuation, and values without letter case.
 *
 * @param columns by column name, its meaning or {@code ignore}
 * @param values by column name and value, the value to read instead
 * @param units by column name
 * @param constants by meaning, the value of every row in a file that lacks that column
 * @param identifiers by meaning
 * @param timeZone of times without a UTC offset
 * @param headerLine the line of the header; null selects the first one with the required columns
 * @param exactQuotes whether a program has written the quotes, so that none joins two values
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record ColumnMapping(
        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, String> columns,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.AS_EMPTY)
        Map<String, Map<String, String>> values,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, Unit> units,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, String> constants,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, IdentifierRule> identifiers,

        @Nullable DateFormat dateFormat,
        @Nullable ZoneId timeZone,
        @Nullable Integer headerLine,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exactQuotes) {
    public static final String IGNORE = "ignore";

    /** The value that leaves a row of devices or readings out. */
    public static final String SKIP = "skip";

    public static final ColumnMapping EMPTY =
            new ColumnMapping(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), null, null, null, false);

    /**
     * @param pattern a regular expression that each identifier must match whole
     * @param exact whether letter case, spaces, hyphens and underscores distinguish identifiers
     * @param exactNumbers whether numbers that a spreadsheet would write, such as 7 for 007 or 1.0 for 1, are real identifiers
     */
    public record IdentifierRule(@Nullable Pattern pattern, boolean exact, boolean exactNumbers) {
        /** Returns the same value for the identifiers that may be spellings of one another. */
        public long computeHash(String id) {
            return isExact(id)
                    ? Hashing.farmHashFingerprint64().hashUnencodedChars(id).asLong()
                    : Spellings.computeFoldedHash(id);
        }

        public boolean isExact(String id) {
            return (exact == exactNumbers || !Spellings.isNumeric(id)) ? exact : exactNumbers;
        }
    }

    public ColumnMapping {
        Set<String> meanings = KnownColumns.TABLE.meanings().keySet();
        checkMeanings("columns", columns.values(), Sets.union(Set.of(IGNORE), meanings));
        checkMeanings("constants", constants.keySet(), Sets.difference(meanings, Set.of("device_id", "home_id")));
        checkMeanings(
                "identifiers",
                identifiers.keySet(),
                List.of("device_id", "home_id", "substation", "feeder", "vendor_group", "meter_id", "account_id"));
        Stream.of(columns, values, units).forEach(byName -> checkDistinct(byName.keySet(), CsvHeader::toKey));
        values.values().forEach(byValue -> checkDistinct(byValue.keySet(), Ascii::toLowerCase));
    }

    /** Replaces the zone and the format that are not null. */
    public ColumnMapping withTimeFormat(@Nullable ZoneId zone, @Nullable DateFormat format) {
        return new ColumnMapping(
                columns,
                values,
                units,
                constants,
                identifiers,
                format == null ? dateFormat : format,
                zone == null ? timeZone : zone,
                headerLine,
                exactQuotes);
    }

    public ColumnMapping withConstant(String meaning, String value) {
        Map<String, String> extended = new HashMap<>(constants);
        extended.put(meaning, value);
        return new ColumnMapping(
                columns, values, units, extended, identifiers, dateFormat, timeZone, headerLine, exactQuotes);
    }

    public IdentifierRule getIdentifierRule(String meaning) {
        return identifiers.getOrDefault(meaning, new IdentifierRule(null, false, false));
    }

    /** Returns the text of a mapping that gives the column {@code name} a meaning. */
    public static String formatColumn(String name, String meaning) {
        return formatColumns(List.of(name), meaning);
    }

    public static String formatColumns(Collection<String> names, String meaning) {
        return names.stream()
                .map(name -> new TextNode(InvalidInputException.truncateValue(name)) + ": " + meaning)
                .collect(Collectors.joining(", ", "{columns: {", "}}"));
    }

    static <T> Optional<T> findEntry(Map<String, T> byName, String key) {
        return byName.entrySet().stream()
                .filter(entry -> CsvHeader.toKey(entry.getKey()).equals(key))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private static void checkMeanings(String field, Collection<String> meanings, Collection<String> expected) {
        meanings.forEach(meaning -> Checks.checkInput(
                expected.contains(meaning), "%s has '%s', which is not one of %s".formatted(field, meaning, expected)));
    }

    private static void checkDistinct(Set<String> keys, UnaryOperator<String> normalize) {
        Set<String> seenKeys = new HashSet<>();
        keys.forEach(key -> Checks.checkInput(seenKeys.add(normalize.apply(key)), "'" + key + "' is mapped twice"));
    }
}
