package io.gridshed.core.readings;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A range of devices and a range of time, as of a readings log index.
 *
 * @param endDeviceIndex exclusive
 * @param startMillis the start of the first interval, on the interval grid
 * @param endMillis the end of the last interval, on the interval grid
 */
public record ReadingQuery(
        long readingsIndex, int firstDeviceIndex, int endDeviceIndex, long startMillis, long endMillis) {
    public ReadingQuery {
        checkArgument(
                0 <= firstDeviceIndex && firstDeviceIndex <= endDeviceIndex,
                "Invalid range from firstDeviceIndex=%s to endDeviceIndex=%s",
                firstDeviceIndex,
                endDeviceIndex);
        checkArgument(startMillis <= endMillis, "startMillis=%s is after endMillis=%s", startMillis, endMillis);
    }
}
