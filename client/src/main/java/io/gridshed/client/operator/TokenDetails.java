package io.gridshed.client.operator;

import io.gridshed.client.auth.Role;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A token's claims. The secret {@code token} is present only in the answer to its creation. */
public record TokenDetails(
        String tokenId,
        String principal,
        Role role,
        @Nullable Instant expiresAt,
        boolean isRevoked,
        @Nullable String token) {}
