package io.gridshed.server.openadr;

import com.google.common.base.CharMatcher;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** OpenADR's notation for times and durations. */
public final class Times {
    /** Stands for "now" or, with a duration of zero, for a cancel. */
    public static final String BEGINNING_OF_TIME = "0001-01-01T00:00:00Z";

    public static final String ZERO_DURATION = "PT0S";

    private static final Pattern BEGINNING =
            Pattern.compile("0001-01-01(T00:00:00(\\.0+)?(Z|[+-]00:00)?)?", Pattern.CASE_INSENSITIVE);

    /** {@link Duration} has no years, months or weeks, and {@link Period} has no time, so each parses one part. */
    private static final Pattern DURATION = Pattern.compile("P(?=\\d|T\\d)"
            + "(?<date>(\\d{1,5}Y)?(\\d{1,6}M)?(\\d{1,7}[DW])?)"
            + "(?<time>T(?=\\d)(\\d{1,9}H)?(\\d{1,10}M)?(\\d{1,12}(\\.\\d{1,9})?S)?)?");

    private static final Pattern LOCAL_TIME = Pattern.compile("[\\d-]{10}[T ][\\d:.]+");

    /** In the year 319,000, so far beyond {@code P9999Y} that it means the same. No sum of durations overflows. */
    private static final long MAX_END_MILLIS = 10_000_000_000_000_000L;

    private Times() {}

    public static boolean isBeginningOfTime(@Nullable String time) {
        return time != null && BEGINNING.matcher(time).matches();
    }

    public static boolean isZeroDuration(@Nullable String duration) {
        return duration != null
                && DURATION.matcher(duration).matches()
                && CharMatcher.inRange('1', '9').matchesNoneOf(duration);
    }

    /** Returns {@code time} as RFC 3339 in UTC, which the short forms of the beginning of time are not. */
    public static String normalizeTime(String field, String time) {
        return isBeginningOfTime(time)
                ? BEGINNING_OF_TIME
                : parseTime(field, time).toString();
    }

    /** Returns whether {@code time} has the form of a date and a time of day without a UTC offset. */
    public static boolean isLocalTime(String time) {
        return LOCAL_TIME.matcher(time).matches();
    }

    /** Returns the first duration that is neither absent nor {@code PT0S}, which is the schema's default for each. */
    public static Optional<String> findPositiveDuration(@Nullable String... durations) {
        return Arrays.stream(durations)
                .flatMap(Stream::ofNullable)
                .filter(duration -> !isZeroDuration(duration))
                .findFirst();
    }

    /** Accepts a space between the date and the time, as RFC 3339 allows. */
    public static Instant parseTime(String field, String time) {
        try {
            Instant instant = OffsetDateTime.parse(time.replace(' ', 'T')).toInstant();
            int year = instant.atOffset(ZoneOffset.UTC).getYear();
            Checks.checkInput(year >= 1 && year <= 9999, field + "=" + time + " must be in the years 1 to 9999");
            return instant;
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    "%s='%s' must be an RFC 3339 time with a UTC offset"
                            .formatted(field, InvalidInputException.truncateValue(time)),
                    e);
        }
    }

    public static void checkDuration(String field, @Nullable String duration) {
        if (duration != null) {
            matchDuration(field, duration);
        }
    }

    /** Counts years, months and days on the UTC calendar. */
    public static long addDuration(long startMillis, String duration) {
        Matcher parts = matchDuration("duration", duration);
        OffsetDateTime end = Instant.ofEpochMilli(startMillis).atOffset(ZoneOffset.UTC);
        if (!parts.group("date").isEmpty()) {
            end = end.plus(Period.parse("P" + parts.group("date")));
        }
        if (parts.group("time") != null) {
            end = end.plus(Duration.parse("P" + parts.group("time")));
        }
        return Math.min(end.toInstant().toEpochMilli(), MAX_END_MILLIS);
    }

    private static Matcher matchDuration(String field, String duration) {
        Matcher parts = DURATION.matcher(duration);
        if (!parts.matches()) {
            throw new InvalidInputException("%s='%s' must be a non-negative ISO 8601 duration, such as PT1H"
                    .formatted(field, InvalidInputException.truncateValue(duration)));
        }
        return parts;
    }
}
