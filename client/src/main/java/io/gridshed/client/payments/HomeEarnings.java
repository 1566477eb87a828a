package io.gridshed.client.payments;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A home's approved ledger lines, oldest run first.
 *
 * @param newestRunApprovedAt of any home; absent until a run is approved
 */
public record HomeEarnings(
        String homeId,
        long totalCents,
        List<Earning> lines,
        @Nullable Instant newestRunApprovedAt) {
    public static final String PATH = "/v1/homes/{home_id}/earnings";

    /**
     * One line, for an event or a season.
     *
     * @param participation {@code treated}, {@code control}, {@code season}, or {@code none} in a reversal
     * @param amountCents {@code energyCents} plus {@code creditCents}, less what earlier runs booked for the same account
     */
    public record Earning(
            long run,
            Instant approvedAt,
            @Nullable String accountId,
            String program,
            @Nullable String eventId,
            @Nullable Instant eventStart,
            @Nullable String season,
            String participation,
            long measuredWh,
            long creditedWh,
            long energyCents,
            long creditCents,
            long amountCents,
            @Nullable EnergyPool pool,
            String explanation) {}
}
