package io.gridshed.protocol.credential;

import io.gridshed.protocol.crypto.HmacSha256;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One version of a secret that can be divided among sites.
 *
 * @param holder whom a {@link Scope#DERIVED} secret is for; otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record Secret(byte[] bytes, Scope scope, String holder) {
    public static final int LENGTH = 32;

    /** Who may have a secret. */
    public enum Scope {
        /** Every node. Only earlier releases created these. */
        SHARED,
        /** No region. */
        ROOT,
        /** One holder. It discloses neither its root nor another holder's secret. */
        DERIVED
    }

    public Secret {
        if (bytes.length != LENGTH) {
            throw new IllegalArgumentException("secret length=" + bytes.length + " must be " + LENGTH);
        }
    }

    public Secret(byte[] bytes, Scope scope) {
        this(bytes, scope, "");
    }

    /** Returns what {@code newHolder} may know of this secret. */
    public Secret deriveSecret(String newHolder) {
        if (!isUsableBy(newHolder)) {
            throw new IllegalArgumentException("the secret is for holder=" + holder + ", not for " + newHolder);
        }
        if (scope != Scope.ROOT) {
            return this;
        }
        byte[] label = ("gridshed holder " + newHolder).getBytes(StandardCharsets.UTF_8);
        byte[] tag = new HmacSha256().setKey(bytes).computeTag(label, label.length);
        return new Secret(Arrays.copyOf(tag, LENGTH), Scope.DERIVED, newHolder);
    }

    public boolean isUsableBy(String otherHolder) {
        return scope != Scope.DERIVED || holder.equals(otherHolder);
    }
}
