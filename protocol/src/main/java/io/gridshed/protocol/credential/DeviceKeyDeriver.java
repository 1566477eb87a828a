package io.gridshed.protocol.credential;

import io.gridshed.protocol.crypto.HmacSha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Derives device keys from the deployment secret, so that no node stores them. Not thread-safe. */
public final class DeviceKeyDeriver {
    public static final int MIN_SECRET_LENGTH = 32;

    private static final byte[] LABEL = "gridshed device key 1".getBytes(StandardCharsets.US_ASCII);

    private final HmacSha256 hmac = new HmacSha256();

    public DeviceKeyDeriver(byte[] deploymentSecret) {
        if (deploymentSecret.length < MIN_SECRET_LENGTH) {
            throw new IllegalArgumentException(
                    "deploymentSecret length=" + deploymentSecret.length + " is below " + MIN_SECRET_LENGTH);
        }
        hmac.setKey(deploymentSecret);
    }

    /** Returns the key of one generation. Raising a device's generation revokes its earlier keys. */
    public byte[] deriveKey(String deviceId, int keyGeneration) {
        byte[] identifier = deviceId.getBytes(StandardCharsets.UTF_8);
        byte[] input = ByteBuffer.allocate(LABEL.length + Integer.BYTES + identifier.length)
                .put(LABEL)
                .putInt(keyGeneration)
                .put(identifier)
                .array();
        return Arrays.copyOf(hmac.computeTag(input, input.length), DeviceCredentials.KEY_LENGTH);
    }
}
