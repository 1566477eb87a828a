package io.gridshed.registry.device;

import java.util.List;

/** Who ends a device's curtailment at its expiry, and confirms its commands. Ordinals are stored, so new constants go last. */
public enum ExpiryEnforcer {
    /** Firmware that follows the device protocol, also through a connector that only relays it. */
    DEVICE,
    /** Equipment that speaks a standard protocol, by its own wall clock. It applies a command however late that arrives. */
    EQUIPMENT,
    /** A vendor's cloud. Its confirmation is its word for the device. */
    VENDOR;

    /** All constants, indexed by ordinal. */
    public static final List<ExpiryEnforcer> ALL = List.of(values());
}
