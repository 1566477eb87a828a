package io.gridshed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.format.Mappers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * Issues and verifies bearer tokens. A token is {@code gs1.CLAIMS.MAC}: its claims as JSON and their HMAC-SHA-256 under
 * the cluster's token secret. A region can therefore authenticate an operator without the center. Thread-safe.
 */
public final class TokenAuthority {
    /** The token that {@code cluster init} issues. */
    public static final Principal INITIAL_ADMINISTRATOR = new Principal("initial", "admin", Role.ADMINISTRATOR, null);

    private static final String VERSION_PREFIX = "gs1.";
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private final List<HashFunction> macs;

    /** @param tokenSecrets the last issues tokens, and all verify them */
    public TokenAuthority(List<byte[]> tokenSecrets) {
        macs = tokenSecrets.stream().map(Hashing::hmacSha256).toList();
    }

    /** Returns the first administrator's token, for {@link ClusterSecrets#getAdministratorTokenFile}. */
    public static String issueInitialToken(ClusterSecrets secrets) {
        return new TokenAuthority(secrets.readTokenSecrets()).issueToken(INITIAL_ADMINISTRATOR);
    }

    /** Returns the token for {@code principal}. Equal claims give equal tokens. */
    public String issueToken(Principal principal) {
        try {
            return appendMac(
                    macs.getLast(), VERSION_PREFIX + ENCODER.encodeToString(Mappers.JSON.writeValueAsBytes(principal)));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the claims of {@code token} if this cluster issued it. The caller checks expiry and revocation. */
    public Optional<Principal> verifyToken(String token) {
        int macOffset = token.lastIndexOf('.');
        if (!token.startsWith(VERSION_PREFIX) || macOffset < VERSION_PREFIX.length()) {
            return Optional.empty();
        }
        if (macs.stream()
                .map(mac -> appendMac(mac, token.substring(0, macOffset)))
                .noneMatch(expected -> MessageDigest.isEqual(expected.getBytes(UTF_8), token.getBytes(UTF_8)))) {
            return Optional.empty();
        }
        try {
            byte[] claims = Base64.getUrlDecoder().decode(token.substring(VERSION_PREFIX.length(), macOffset));
            return Optional.of(Mappers.JSON.readValue(claims, Principal.class));
        } catch (IOException e) {
            throw new UncheckedIOException("The claims of an authentic token are malformed", e);
        }
    }

    private static String appendMac(HashFunction mac, String content) {
        return content + "."
                + ENCODER.encodeToString(mac.hashString(content, UTF_8).asBytes());
    }
}
