package io.gridshed.connector.api;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;

/**
 * What a connector may know of a device's enrollment.
 *
 * @param vendorGroup the fixed group in which a vendor commands the device, or the empty string
 * @param keyGeneration that of the key which the device's attachment is valid for
 * @param departureMillis 0, unless the device has left the region or the connector. It then has a release, and from this region time on no
 *     curtailment or reading is the connector's. Its earlier readings are, unless {@code meteringKind} is none.
 */
public record DeviceProfile(
        String deviceId,
        String region,
        DeviceType deviceType,
        int ratedWatts,
        MeteringKind meteringKind,
        int refreshSeconds,
        String vendorGroup,
        int keyGeneration,
        boolean hasComfortLimit,
        long departureMillis) {
    public DeviceProfile(
            String deviceId,
            String region,
            DeviceType deviceType,
            int ratedWatts,
            MeteringKind meteringKind,
            int refreshSeconds,
            String vendorGroup,
            int keyGeneration) {
        this(
                deviceId,
                region,
                deviceType,
                ratedWatts,
                meteringKind,
                refreshSeconds,
                vendorGroup,
                keyGeneration,
                /* hasComfortLimit= */ false,
                /* departureMillis= */ 0);
    }

    public boolean hasDeparted() {
        return departureMillis != 0;
    }
}
