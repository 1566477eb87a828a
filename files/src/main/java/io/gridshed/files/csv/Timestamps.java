package io.gridshed.files.csv;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the unambiguous spellings of a date and time that spreadsheets and meter systems write. */
public final class Timestamps {
    private static final Pattern DAY_OR_MONTH_FIRST = Pattern.compile("\\d{1,2}[/-]\\d{1,2}[/-]\\d{2,4}\\b.*");

    /** A date with dots that starts with two different numbers of at most 12. */
    private static final Pattern AMBIGUOUS_DOTTED_DATE =
            Pattern.compile("0?([1-9]|1[0-2])\\.(?!0?\\1\\.)0?([1-9]|1[0-2])\\.\\d{4}.*");

    private static final Pattern TWO_DIGIT_YEAR = Pattern.compile("\\d{1,2}[ -]\\p{Alpha}{3}[ -]\\d{2}( .*)?");

    private static final List<DateTimeFormatter> FORMATS = Stream.of(
                    "uuuu-M-d", "uuuu/M/d", "d.M.uuuu", "d MMM uuuu", "d-MMM-uuuu", "MMM d, uuuu")
            .flatMap(date -> Stream.of(createFormat(date, "H", ""), createFormat(date, "h", "[ ]a")))
            .toList();

    private Timestamps() {}

    /**
     * @param zone the time zone of a value without an offset, or null to require an offset
     * @throws IllegalArgumentException with the cause as a predicate, such as "has no UTC offset"
     */
    public static Instant parseTimestamp(String text, @Nullable ZoneId zone) {
        List<Instant> instants = checkExists(parseOccurrences(text, zone), zone);
        if (instants.size() > 1) {
            throw new IllegalArgumentException(describeClockChange("occurs twice", zone));
        }
        return instants.getFirst();
    }

    /**
     * Parses the end of a period, as {@link #parseTimestamp} does. A date without a time includes its whole day, and a
     * time that occurs twice is the later one.
     */
    public static Instant parseEnd(String text, ZoneId zone, @Nullable DateFormat dateFormat) {
        return parseBound(text, zone, dateFormat, /* isEnd= */ true);
    }

    /** Parses the start of a period, or its {@link #parseEnd end}. A null {@code zone} requires a time with an offset. */
    public static Instant parseBound(
            String text, @Nullable ZoneId zone, @Nullable DateFormat dateFormat, boolean isEnd) {
        if (dateFormat == null && AMBIGUOUS_DOTTED_DATE.matcher(text).matches()) {
            throw createDateOrderError();
        }
        if (text.contains(":")) {
            return checkExists(parseOccurrences(text, zone, dateFormat), zone).getLast();
        }
        if (zone == null) {
            throw new IllegalArgumentException("needs a time zone, as in --time-zone America/Chicago");
        }
        LocalDate date = checkExists(parseOccurrences(text + " 12:00", zone, dateFormat), zone)
                .getFirst()
                .atZone(zone)
                .toLocalDate();
        return date.equals(LocalDate.MAX)
                ? Instant.MAX
                : date.plusDays(isEnd ? 1 : 0).atStartOfDay(zone).toInstant();
    }

    /** A null {@code dateFormat} refuses a date whose order of day and month is ambiguous. */
    public static List<Instant> parseOccurrences(String text, @Nullable ZoneId zone, @Nullable DateFormat dateFormat) {
        if (dateFormat == null && hasAmbiguousDate(text)) {
            throw createDateOrderError();
        }
        return parseOccurrences(dateFormat == null ? text : dateFormat.toIsoOrder(text), zone);
    }

    /** Returns both instants of a local time that occurs twice, the earlier first, and none for one that does not exist. */
    static List<Instant> parseOccurrences(String text, @Nullable ZoneId zone) {
        TemporalAccessor parsed = parseFields(text);
        LocalDateTime local = LocalDateTime.from(parsed);
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        if (offset != null) {
            return List.of(local.toInstant(offset));
        }
        if (text.toUpperCase(Locale.ROOT).endsWith("UTC")) {
            return List.of(local.toInstant(ZoneOffset.UTC));
        }
        if (zone == null) {
            throw new IllegalArgumentException(
                    "has no UTC offset; add one, as in 2026-07-01T17:00:00Z, or state the time zone, as in --time-zone America/Chicago");
        }
        return listOccurrences(local, zone);
    }

    /** Returns the instants at which the clock of {@code zone} shows {@code local}, the earlier first. */
    public static List<Instant> listOccurrences(LocalDateTime local, ZoneId zone) {
        return zone.getRules().getValidOffsets(local).stream()
                .map(local::toInstant)
                .toList();
    }

    private static IllegalArgumentException createDateOrderError() {
        return new IllegalArgumentException("has an ambiguous order of day and month; write the date as YYYY-MM-DD, or"
                + " state the date format, as in --date-format " + DateFormat.MONTH_FIRST);
    }

    private static List<Instant> checkExists(List<Instant> occurrences, @Nullable ZoneId zone) {
        if (occurrences.isEmpty()) {
            throw new IllegalArgumentException(describeClockChange("does not exist", zone));
        }
        return occurrences;
    }

    /** Returns whether {@code text} starts with a date that needs a {@link DateFormat}. */
    static boolean hasAmbiguousDate(String text) {
        return DAY_OR_MONTH_FIRST.matcher(text).matches();
    }

    /** Returns the cause of an error in a local time that {@code predicate}, such as "occurs twice". */
    public static String describeClockChange(String predicate, @Nullable ZoneId zone) {
        return "%s in time zone %s because of a daylight-saving change; add a UTC offset".formatted(predicate, zone);
    }

    private static TemporalAccessor parseFields(String text) {
        if (hasAmbiguousDate(text)) {
            throw new IllegalArgumentException("has an ambiguous order of day and month; write the date as YYYY-MM-DD");
        }
        if (TWO_DIGIT_YEAR.matcher(text).matches()) {
            throw new IllegalArgumentException("has a year of two digits; write all four, or the date as YYYY-MM-DD");
        }
        DateTimeParseException failure = null;
        for (DateTimeFormatter format : FORMATS) {
            try {
                return format.parse(text);
            } catch (DateTimeParseException e) {
                failure = e;
            }
        }
        throw new IllegalArgumentException("is not a date and time, such as 2026-07-01T17:00:00Z", failure);
    }

    private static DateTimeFormatter createFormat(String datePattern, String hourPattern, String markerPattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(datePattern + "['T'][ ]" + hourPattern + ":mm[:ss]")
                .optionalStart()
                .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                .optionalEnd()
                .appendPattern(markerPattern + "[ ][XXX][XX][X]['UTC']")
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
