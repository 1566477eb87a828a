package io.gridshed.settlement.readings;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A range of devices and a range of time, as of a readings log index.
 *
 * @param endDeviceIndex exclusive
 * @param startMillis the start of the first interval, on the interval grid
 * @param endMillis the end of the last interval, on the interval grid
 * @param selectedDevices the only devices of the range to read; null for all. It must not be modified.
 * @param includesAppliedIndexes whether the block records {@link ReadingBlock#getAppliedIndex}
 * @param comparesCurtailedSeconds whether an equal energy with other curtailed seconds is a conflict, as in the results of method
 *     versions 1 and 2
 */
public record ReadingQuery(
        long readingsIndex,
        int firstDeviceIndex,
        int endDeviceIndex,
        long startMillis,
        long endMillis,
        @Nullable RoaringBitmap selectedDevices,
        boolean includesAppliedIndexes,
        boolean comparesCurtailedSeconds) {
    public ReadingQuery {
        checkArgument(
                0 <= firstDeviceIndex && firstDeviceIndex <= endDeviceIndex,
                "Invalid range from firstDeviceIndex=%s to endDeviceIndex=%s",
                firstDeviceIndex,
                endDeviceIndex);
        checkArgument(startMillis <= endMillis, "startMillis=%s is after endMillis=%s", startMillis, endMillis);
    }

    public ReadingQuery(
            long readingsIndex, int firstDeviceIndex, int endDeviceIndex, long startMillis, long endMillis) {
        this(readingsIndex, firstDeviceIndex, endDeviceIndex, startMillis, endMillis, /* selectedDevices= */ null);
    }

    public ReadingQuery(
            long readingsIndex,
            int firstDeviceIndex,
            int endDeviceIndex,
            long startMillis,
            long endMillis,
            @Nullable RoaringBitmap selectedDevices) {
        this(
                readingsIndex,
                firstDeviceIndex,
                endDeviceIndex,
                startMillis,
                endMillis,
                selectedDevices,
                /* includesAppliedIndexes= */ false,
                /* comparesCurtailedSeconds= */ false);
    }

    public ReadingQuery withAppliedIndexes() {
        return new ReadingQuery(
                readingsIndex,
                firstDeviceIndex,
                endDeviceIndex,
                startMillis,
                endMillis,
                selectedDevices,
                /* includesAppliedIndexes= */ true,
                comparesCurtailedSeconds);
    }

    ReadingQuery withMargins(long marginMillis) {
        return new ReadingQuery(
                readingsIndex,
                firstDeviceIndex,
                endDeviceIndex,
                startMillis - marginMillis,
                endMillis + marginMillis,
                selectedDevices,
                includesAppliedIndexes,
                comparesCurtailedSeconds);
    }

    public int countDevices() {
        return selectedDevices == null ? endDeviceIndex - firstDeviceIndex : selectedDevices.getCardinality();
    }

    public boolean containsDevice(int deviceIndex) {
        return selectedDevices == null
                ? deviceIndex >= firstDeviceIndex && deviceIndex < endDeviceIndex
                : selectedDevices.contains(deviceIndex);
    }

    /** Returns the first queried device at or after {@code deviceIndex}, or the range's end if there is none. */
    public int findNextDevice(int deviceIndex) {
        long next = selectedDevices == null ? deviceIndex : selectedDevices.nextValue(deviceIndex);
        return next < 0 ? endDeviceIndex : Math.clamp(next, firstDeviceIndex, endDeviceIndex);
    }

    /** Returns the number of queried devices before {@code deviceIndex}, which must be one of them. */
    int findRow(int deviceIndex) {
        if (selectedDevices == null) {
            return deviceIndex - firstDeviceIndex;
        }
        checkArgument(selectedDevices.contains(deviceIndex), "deviceIndex=%s is not in selectedDevices", deviceIndex);
        return selectedDevices.rank(deviceIndex) - 1;
    }
}
