package io.gridshed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.hash.Hashing;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.credential.Secret;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Issues and verifies bearer tokens. A token is {@code gs1.CLAIMS.SIGNATURE}: its claims as JSON, and their Ed25519
 * signature. A root secret is a private key, and a region has only its public key, with which it authenticates an operator
 * without the center. A shared secret of an earlier release signs by HMAC-SHA-256 instead. Thread-safe.
 */
public final class TokenAuthority {
    /** The token that {@code cluster init} issues. */
    public static final Principal INITIAL_ADMINISTRATOR = new Principal("initial", "admin", Role.ADMINISTRATOR, null);

    private static final String VERSION_PREFIX = "gs1.";
    private static final Pattern TOKEN =
            Pattern.compile("(?<content>gs1\\.(?<claims>[\\w-]+))\\.(?<signature>[\\w-]{43}|[\\w-]{86})");
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private final List<Secret> secrets;
    private final List<Secret> verificationKeys;

    /** @param tokenSecrets the last issues tokens, and all verify them */
    public TokenAuthority(List<Secret> tokenSecrets) {
        secrets = tokenSecrets;
        verificationKeys =
                tokenSecrets.stream().map(TokenAuthority::deriveVerificationKey).toList();
    }

    /** Returns what a region gets in place of the secrets. */
    public List<Secret> getVerificationKeys() {
        return verificationKeys;
    }

    /** Returns the first administrator's token, for {@link ClusterSecrets#getAdministratorTokenFile}. */
    public static String issueInitialToken(ClusterSecrets secrets) {
        return new TokenAuthority(secrets.readTokenSecrets()).issueToken(INITIAL_ADMINISTRATOR);
    }

    /** Returns the token for {@code principal}. Equal claims give equal tokens. */
    public String issueToken(Principal principal) {
        try {
            String content = VERSION_PREFIX + ENCODER.encodeToString(Mappers.JSON.writeValueAsBytes(principal));
            return content + "." + ENCODER.encodeToString(signContent(secrets.getLast(), content.getBytes(UTF_8)));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the claims of {@code token} if this cluster issued it. The caller checks expiry and revocation. */
    public Optional<Principal> verifyToken(String token) {
        Matcher parts = TOKEN.matcher(token);
        if (!parts.matches()) {
            return Optional.empty();
        }
        byte[] content = parts.group("content").getBytes(UTF_8);
        byte[] signature = Base64.getUrlDecoder().decode(parts.group("signature"));
        if (!ENCODER.encodeToString(signature).equals(parts.group("signature"))
                || verificationKeys.reversed().stream().noneMatch(key -> verifySignature(key, content, signature))) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    Mappers.JSON.readValue(Base64.getUrlDecoder().decode(parts.group("claims")), Principal.class));
        } catch (IOException e) {
            throw new UncheckedIOException("The claims of an authentic token are malformed", e);
        }
    }

    private static Secret deriveVerificationKey(Secret secret) {
        if (secret.scope() != Secret.Scope.ROOT) {
            return secret;
        }
        byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
        Ed25519.generatePublicKey(secret.bytes(), 0, publicKey, 0);
        return new Secret(publicKey, Secret.Scope.DERIVED, "verification");
    }

    private static byte[] signContent(Secret secret, byte[] content) {
        return switch (secret.scope()) {
            case SHARED -> Hashing.hmacSha256(secret.bytes()).hashBytes(content).asBytes();
            case ROOT -> {
                byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
                Ed25519.sign(secret.bytes(), 0, content, 0, content.length, signature, 0);
                yield signature;
            }
            case DERIVED -> throw new InvalidInputException("A region's verification key cannot issue a token");
        };
    }

    private static boolean verifySignature(Secret key, byte[] content, byte[] signature) {
        return key.scope() == Secret.Scope.SHARED
                ? MessageDigest.isEqual(signContent(key, content), signature)
                : signature.length == Ed25519.SIGNATURE_SIZE
                        && Ed25519.verify(signature, 0, key.bytes(), 0, content, 0, content.length);
    }
}
