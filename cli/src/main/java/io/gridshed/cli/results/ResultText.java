package io.gridshed.cli.results;

import io.gridshed.api.format.InvalidInputException;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.results.ResultTotals;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Collection;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text forms of result figures and times on the command line. */
public final class ResultText {
    static final String PRECISION_NOTE =
            "Only totals are precise. One device's shed is a reproducible estimate, with an error of 20 to 100 percent of its load.";

    private ResultText() {}

    /** @param timeZone the zone of a time without a UTC offset; null requires an offset */
    public static Instant parseTime(String option, String text, @Nullable ZoneId timeZone) {
        TemporalAccessor time;
        try {
            time = DateTimeFormatter.ISO_DATE_TIME.parse(text);
        } catch (DateTimeParseException e) {
            throw new InvalidInputException(option + "='" + text + "' is not a time such as 2026-07-01T17:00:00Z", e);
        }
        if (time.isSupported(ChronoField.INSTANT_SECONDS)) {
            return Instant.from(time);
        }
        LocalDateTime localTime = LocalDateTime.from(time);
        if (timeZone == null || timeZone.getRules().getValidOffsets(localTime).size() != 1) {
            throw new InvalidInputException(option + "='" + text + "' is ambiguous; add a UTC offset");
        }
        return localTime.atZone(timeZone).toInstant();
    }

    /** Returns one line with the shed, its confidence interval if it has one, the rebound and the flags. */
    public static String describeTotals(ResultTotals totals) {
        StringBuilder text = new StringBuilder("Shed " + formatKilowattHours(totals.shedWh()) + " kWh");
        if (totals.standardErrorWh() > 0) {
            text.append(" (95%% interval %s to %s)"
                    .formatted(formatKilowattHours(totals.shedLowWh()), formatKilowattHours(totals.shedHighWh())));
        }
        text.append(" by %d devices, with %d controls; rebound %s kWh"
                .formatted(totals.treatedCount(), totals.controlCount(), formatKilowattHours(totals.reboundWh())));
        if (!totals.flagCounts().isEmpty()) {
            text.append("; flagged: ")
                    .append(totals.flagCounts().entrySet().stream()
                            .map(flag -> flag.getValue() + " " + flag.getKey())
                            .collect(Collectors.joining(", ")));
        }
        return text.toString();
    }

    static String formatKilowattHours(long wattHours) {
        return String.format(Locale.ROOT, "%.3f", wattHours / 1000.0);
    }

    static String joinWords(Collection<?> elements) {
        return elements.stream().map(Object::toString).collect(Collectors.joining(" "));
    }

    /** Returns the names of the {@link ReadingFlags} other than {@code PRESENT}, separated by spaces. */
    static String formatReadingFlags(int flags) {
        StringJoiner names = new StringJoiner(" ");
        if ((flags & ReadingFlags.CONFLICT) != 0) {
            names.add("conflict");
        }
        if ((flags & ReadingFlags.IMPOSSIBLE) != 0) {
            names.add("impossible");
        }
        if ((flags & ReadingFlags.CORRECTED) != 0) {
            names.add("corrected");
        }
        return names.toString();
    }
}
