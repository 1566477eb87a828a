package io.gridshed.connector.api;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;

/**
 * What a connector may know of a device's enrollment.
 *
 * @param vendorGroup the fixed group in which a vendor commands the device, or the empty string
 * @param keyGeneration that of the key which the device's attachment is valid for
 */
public record DeviceProfile(
        String deviceId,
        String region,
        DeviceType deviceType,
        int ratedWatts,
        MeteringKind meteringKind,
        int refreshSeconds,
        String vendorGroup,
        int keyGeneration) {}
