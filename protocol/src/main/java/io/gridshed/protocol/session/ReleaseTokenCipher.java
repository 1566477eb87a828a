package io.gridshed.protocol.session;

import io.gridshed.protocol.crypto.HmacSha256;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates release tokens with AES Key Wrap (RFC 3394). Every node and every process derives the same
 * key for a device, so the cipher must not depend on a unique nonce. Not thread-safe.
 */
final class ReleaseTokenCipher {
    static final int TOKEN_LENGTH = 32;

    private static final String ALGORITHM = "AES/KW/NoPadding";
    private static final int KEY_LENGTH = 16;
    private static final int UINT48_LENGTH = 6;
    private static final byte[] HKDF_SALT = "release".getBytes(StandardCharsets.US_ASCII);

    /** HKDF's {@code info}, followed by the counter of its first output block. */
    private static final byte[] HKDF_EXPAND_INPUT = "gridshed release token 1\1".getBytes(StandardCharsets.US_ASCII);

    private final HmacSha256 extractHmac = new HmacSha256().setKey(HKDF_SALT);
    private final HmacSha256 expandHmac = new HmacSha256();
    private final ByteWriter plaintext = new ByteWriter(TOKEN_LENGTH);
    private final Cipher cipher;

    ReleaseTokenCipher() {
        try {
            cipher = Cipher.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK lacks algorithm=" + ALGORITHM, e);
        }
    }

    /**
     * Appends {@link #TOKEN_LENGTH} bytes to {@code output}.
     *
     * @param diversifier makes equal tokens differ on the wire; a repeated value discloses only that they are equal
     */
    void writeToken(byte[] deviceKey, ReleaseToken token, int diversifier, ByteWriter output) {
        plaintext
                .clearBytes()
                .writeBigEndian(token.sequenceNumber().epoch(), Long.BYTES)
                .writeBigEndian(token.sequenceNumber().index(), UINT48_LENGTH)
                .writeBigEndian(token.releaseAtMillis(), UINT48_LENGTH)
                .writeBigEndian(diversifier, Integer.BYTES);
        output.writeBytes(wrapPlaintext(deviceKey, plaintext.toByteArray()));
    }

    byte[] wrapPlaintext(byte[] deviceKey, byte[] plaintext) {
        initializeCipher(Cipher.ENCRYPT_MODE, deviceKey);
        try {
            return cipher.doFinal(plaintext);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES Key Wrap refused a plaintext of length=" + plaintext.length, e);
        }
    }

    /** Consumes a token. Returns null if {@code input} is too short, or the token is not authentic or out of range. */
    @Nullable
    ReleaseToken readToken(byte[] deviceKey, ByteReader input) {
        if (input.getRemaining() < TOKEN_LENGTH) {
            return null;
        }
        initializeCipher(Cipher.DECRYPT_MODE, deviceKey);
        try {
            ByteReader fields = new ByteReader().openRange(cipher.doFinal(input.readBytes(TOKEN_LENGTH)));
            return new ReleaseToken(
                    new SequenceNumber(fields.readBigEndian(Long.BYTES), fields.readBigEndian(UINT48_LENGTH)),
                    fields.readBigEndian(UINT48_LENGTH));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            return null;
        }
    }

    private void initializeCipher(int mode, byte[] deviceKey) {
        byte[] firstBlock = expandHmac
                .setKey(extractHmac.computeTag(deviceKey, deviceKey.length))
                .computeTag(HKDF_EXPAND_INPUT, HKDF_EXPAND_INPUT.length);
        try {
            cipher.init(mode, new SecretKeySpec(firstBlock, 0, KEY_LENGTH, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES Key Wrap refused a key of length=" + KEY_LENGTH, e);
        }
    }
}
