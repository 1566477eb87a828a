package io.gridshed.protocol.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA-256 without checked exceptions. Not thread-safe. */
public final class HmacSha256 {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    public HmacSha256() {
        try {
            mac = Mac.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK lacks algorithm=" + ALGORITHM, e);
        }
    }

    public HmacSha256 setKey(byte[] key) {
        try {
            // HMAC pads its key with zeros, so one zero byte equals the empty key that SecretKeySpec refuses.
            mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HMAC refused a key of length=" + key.length, e);
        }
        return this;
    }

    /** Returns the 32-byte tag of {@code input[0..length)}. */
    public byte[] computeTag(byte[] input, int length) {
        mac.update(input, 0, length);
        return mac.doFinal();
    }
}
