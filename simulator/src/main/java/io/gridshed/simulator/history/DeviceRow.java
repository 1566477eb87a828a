package io.gridshed.simulator.history;

/** One row of {@code devices.csv}: a device at the start of the run. */
public record DeviceRow(
        String deviceId, String region, String feeder, String deviceType, boolean isExempt, boolean isOptedOut) {}
