package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/**
 * Compresses and encrypts the objects of one site with AES-256-GCM. An object's encryption key derives from its key in the
 * store, so it cannot be read under another name.
 */
final class ArchiveCipher {
    private static final int COMPRESSION_LEVEL = 1;

    /** Keyed by the site's secrets, newest first. */
    private final List<HashFunction> macs;

    /** @param secrets the deployment's, oldest first */
    ArchiveCipher(List<byte[]> secrets, String site) {
        macs = secrets.reversed().stream()
                .map(secret -> Hashing.hmacSha256(Hashing.hmacSha256(secret)
                        .hashString("archive " + site, UTF_8)
                        .asBytes()))
                .toList();
    }

    byte[] encryptObject(String key, byte[] plaintext) {
        try {
            return createAead(macs.getFirst(), key).encrypt(Zstd.compress(plaintext, COMPRESSION_LEVEL), new byte[0]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot encrypt key=" + key, e);
        }
    }

    byte[] readObject(ObjectReader store, String key) throws IOException {
        byte[] ciphertext =
                store.readObject(key).orElseThrow(() -> new DamagedArchiveException("object=" + key + " is missing"));
        for (HashFunction mac : macs) {
            try {
                return Zstd.decompress(createAead(mac, key).decrypt(ciphertext, new byte[0]));
            } catch (GeneralSecurityException _) {
                // An older secret may have encrypted it.
            }
        }
        throw new DamagedArchiveException("object=" + key + " is corrupt, or backup-secret lacks its secret");
    }

    /** Returns a hash that identifies {@code content}, and reveals nothing about it without the secret. */
    String computeContentHash(byte[] content) {
        return macs.getFirst()
                .newHasher()
                .putString("content ", UTF_8)
                .putBytes(content)
                .hash()
                .toString();
    }

    private static Aead createAead(HashFunction mac, String key) throws GeneralSecurityException {
        return new AesGcmJce(mac.hashString("key " + key, UTF_8).asBytes());
    }
}
