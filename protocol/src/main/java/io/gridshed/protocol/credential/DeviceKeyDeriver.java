package io.gridshed.protocol.credential;

import io.gridshed.protocol.crypto.HmacSha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Derives device keys from the deployment's secrets, so that no node stores them. Each secret has its own range of key
 * generations, so devices move to a new secret one at a time. Not thread-safe.
 */
public final class DeviceKeyDeriver {
    public static final int SECRET_LENGTH = 32;
    private static final int GENERATIONS_PER_SECRET = 1_000_000;
    private static final byte[] LABEL = "gridshed device key 1".getBytes(StandardCharsets.US_ASCII);

    private final HmacSha256[] hmacs;

    /** @param secrets concatenated, oldest first */
    public DeviceKeyDeriver(byte[] secrets) {
        if (secrets.length == 0 || secrets.length % SECRET_LENGTH != 0) {
            throw new IllegalArgumentException(
                    "secrets length=" + secrets.length + " must be a positive multiple of " + SECRET_LENGTH);
        }
        hmacs = new HmacSha256[secrets.length / SECRET_LENGTH];
        for (int index = 0; index < hmacs.length; index++) {
            hmacs[index] = new HmacSha256();
            hmacs[index].setKey(Arrays.copyOfRange(secrets, index * SECRET_LENGTH, (index + 1) * SECRET_LENGTH));
        }
    }

    /** Returns the first generation of the newest secret. */
    public int getMinNewGeneration() {
        return (hmacs.length - 1) * GENERATIONS_PER_SECRET;
    }

    /**
     * Returns a generation of the newest secret that grows by 1 per hour, and so exceeds those of rotations that were lost in
     * a restore.
     */
    public int getMinGenerationAfterRestore(long nowMillis) {
        return getMinNewGeneration() + (int) (TimeUnit.MILLISECONDS.toHours(nowMillis) % GENERATIONS_PER_SECRET);
    }

    /** Returns false if the generation belongs to a later secret than these. {@link #deriveKey} then returns a wrong key. */
    public boolean hasSecret(int keyGeneration) {
        return keyGeneration / GENERATIONS_PER_SECRET < hmacs.length;
    }

    /** Returns the first {@code countPerSecret} generations of each secret. */
    public IntStream streamFirstGenerations(int countPerSecret) {
        return IntStream.range(0, hmacs.length)
                .flatMap(index ->
                        IntStream.range(0, countPerSecret).map(offset -> index * GENERATIONS_PER_SECRET + offset));
    }

    /** Returns the key of one generation. Raising a device's generation revokes its earlier keys. */
    public byte[] deriveKey(String deviceId, int keyGeneration) {
        HmacSha256 hmac = hmacs[Math.min(keyGeneration / GENERATIONS_PER_SECRET, hmacs.length - 1)];
        byte[] identifier = deviceId.getBytes(StandardCharsets.UTF_8);
        byte[] input = ByteBuffer.allocate(LABEL.length + Integer.BYTES + identifier.length)
                .put(LABEL)
                .putInt(keyGeneration)
                .put(identifier)
                .array();
        return Arrays.copyOf(hmac.computeTag(input, input.length), DeviceCredentials.KEY_LENGTH);
    }
}
