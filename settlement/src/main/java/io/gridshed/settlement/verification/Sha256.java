package io.gridshed.settlement.verification;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates digests for code that hashes millions of short inputs, for each of which Guava's functions copy a digest. */
public final class Sha256 {

    private Sha256() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }
}
