package io.gridshed.files.csv;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.gridshed.files.format.InvalidInputException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One column of the current row of a {@link CsvReader}. Its errors name the source, line, column and value. */
public final class Column {
    private static final int MAX_CACHE_SIZE = 50_000;

    private final CsvReader reader;
    private final CsvHeader header;
    private final NumberParser numbers;
    private final String meaning;
    private final String name;
    private final int index;
    private final @Nullable String constant;
    private final @Nullable Unit unit;
    private final @Nullable Pattern pattern;
    private final Map<String, String> mappedValues = new HashMap<>();
    private final Map<String, String> codesByValue = new HashMap<>(Map.of(ColumnMapping.SKIP, ColumnMapping.SKIP));
    private final Map<String, Instant> instantCache = new HashMap<>();
    private final Map<String, List<Instant>> occurrenceCache = new HashMap<>();

    /** An undeclared column has an empty {@code meaning}, and one that the file lacks has the index after the last. */
    Column(CsvReader reader, CsvHeader header, String meaning, int index, NumberParser numbers) {
        this.reader = reader;
        this.header = header;
        this.numbers = numbers;
        this.meaning = meaning;
        this.index = index;
        boolean isInFile = index < header.keys.size();
        String key = isInFile ? header.keys.get(index) : CsvHeader.toKey(meaning);
        name = key.equals(CsvHeader.toKey(meaning)) ? meaning : header.getName(index);
        constant = isInFile ? null : header.mapping.constants().get(meaning);
        unit = ColumnMapping.findEntry(header.mapping.units(), key).orElse(null);
        ColumnMapping.findEntry(header.mapping.values(), key)
                .orElse(Map.of())
                .forEach((value, replacement) ->
                        mappedValues.put(Ascii.toLowerCase(value), Strings.nullToEmpty(replacement)));
        KnownColumns.TABLE.getMeaning(meaning).values().forEach((code, values) -> {
            codesByValue.put(code, code);
            values.forEach(value -> codesByValue.put(Ascii.toLowerCase(value), code));
        });
        pattern = header.mapping.getIdentifierRule(meaning).pattern();
    }

    public String getName() {
        return name;
    }

    /** Returns the index in the header, or the number of columns for one that the file lacks. */
    public int getIndex() {
        return index;
    }

    public String getMeaning() {
        return meaning;
    }

    /** Returns what {@code parse} makes of the value. The message of its IllegalArgumentException is the predicate of the error. */
    public <T> T parseText(Function<String, T> parse) {
        String text = getText();
        try {
            return parse.apply(text);
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    public boolean isPresent() {
        return index < header.keys.size() || constant != null;
    }

    /** Returns whether the header has a name for the column. */
    public boolean hasName() {
        return !header.record.getCell(index).isEmpty();
    }

    /** Keeps an undeclared column from being listed as ignored. */
    public void markUsed() {
        reader.markUsed(index);
    }

    /** Returns a time, or the start of a date, in the zone and date format of the mapping. */
    public Instant getPeriodStart() {
        return parseCached(
                instantCache,
                text -> Timestamps.parseBound(
                        text, header.mapping.timeZone(), header.mapping.dateFormat(), /* isEnd= */ false));
    }

    public boolean isEmpty() {
        return getOptionalText().isEmpty();
    }

    /** Returns the trimmed and mapped value, in which invalid UTF-8 is replaced, for a column that need not be readable. */
    public String getRawText() {
        String text = constant == null ? reader.getCell(index) : constant;
        return mappedValues.isEmpty() ? text : mappedValues.getOrDefault(Ascii.toLowerCase(text), text);
    }

    /** Returns the trimmed value, or the empty string. Removes the apostrophe that {@link CsvWriter} adds. */
    public String getOptionalText() {
        String text = getRawText();
        if (text.indexOf('\uFFFD') >= 0) {
            throw reader.createError(name + " is not valid UTF-8; save the file as CSV in UTF-8");
        }
        return text.startsWith("'") && CsvWriter.needsApostrophe(text) ? text.substring(1) : text;
    }

    /** Returns the trimmed value, which must not be empty. */
    public String getText() {
        String text = getOptionalText();
        if (text.isEmpty()) {
            throw reader.createError(name + " is empty");
        }
        return text;
    }

    /** Returns the result that {@link KnownColumns} has for the value, or {@link ColumnMapping#SKIP}. */
    public String getCode() {
        String code = codesByValue.get(Ascii.toLowerCase(getOptionalText()));
        if (code == null) {
            throw createValueQuestion(
                    "is not a known value of " + meaning,
                    "VALUE",
                    ", where VALUE is one of " + new TreeSet<>(codesByValue.values()));
        }
        return code;
    }

    /** Returns the one of {@code choices} whose name is the value, in any letter case. */
    public <T> T getChoice(List<T> choices, Function<T, String> getName) {
        String text = getText();
        for (T choice : choices) {
            if (getName.apply(choice).equalsIgnoreCase(text)) {
                return choice;
            }
        }
        throw createError("is not one of " + Lists.transform(choices, getName::apply));
    }

    /** Throws unless the value is empty, or matches the mapping's pattern for this identifier. */
    public void checkPattern() {
        if (pattern != null && !isEmpty() && !pattern.matcher(getText()).matches()) {
            throw createError("does not match the mapping's pattern " + pattern);
        }
    }

    /** Returns the unit that the mapping declares. */
    public Optional<Unit> findUnit() {
        return Optional.ofNullable(unit);
    }

    /** Returns the number in the unit {@code target}, which the column has unless the mapping declares another. */
    public double getQuantity(Unit target) {
        return getQuantity(requireNonNullElse(unit, target), target);
    }

    public double getQuantity(Unit source, Unit target) {
        if (!source.isConvertibleTo(target)) {
            throw createError("has the unit %s, which cannot be converted to %s".formatted(source, target));
        }
        return source.convertValue(
                source == Unit.W || source == Unit.WH || source == Unit.SECONDS
                        ? parseText(numbers::parseUngroupedDouble)
                        : getDouble(),
                target);
    }

    /** See {@link NumberParser}. */
    public double getDouble() {
        return parseText(numbers::parseDouble);
    }

    public long getLong() {
        return parseText(numbers::parseLong);
    }

    /** @param zone the time zone of values without a UTC offset, the same in every call; null requires an offset */
    public Instant getInstant(@Nullable ZoneId zone) {
        DateFormat format = header.mapping.dateFormat();
        return parseCached(
                instantCache, text -> Timestamps.parseTimestamp(format == null ? text : format.toIsoOrder(text), zone));
    }

    /**
     * Returns the instants that a date and time can mean in the mapping's zone and date format: two for a local time in the hour
     * that an autumn clock change repeats, none in the hour that a spring change skips, and otherwise one.
     */
    public List<Instant> getOccurrences() {
        return parseCached(
                occurrenceCache,
                text -> Timestamps.parseOccurrences(text, header.mapping.timeZone(), header.mapping.dateFormat()));
    }

    /** Creates the error "SOURCE, line N: COLUMN='VALUE' {@code predicate}". */
    public InvalidInputException createError(String predicate) {
        String value = InvalidInputException.truncateValue(requireNonNullElse(constant, reader.getCell(index)));
        return reader.createError("%s='%s' %s".formatted(name, value, predicate));
    }

    /** Creates an error with the two mappings that decide what this column is. */
    public InvalidInputException createNameQuestion(String predicate, String possibleMeaning) {
        return reader.createError(
                header.record.lineNumber(),
                "the column '%s' %s. Pass --mapping with %s if so, and otherwise with %s"
                        .formatted(
                                InvalidInputException.truncateValue(name),
                                predicate,
                                ColumnMapping.formatColumn(name, possibleMeaning),
                                ColumnMapping.formatColumn(name, ColumnMapping.IGNORE)));
    }

    /** Creates an error with the mapping that replaces the current value by {@code answer}. */
    public InvalidInputException createValueQuestion(String predicate, String answer, String suffix) {
        var value = new TextNode(Ascii.truncate(reader.getCell(index), 500, "..."));
        return createError("%s. Pass --mapping with {values: {%s: {%s: %s}}}%s"
                .formatted(predicate, new TextNode(name), value, answer, suffix));
    }

    private <T> T parseCached(Map<String, T> cache, Function<String, T> parse) {
        if (cache.size() >= MAX_CACHE_SIZE) {
            cache.clear();
        }
        return parseText(text -> cache.computeIfAbsent(text, parse));
    }
}
