package io.gridshed.connector.vtn;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Access tokens of one OAuth2 client. A token is its expiry and an HMAC of it, so every process accepts it. */
final class VenTokens {
    static final Duration LIFETIME = Duration.ofHours(1);

    private final String clientId;
    private final byte[] secret;
    private final HashFunction hmac;
    private final LongSupplier wallClock;

    VenTokens(String clientId, String secret, LongSupplier wallClock) {
        this.clientId = clientId;
        this.secret = secret.getBytes(UTF_8);
        this.wallClock = wallClock;
        hmac = Hashing.hmacSha256(this.secret);
    }

    /** Returns nothing if the credentials are wrong. */
    Optional<String> issueToken(String givenClientId, String givenSecret) {
        return clientId.equals(givenClientId) && MessageDigest.isEqual(givenSecret.getBytes(UTF_8), secret)
                ? Optional.of(signExpiry(wallClock.getAsLong() + LIFETIME.toMillis()))
                : Optional.empty();
    }

    boolean isValid(String token) {
        Long expiryMillis = Longs.tryParse(token.substring(0, Math.max(0, token.indexOf('.'))));
        return expiryMillis != null
                && expiryMillis > wallClock.getAsLong()
                && MessageDigest.isEqual(
                        token.getBytes(UTF_8), signExpiry(expiryMillis).getBytes(UTF_8));
    }

    private String signExpiry(long expiryMillis) {
        return expiryMillis + "." + hmac.hashLong(expiryMillis);
    }
}
