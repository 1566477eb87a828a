package io.gridshed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.node.SystemTimeSource;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    private final TokenAuthority authority =
            new TokenAuthority(List.of(new Secret("a".repeat(32).getBytes(UTF_8), Secret.Scope.ROOT)));
    private final Authenticator authenticator =
            new Authenticator(authority, SystemTimeSource.INSTANCE, "revoked"::equals);
    private final Principal viewer =
            new Principal("t-1", "night-shift", Role.VIEWER, Instant.parse("2098-01-01T00:00:00Z"));

    @Test
    void returnsTheClaimsOfAValidToken() {
        assertThat(authenticator.authenticateToken(authority.issueToken(viewer)))
                .contains(viewer);
    }

    @Test
    void rejectsExpiredAndRevokedTokens() {
        assertThat(authenticator.authenticateToken(
                        authority.issueToken(new Principal("t-2", "a", Role.VIEWER, Instant.EPOCH))))
                .isEmpty();
        assertThat(authenticator.authenticateToken(
                        authority.issueToken(new Principal("revoked", "a", Role.VIEWER, null))))
                .isEmpty();
    }

    @Test
    void rejectsATokenOfAnotherCluster() {
        assertThat(authenticator.authenticateToken(
                        new TokenAuthority(List.of(new Secret("b".repeat(32).getBytes(UTF_8), Secret.Scope.ROOT)))
                                .issueToken(viewer)))
                .isEmpty();
    }

    @Test
    void rejectsEveryTruncationAndEveryChangedCharacter() {
        String token = authority.issueToken(viewer);
        for (int index = 0; index < token.length(); index++) {
            var changed = new StringBuilder(token);
            changed.setCharAt(index, token.charAt(index) == 'A' ? 'B' : 'A');
            assertThat(authenticator.authenticateToken(changed.toString())).isEmpty();
            assertThat(authenticator.authenticateToken(token.substring(0, index)))
                    .isEmpty();
        }
    }
}
