package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks passwords against this node's registry, which only a read barrier proves current. Thread-safe. */
public final class DeviceAuthenticator {
    private final CellState state;
    private final DeviceRegistry registry;
    private final List<Secret> deviceSecrets;

    public DeviceAuthenticator(CellState state, List<Secret> deviceSecrets) {
        this.state = state;
        registry = state.getRegistry();
        this.deviceSecrets = deviceSecrets;
    }

    /** Returns null if the registry lacks these credentials. */
    public @Nullable DeviceIdentity authenticateDevice(String deviceId, byte[] password) {
        int deviceIndex = registry.findDeviceIndex(deviceId);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            return null;
        }
        int keyGeneration = registry.getKeyGeneration(deviceIndex);
        byte[] key = new DeviceKeys(registry, deviceSecrets).findKey(deviceIndex, keyGeneration);
        return key != null && MqttBinding.isPasswordValid(key, password)
                ? new DeviceIdentity(deviceId, deviceIndex, keyGeneration)
                : null;
    }

    /**
     * Returns whether this node may lack the device or its secret for now: before and during a rebuild, in a secret's
     * rotation, and in a move, whose redirect precedes the adoption. A region cannot check the key of a device that it
     * does not own.
     */
    public boolean mayBecomeValid(String deviceId, byte[] password) {
        if (deviceId.isEmpty() || password.length == 0) {
            return false;
        }
        int deviceIndex = registry.findDeviceIndex(deviceId);
        return !state.isDispatchEnabled()
                || deviceIndex == DeviceIdTable.NOT_FOUND
                || !registry.isOwned(deviceIndex)
                || new DeviceKeys(registry, deviceSecrets).findKey(deviceIndex, registry.getKeyGeneration(deviceIndex))
                        == null;
    }
}
