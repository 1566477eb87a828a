package io.gridshed.simulator.history;

/**
 * One row of {@code devices.csv}: a device at the start of the run.
 *
 * @param linkClass the {@code class} of its home's link; empty if unknown
 * @param substation empty if unknown
 * @param transport as a scenario names it; empty if unknown
 * @param vendorCloud the name of its cloud; empty if it has none, or if unknown
 * @param cell the one that first owns it; empty if unknown
 */
public record DeviceRow(
        String deviceId,
        String region,
        String feeder,
        String deviceType,
        boolean isExempt,
        boolean isOptedOut,
        String linkClass,
        String substation,
        String transport,
        String vendorCloud,
        String cell) {
    /** Describes a device whose cell is unknown. */
    public DeviceRow(
            String deviceId,
            String region,
            String feeder,
            String deviceType,
            boolean isExempt,
            boolean isOptedOut,
            String linkClass,
            String substation,
            String transport,
            String vendorCloud) {
        this(
                deviceId,
                region,
                feeder,
                deviceType,
                isExempt,
                isOptedOut,
                linkClass,
                substation,
                transport,
                vendorCloud,
                /* cell= */ "");
    }

    public DeviceRow(
            String deviceId, String region, String feeder, String deviceType, boolean isExempt, boolean isOptedOut) {
        this(deviceId, region, feeder, deviceType, isExempt, isOptedOut, "", "", "", "", "");
    }
}
