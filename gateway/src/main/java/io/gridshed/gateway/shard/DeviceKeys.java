package io.gridshed.gateway.shard;

import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a region's devices: derived from its secrets, or else delivered by the center. Not thread-safe. */
public final class DeviceKeys {
    private final DeviceRegistry registry;
    private final DeviceKeyDeriver deriver;

    public DeviceKeys(DeviceRegistry registry, List<Secret> deviceSecrets) {
        this.registry = registry;
        deriver = new DeviceKeyDeriver(deviceSecrets);
    }

    /** Returns null if this node lacks the key for now. */
    public byte @Nullable [] findKey(int deviceIndex, int keyGeneration) {
        return deriver.hasSecret(keyGeneration)
                ? deriver.deriveKey(registry.getDeviceId(deviceIndex), keyGeneration)
                : registry.findDeliveredKey(deviceIndex, keyGeneration);
    }
}
