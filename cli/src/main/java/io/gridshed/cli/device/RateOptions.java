package io.gridshed.cli.device;

import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.settlement.verification.MeterSource;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code program set} that make a dated rate. */
final class RateOptions {
    @Option(names = "--usd-per-kwh", paramLabel = "USD", description = "The price of the verified shed.")
    private @Nullable BigDecimal usdPerKwh;

    @Option(
            names = "--usd-per-event",
            paramLabel = "USD",
            description = "For each home that takes part, also as a control.")
    private @Nullable BigDecimal usdPerEvent;

    @Option(
            names = "--usd-per-season",
            paramLabel = "USD",
            description = "For each home that takes part in any event of a season.")
    private @Nullable BigDecimal usdPerSeason;

    @Option(
            names = "--season",
            paramLabel = "NAME",
            description = "Names the season of --usd-per-season (initially, or if empty: the calendar year).")
    private @Nullable String season;

    @Option(
            names = "--source",
            paramLabel = "devices|premises",
            description = "The meters that energy is paid from (initially devices).")
    private @Nullable MeterSource source;

    @Option(
            names = "--rates-from",
            paramLabel = "TIME",
            description = "The rates apply to events that start from this time (default: now).")
    private @Nullable String from;

    /** Returns nothing if no option is set. */
    Optional<ProgramRate> createRate(String program, LocalTimes times) {
        return Stream.of(usdPerKwh, usdPerEvent, usdPerSeason, season, source, from)
                        .allMatch(Objects::isNull)
                ? Optional.empty()
                : Optional.of(new ProgramRate(
                        program,
                        times.parseDateOrTime("--rates-from", from),
                        usdPerKwh,
                        usdPerEvent,
                        usdPerSeason,
                        season,
                        source));
    }
}
