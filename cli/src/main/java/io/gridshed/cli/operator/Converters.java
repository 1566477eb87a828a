package io.gridshed.cli.operator;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the durations of options. */
public final class Converters {
    private Converters() {}

    /** Converts {@code 90s}, {@code 15m}, {@code 1h30m} or ISO-8601 to whole seconds. */
    public static final class Seconds implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return Duration.parse(text.regionMatches(true, 0, "P", 0, 1) ? text : "PT" + text)
                        .toSeconds();
            } catch (DateTimeParseException e) {
                throw new TypeConversionException("'" + text + "' is not a duration, such as 90s, 15m or 1h30m");
            }
        }
    }
}
