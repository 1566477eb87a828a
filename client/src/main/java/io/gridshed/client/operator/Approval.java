package io.gridshed.client.operator;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request that awaits a second person or, with {@code overrideReason}, one that its requester recently approved alone.
 *
 * @param totalMw the highest sum of the targets of concurrent events, this request included
 * @param expiresAt when it leaves the list
 */
public record Approval(
        String approvalId,
        String eventId,
        String requestedBy,
        double totalMw,
        Instant expiresAt,
        @Nullable EventRequest creation,
        @Nullable AmendRequest amendment,
        @Nullable String overrideReason) {
    public static final String PATH = "/v1/approvals";

    /** With {@code overrideReason}, the requester may approve. That is audited and raises an alert. */
    public record Request(@Nullable String overrideReason) {
        public Request {
            Checks.checkText("override_reason", overrideReason);
            Checks.checkInput(overrideReason == null || !overrideReason.isBlank(), "override_reason must not be blank");
        }
    }
}
