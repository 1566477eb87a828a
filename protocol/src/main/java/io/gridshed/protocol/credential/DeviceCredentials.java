package io.gridshed.protocol.credential;

import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.NodeList;
import java.util.HexFormat;

/**
 * What a device is provisioned with. In a credentials file the columns are {@code device_id}, {@code key}
 * ({@link #formatKey()}) and {@code bootstrap_nodes} ({@link NodeList#toString()}).
 *
 * @param key the OSCORE master secret, from {@link DeviceKeyDeriver}
 */
public record DeviceCredentials(String deviceId, byte[] key, NodeList bootstrapNodes) {
    public static final int KEY_LENGTH = 16;

    public DeviceCredentials {
        Limits.checkIdentifier("deviceId", deviceId);
        if (key.length != KEY_LENGTH) {
            throw new IllegalArgumentException(
                    "key length=" + key.length + " of deviceId=" + deviceId + " is not " + KEY_LENGTH);
        }
    }

    /** Returns the key in lowercase hexadecimal. */
    public String formatKey() {
        return HexFormat.of().formatHex(key);
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return "DeviceCredentials[deviceId=" + deviceId + ", bootstrapNodes=" + bootstrapNodes + "]";
    }
}
