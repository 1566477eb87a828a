package io.gridshed.server.auth;

import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.registry.time.TimeSource;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides who presented a token. Thread-safe. */
public final class Authenticator {
    private final TokenAuthority authority;
    private final TimeSource timeSource;
    private final Predicate<String> isTokenRevoked;

    /** @param isTokenRevoked tests the identifier of an authentic token */
    public Authenticator(TokenAuthority authority, TimeSource timeSource, Predicate<String> isTokenRevoked) {
        this.authority = authority;
        this.timeSource = timeSource;
        this.isTokenRevoked = isTokenRevoked;
    }

    /** Returns the principal of {@code token}, or nothing if it is not authentic, has expired or was revoked. */
    public Optional<Principal> authenticateToken(String token) {
        return authority
                .verifyToken(token)
                .filter(principal -> !isTokenRevoked.test(principal.tokenId()) && !hasExpired(principal));
    }

    /** Returns the error for a token that {@link #authenticateToken} does not accept. */
    public static ProblemException createRefusal() {
        return ProblemType.UNAUTHENTICATED.createException(
                "The token was not issued by this cluster, has expired or was revoked");
    }

    public boolean hasExpired(Principal principal) {
        Instant expiresAt = principal.expiresAt();
        return expiresAt != null && timeSource.getEpochMillis() >= expiresAt.toEpochMilli();
    }
}
