package io.gridshed.client.payments;

import io.gridshed.files.format.Checks;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Starts a run, which supersedes an unapproved one.
 *
 * @param to the run covers the events that start before this time, by default the present
 * @param recheckFrom the accounts of paid events are looked up again from this time on, by default 366 days before {@code to}
 */
public record PaymentRunRequest(
        @Nullable Instant to, @Nullable Instant recheckFrom) {
    public PaymentRunRequest {
        Checks.checkTime("to", to);
        Checks.checkTime("recheck_from", recheckFrom);
    }
}
