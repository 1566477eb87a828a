package io.gridshed.dispatch;

import io.gridshed.cellstate.DeviceOffsets;
import io.gridshed.proto.cell.EventSpec;

/**
 * When the devices of an event return at the latest: at their offsets in the restore window, or at their duration limits.
 *
 * @param leadMillis the devices of one limit return over this time before it, but not before {@code endMillis}
 */
record DueTimes(String eventId, long endMillis, long windowMillis, long leadMillis) {
    private static final double LEAD_HOURS = 0.5;

    static DueTimes fromSpec(EventSpec spec, DispatchSettings settings) {
        return new DueTimes(spec.getEventId(), spec.getEndMillis(), spec.getRestoreWindowMillis(), (long)
                (LEAD_HOURS * settings.previewInterval().toMillis()));
    }

    DueTimes withWindow(long otherWindowMillis) {
        return new DueTimes(eventId, endMillis, otherWindowMillis, leadMillis);
    }

    long getHardEndMillis() {
        return endMillis + windowMillis;
    }

    long getDueMillis(DeviceOffsets offsets, int deviceIndex, long limitEndMillis) {
        long restoreMillis = offsets.getRestoreMillis(eventId, deviceIndex, endMillis, windowMillis);
        if (limitEndMillis >= getHardEndMillis()) {
            return restoreMillis;
        }
        long spreadMillis = getSpreadMillis(limitEndMillis);
        return Math.min(
                restoreMillis,
                offsets.getRestoreMillis(eventId, deviceIndex, limitEndMillis - spreadMillis, spreadMillis));
    }

    /** Returns the share of the devices with {@code limitEndMillis} for which {@link #getDueMillis} is after {@code timeMillis}. */
    double getRemainingFraction(long limitEndMillis, long timeMillis) {
        double fraction = (double) (getHardEndMillis() - timeMillis) / Math.max(1, windowMillis);
        if (limitEndMillis < getHardEndMillis()) {
            fraction = Math.min(
                    fraction, (double) (limitEndMillis - timeMillis) / Math.max(1, getSpreadMillis(limitEndMillis)));
        }
        return Math.clamp(fraction, 0, 1);
    }

    private long getSpreadMillis(long limitEndMillis) {
        return Math.clamp(limitEndMillis - endMillis, 0, leadMillis);
    }
}
