package io.gridshed.client.operator;

import io.gridshed.files.format.Checks;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request that awaits a second person or, with {@code overrideReason}, one that its requester recently approved alone.
 *
 * @param totalMw the highest sum of the targets of concurrent events, this request included, as of the listing or the override
 * @param expiresAt when it leaves the list
 * @param proposedEvent the event as the request would leave it, by its last quote
 * @param presentEvent the event that an amend concerns
 */
public record Approval(
        String approvalId,
        String eventId,
        String requestedBy,
        double totalMw,
        Instant expiresAt,
        @Nullable EventRequest creation,
        @Nullable AmendRequest amendment,
        @Nullable String overrideReason,
        @Nullable EventSummary proposedEvent,
        @Nullable EventSummary presentEvent,
        @Nullable Instant overriddenAt) {
    public static final String PATH = "/v1/approvals";

    /**
     * An approval.
     *
     * @param overrideReason lets the requester approve. That is audited and raises an alert.
     * @param totalMw the total that the approver has reviewed, by default that at the time of the request. A higher one is refused.
     */
    public record Request(
            @Nullable String overrideReason, @Nullable Double totalMw) {
        public Request {
            Checks.checkInput(totalMw == null || (totalMw >= 0 && totalMw < 1e9), "total_mw must be from 0 to 1e9");
            Checks.checkText("override_reason", overrideReason);
            Checks.checkInput(overrideReason == null || !overrideReason.isBlank(), "override_reason must not be blank");
        }
    }
}
