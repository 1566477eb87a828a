package io.gridshed.client.operator;

import io.gridshed.client.auth.Role;
import io.gridshed.files.format.Checks;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request for a new bearer token.
 *
 * @param principal the person or system that the audit log will record
 * @param expiresAt absent for a token that is valid until it is revoked
 */
public record TokenRequest(
        String principal, Role role, @Nullable Instant expiresAt) {
    public TokenRequest {
        Checks.checkPresent("principal", principal);
        Checks.checkName("principal", principal);
        Checks.checkPresent("role", role);
        Checks.checkTime("expires_at", expiresAt);
    }
}
