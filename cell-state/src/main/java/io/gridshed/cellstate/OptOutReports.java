package io.gridshed.cellstate;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.format.StateVersion;

/** The order of the opt-out states that one device reports. */
public final class OptOutReports {
    /** 2020-01-01. A timed counter lasts until 2088. */
    private static final long TIME_ORIGIN_SECONDS = 1_577_836_800;

    private OptOutReports() {}

    /**
     * Returns the counter of a report of equipment that does not count. It is a time with the highest bit set, which no device's own
     * counter has. Within one second, an opt-out wins.
     */
    public static int toTimedCounter(long timeMillis, boolean isOptedOut) {
        return Integer.MIN_VALUE
                | Math.clamp(timeMillis / 1000 - TIME_ORIGIN_SECONDS + (isOptedOut ? 1 : 0), 0, Integer.MAX_VALUE);
    }

    /** Returns whether a new key means a new unit, which counts from 0. A vendor's device uses no key. */
    public static boolean isBoundToKey(DeviceRecord device) {
        return device.getExpiryEnforcer() != ExpiryEnforcer.VENDOR.ordinal();
    }

    /** Version 5 forgot every device's opt-out with its key. */
    static boolean isBoundToKey(DeviceRecord device, StateVersion version) {
        return version.isVersion5() || isBoundToKey(device);
    }

    public static boolean isTimed(int counter) {
        return counter < 0;
    }

    /**
     * The higher counter wins. For a device that does not count, and so always reports 0, the later report does. So it does between a
     * timed counter and a device's own, which follow each other when the device's connector changes.
     */
    public static boolean isNewer(int counter, boolean isOptedOut, int committedCounter, boolean isCommittedOptedOut) {
        return counter > committedCounter
                || isTimed(counter) != isTimed(committedCounter)
                || (counter == 0 && committedCounter == 0 && isOptedOut != isCommittedOptedOut);
    }

    /** Returns whether the report would change what {@code state} has for the device. */
    public static boolean isUncommitted(CellStateMachine state, int deviceIndex, int counter, boolean isOptedOut) {
        return isNewer(
                        counter,
                        isOptedOut,
                        state.getRegistry().getOptOutCounter(deviceIndex),
                        state.isOptedOutLocally(deviceIndex))
                && state.getRegistry().isOwned(deviceIndex);
    }
}
