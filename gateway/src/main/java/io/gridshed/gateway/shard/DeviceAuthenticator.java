package io.gridshed.gateway.shard;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.mqtt.MqttBinding;
import org.jspecify.annotations.Nullable;

/** Checks passwords against this node's registry, which only a read barrier proves current. Thread-safe. */
public final class DeviceAuthenticator {
    /** The key generations per secret that are tried for a device of another region. Each costs one HMAC. */
    private static final int TESTED_GENERATION_COUNT = 64;

    /** After a restore of the center, epochs and key generations derive from the clock, so too many generations are possible. */
    private static final long MIN_RESTORED_EPOCH = 1L << 40;

    private final RegionState state;
    private final DeviceRegistry registry;
    private final byte[] deviceSecret;

    public DeviceAuthenticator(RegionState state, byte[] deviceSecret) {
        this.state = state;
        registry = state.getRegistry();
        this.deviceSecret = deviceSecret;
    }

    /** Returns null if the registry lacks these credentials. */
    public @Nullable DeviceIdentity authenticateDevice(String deviceId, byte[] password) {
        int deviceIndex = registry.findDeviceIndex(deviceId);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            return null;
        }
        int keyGeneration = registry.getKeyGeneration(deviceIndex);
        var deriver = new DeviceKeyDeriver(deviceSecret);
        return deriver.hasSecret(keyGeneration)
                        && MqttBinding.isPasswordValid(deriver.deriveKey(deviceId, keyGeneration), password)
                ? new DeviceIdentity(deviceId, deviceIndex, keyGeneration)
                : null;
    }

    /**
     * Returns whether this node may lack the device or its secret for now: before and during a rebuild, in a secret's
     * rotation, and in a move, whose redirect precedes the adoption.
     */
    public boolean mayBecomeValid(String deviceId, byte[] password) {
        if (deviceId.isEmpty() || password.length == 0) {
            return false;
        }
        if (!state.isDispatchEnabled()) {
            return true;
        }
        var deriver = new DeviceKeyDeriver(deviceSecret);
        int deviceIndex = registry.findDeviceIndex(deviceId);
        boolean isKnown = deviceIndex != DeviceIdTable.NOT_FOUND;
        // A device that returns to this region may have had its key rotated elsewhere.
        int minGeneration = isKnown ? registry.getKeyGeneration(deviceIndex) : 0;
        if (!deriver.hasSecret(minGeneration)) {
            return true;
        }
        return (!isKnown || !registry.isOwned(deviceIndex))
                && (state.getEpoch() >= MIN_RESTORED_EPOCH
                        || deriver.streamFirstGenerations(TESTED_GENERATION_COUNT)
                                .filter(generation -> generation >= minGeneration)
                                .anyMatch(generation -> MqttBinding.isPasswordValid(
                                        deriver.deriveKey(deviceId, generation), password)));
    }
}
