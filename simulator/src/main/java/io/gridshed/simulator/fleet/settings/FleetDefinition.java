package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.simulator.appliance.BehaviorSettings;

/** The part of a scenario that determines its fleet. Equal definitions give equal fleets, on any machine. */
public record FleetDefinition(
        long seed,
        int deviceCount,
        int feederCount,
        FleetSettings fleet,
        TelemetrySettings telemetry,
        NetworkSettings network,
        ClockSettings clocks,
        BehaviorSettings behavior) {
    public static final int MAX_DEVICE_COUNT = 100_000_000;
    public static final int MAX_FEEDER_COUNT = 1_000_000;

    public FleetDefinition {
        checkArgument(
                deviceCount >= 1 && deviceCount <= MAX_DEVICE_COUNT,
                "device_count=%s must be between 1 and %s",
                deviceCount,
                MAX_DEVICE_COUNT);
        int minimumFeederCount =
                fleet.regionFractions().size() + fleet.hotFeeders().size();
        checkArgument(
                feederCount >= minimumFeederCount && feederCount <= MAX_FEEDER_COUNT,
                "feeder_count=%s must be between %s (one per region, plus the hot feeders) and %s",
                feederCount,
                minimumFeederCount,
                MAX_FEEDER_COUNT);
    }
}
