package io.gridshed.client.auth;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a bearer token.
 *
 * @param name the person or system that the audit log records
 * @param expiresAt null for a token that is valid until it is revoked
 */
public record Principal(
        String tokenId, String name, Role role, @Nullable Instant expiresAt) {}
