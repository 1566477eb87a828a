package io.gridshed.core.verification;

import java.util.List;

/**
 * A candidate of an event, as the control log describes it.
 *
 * @param deviceIndex the device's dense index in its region, which orders the rows
 * @param stratum the group within which the arms are compared
 * @param treated whether any round selected the device; otherwise it is a control
 * @param commands the device's assignment history: space-separated {@code action@time#control_log_index}
 * @param excludedIntervals ascending offsets of the intervals that belong to another event; 0 is the window's first
 */
public record Participant(
        String deviceId,
        int deviceIndex,
        String homeId,
        String feeder,
        String deviceType,
        int stratum,
        boolean treated,
        String commands,
        List<IntervalRange> excludedIntervals) {
    /** The {@link #deviceType} of devices that are metered directly. */
    public static final String BATTERY_TYPE = "battery";
}
