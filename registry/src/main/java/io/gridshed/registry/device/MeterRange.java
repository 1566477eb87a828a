package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;

/** The net consumption that a device's meter can plausibly report. {@code minimumWatts} is negative if it may export. */
public record MeterRange(int minimumWatts, int maximumWatts) {
    /** The largest magnitude of a bound that can be enrolled. */
    public static final int MAX_WATTS = 1_000_000;

    /** What an idle appliance reads, with its standby power. */
    public static final MeterRange IDLE = new MeterRange(0, 0);

    /** Allows for a wrong rating, for auxiliary loads such as a fan, and for a high supply voltage. */
    private static final int DEFAULT_RATED_POWER_FACTOR = 2;

    /** The offset error of a current transformer, with which an idle appliance reads slightly below zero. */
    private static final int TOLERANCE_WATTS = 50;

    /** Returns the range of a device. A limit of 0 selects the default, under which only a battery exports. */
    public static MeterRange resolveRange(DeviceType type, int ratedWatts, int exportLimitWatts, int importLimitWatts) {
        int defaultWatts = (int) Math.min(MAX_WATTS, (long) DEFAULT_RATED_POWER_FACTOR * ratedWatts);
        int defaultExportWatts = type == DeviceType.BATTERY ? defaultWatts : 0;
        return new MeterRange(
                exportLimitWatts == 0 ? -defaultExportWatts : -exportLimitWatts,
                importLimitWatts == 0 ? defaultWatts : importLimitWatts);
    }

    public static MeterRange fromRecord(DeviceRecord device) {
        if (!device.getIsMeterRangeKnown()) {
            return UnknownRangeLimits.DEFAULT.computeRange(device.getRatedWatts());
        }
        return resolveRange(
                DeviceType.ALL.get(device.getDeviceType()),
                device.getRatedWatts(),
                device.getMeterExportLimitWatts(),
                device.getMeterImportLimitWatts());
    }

    public int clampWatts(int powerWatts) {
        return Math.clamp(powerWatts, minimumWatts, maximumWatts);
    }

    /** Returns whether a working meter can report {@code powerWatts}. */
    public boolean isPlausible(int powerWatts) {
        return powerWatts >= minimumWatts - TOLERANCE_WATTS && powerWatts <= maximumWatts + TOLERANCE_WATTS;
    }

    /** Returns whether a working meter can report {@code wattHours} for an interval. */
    public boolean isPlausibleEnergy(long wattHours, int intervalSeconds) {
        return wattHours >= getMinimumWattHours(intervalSeconds) && wattHours <= getMaximumWattHours(intervalSeconds);
    }

    /** Returns the lowest plausible reading of an interval. */
    public int getMinimumWattHours(int intervalSeconds) {
        return (int) Math.floorDiv((long) (minimumWatts - TOLERANCE_WATTS) * intervalSeconds, 3600);
    }

    /** Returns the highest plausible reading of an interval. */
    public int getMaximumWattHours(int intervalSeconds) {
        return (int) Math.ceilDiv((long) (maximumWatts + TOLERANCE_WATTS) * intervalSeconds, 3600);
    }
}
