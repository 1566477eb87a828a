package io.gridshed.protocol.credential;

import io.gridshed.protocol.crypto.HmacSha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives device keys, so that no node stores them. Each secret has its own range of key generations, so devices move to a
 * new secret one at a time. Unless the secret is shared, a generation modulo {@link #MAX_REGION_COUNT} is the index of the
 * only region that can derive the key. Not thread-safe.
 */
public final class DeviceKeyDeriver {
    public static final int MAX_REGION_COUNT = 64;

    /** Per secret and region. It is a multiple of {@link #MAX_REGION_COUNT}, and so is the start of every range. */
    private static final int GENERATION_COUNT = 1_000_000;

    private static final byte[] LABEL = "gridshed device key 1".getBytes(StandardCharsets.US_ASCII);
    private static final List<String> HOLDERS = IntStream.range(0, MAX_REGION_COUNT)
            .mapToObj(index -> "regions[" + index + "]")
            .toList();

    private final List<Secret> secrets;

    /** The first generation of each secret, and the end of the last range. */
    private final int[] rangeStarts;

    private final @Nullable HmacSha256[] hmacs;

    /** @param secrets oldest first */
    public DeviceKeyDeriver(List<Secret> secrets) {
        this.secrets = secrets;
        hmacs = new HmacSha256[secrets.size() * MAX_REGION_COUNT];
        rangeStarts = new int[secrets.size() + 1];
        for (int index = 0; index < secrets.size(); index++) {
            rangeStarts[index + 1] = Math.addExact(rangeStarts[index], GENERATION_COUNT * getStride(index));
        }
    }

    /** Returns the {@link Secret#holder} for the region at {@code regionIndex} in the configuration. */
    public static String getHolder(int regionIndex) {
        return HOLDERS.get(regionIndex);
    }

    /** Returns the first generation of the newest secret for one region. Region 0 has the lowest. */
    public int getMinNewGeneration(int regionIndex) {
        return rangeStarts[secrets.size() - 1] + regionIndex % getStride(secrets.size() - 1);
    }

    /**
     * Returns a generation of the newest secret that advances by one rotation per hour, and so exceeds those of rotations that
     * were lost in a restore.
     */
    public int getMinGenerationAfterRestore(long nowMillis) {
        return getMinNewGeneration(0)
                + getStride(secrets.size() - 1) * (int) (TimeUnit.MILLISECONDS.toHours(nowMillis) % GENERATION_COUNT);
    }

    /** Returns the end of the generations whose keys every node can derive. Shared secrets precede all others. */
    public int getSharedGenerationCount() {
        return rangeStarts[
                (int) secrets.stream()
                        .filter(secret -> secret.scope() == Secret.Scope.SHARED)
                        .count()];
    }

    /** Returns false if the generation belongs to another region, or to a later secret than these. */
    public boolean hasSecret(int keyGeneration) {
        int index = findSecretIndex(keyGeneration);
        return index >= 0
                && index < secrets.size()
                && secrets.get(index).isUsableBy(getHolder(keyGeneration % MAX_REGION_COUNT));
    }

    /** Returns the key of a generation for which {@link #hasSecret} holds. Raising a device's generation revokes its earlier keys. */
    public byte[] deriveKey(String deviceId, int keyGeneration) {
        byte[] identifier = deviceId.getBytes(StandardCharsets.UTF_8);
        byte[] input = ByteBuffer.allocate(LABEL.length + Integer.BYTES + identifier.length)
                .put(LABEL)
                .putInt(keyGeneration)
                .put(identifier)
                .array();
        HmacSha256 hmac = getHmac(findSecretIndex(keyGeneration), keyGeneration % MAX_REGION_COUNT);
        return Arrays.copyOf(hmac.computeTag(input, input.length), DeviceCredentials.KEY_LENGTH);
    }

    private HmacSha256 getHmac(int secretIndex, int regionIndex) {
        int index = secretIndex * MAX_REGION_COUNT + regionIndex;
        HmacSha256 hmac = hmacs[index];
        if (hmac == null) {
            hmac = new HmacSha256()
                    .setKey(secrets.get(secretIndex)
                            .deriveSecret(getHolder(regionIndex))
                            .bytes());
            hmacs[index] = hmac;
        }
        return hmac;
    }

    private int findSecretIndex(int keyGeneration) {
        int index = Arrays.binarySearch(rangeStarts, keyGeneration);
        return index >= 0 ? index : -index - 2;
    }

    private int getStride(int secretIndex) {
        return secrets.get(secretIndex).scope() == Secret.Scope.SHARED ? 1 : MAX_REGION_COUNT;
    }
}
