package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;

/** The net consumption that a device's meter can plausibly report. {@code minimumWatts} is negative if it may export. */
public record MeterRangeV4(int minimumWatts, int maximumWatts) {
    /** The largest magnitude of a bound that can be enrolled. */
    public static final int MAX_WATTS = 1_000_000;

    /** Allows for a wrong rating, for auxiliary loads such as a fan, and for a high supply voltage. */
    private static final int DEFAULT_RATED_POWER_FACTOR = 2;

    /** Returns the range of a device. A limit of 0 selects the default, under which only a battery exports. */
    public static MeterRangeV4 resolveRange(
            DeviceTypeV4 type, int ratedWatts, int exportLimitWatts, int importLimitWatts) {
        int defaultWatts = (int) Math.min(MAX_WATTS, (long) DEFAULT_RATED_POWER_FACTOR * ratedWatts);
        int defaultExportWatts = type == DeviceTypeV4.BATTERY ? defaultWatts : 0;
        return new MeterRangeV4(
                exportLimitWatts == 0 ? -defaultExportWatts : -exportLimitWatts,
                importLimitWatts == 0 ? defaultWatts : importLimitWatts);
    }

    public static MeterRangeV4 fromRecord(DeviceRecord device) {
        if (!device.getIsMeterRangeKnown()) {
            return UnknownRangeLimitsV4.DEFAULT.computeRange(device.getRatedWatts());
        }
        return resolveRange(
                DeviceTypeV4.ALL.get(device.getDeviceType()),
                device.getRatedWatts(),
                device.getMeterExportLimitWatts(),
                device.getMeterImportLimitWatts());
    }
}
