package io.gridshed.connector.api;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;

/**
 * What a connector may know of a device's enrollment.
 *
 * @param vendorGroup the fixed group in which a vendor commands the device, or the empty string
 * @param keyGeneration that of the key which the device's attachment is valid for
 * @param departureMillis 0, unless the device has left the region or the connector. It then has a release, and from this region time on no
 *     curtailment is the connector's.
 * @param readingsEndMillis for a device that has left, the region time by which the connector's intervals end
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
        long departureMillis,
        long readingsEndMillis) {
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
                /* departureMillis= */ 0,
                /* readingsEndMillis= */ 0);
    }

    /** Returns whether the connector stores the reading of an interval that ends at {@code endMillis}. */
    public boolean acceptsReading(long endMillis) {
        return !hasDeparted() || endMillis <= readingsEndMillis;
    }

    public boolean hasDeparted() {
        return departureMillis != 0;
    }
}
