package io.gridshed.client.payments;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The differences between what the homes are owed and what the approved runs have booked.
 *
 * @param itemCount the events and seasons that have been computed and have a difference
 * @param noAccountCents the part of {@code amountCents} for homes that had no account
 * @param omissions the first 100 of {@code omissionCount} reasons for which something is not paid yet
 */
public record PaymentRun(
        long run,
        State state,
        Instant to,
        String requestedBy,
        Instant requestedAt,
        @Nullable String approvedBy,
        @Nullable Instant approvedAt,
        int itemCount,
        long lineCount,
        long amountCents,
        long noAccountCents,
        int omissionCount,
        List<String> omissions) {
    public static final String LIST_PATH = "/v1/payment-runs";
    public static final String PATH = LIST_PATH + "/{run}";
    public static final String ITEMS_PATH = PATH + "/items";
    public static final String APPROVAL_PATH = PATH + "/approval";
    public static final String BILLING_PATH = PATH + "/billing";
    public static final String LINES_PATH = PATH + "/lines";
    public static final String OVERPAYMENTS_PATH = PATH + "/kept-overpayments";
    public static final List<String> OVERPAYMENT_COLUMNS = List.of("account_id", "home_id", "program", "amount_cents");

    /** Only an approved run counts. */
    public enum State {
        RUNNING,
        READY,
        APPROVED,
        SUPERSEDED
    }

    /** Returns text such as "-$1,234.50". */
    public static String formatCents(long cents) {
        return String.format(
                Locale.US,
                "%s$%,.2f",
                cents < 0 ? "-" : "",
                BigDecimal.valueOf(cents, ProgramRate.CENT_SCALE).abs());
    }
}
