package io.gridshed.client.payments;

import com.google.common.base.Strings;
import io.gridshed.files.format.Checks;
import io.gridshed.settlement.verification.MeterSource;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a program pays for the events that start from {@code from} until its next rate. In a request, an absent field keeps the value
 * that is in force at that time, and a present one holds until that field's next change.
 *
 * @param from by default the time of the request
 * @param season rates with the same name share one credit per season; empty means the event's calendar year
 */
public record ProgramRate(
        String program,
        @Nullable Instant from,
        @Nullable BigDecimal usdPerKwh,
        @Nullable BigDecimal usdPerEvent,
        @Nullable BigDecimal usdPerSeason,
        @Nullable String season,
        @Nullable MeterSource source) {
    public static final String PATH = "/v1/rates";

    /** Its rates pay the devices that are enrolled without a program. */
    public static final String DEFAULT_PROGRAM = "default";

    public static final int MICRO_USD_SCALE = 6;
    public static final int CENT_SCALE = 2;

    public ProgramRate {
        Checks.checkInput(program != null, "program is required");
        Checks.checkTime("from", from);
        Checks.checkDecimal("usd_per_kwh", usdPerKwh, 0, 100, MICRO_USD_SCALE);
        Checks.checkDecimal("usd_per_event", usdPerEvent, 0, 10_000, CENT_SCALE);
        Checks.checkDecimal("usd_per_season", usdPerSeason, 0, 10_000, CENT_SCALE);
        if (!Strings.isNullOrEmpty(season)) {
            Checks.checkName("season", season);
        }
    }
}
