package io.gridshed.cli.common;

import io.gridshed.client.csv.DateFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --date-format}, as a picocli mixin. */
public final class DateFormatOption {
    @Option(
            names = "--date-format",
            paramLabel = "FORMAT",
            description = "MM/DD/YYYY or DD/MM/YYYY: the order of the file's dates, if they end with the year.")
    private @Nullable String pattern;

    public @Nullable DateFormat getDateFormat() {
        return pattern == null ? null : DateFormat.parseFormat(pattern);
    }
}
