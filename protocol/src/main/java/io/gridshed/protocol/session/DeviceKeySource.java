package io.gridshed.protocol.session;

import org.jspecify.annotations.Nullable;

/** Supplies device keys to a node's endpoint, on the endpoint's thread. */
@FunctionalInterface
public interface DeviceKeySource {
    /** Returns the device's current key, or null if it has none. {@code deviceIndex} is not negative. */
    byte @Nullable [] findKey(int deviceIndex);
}
