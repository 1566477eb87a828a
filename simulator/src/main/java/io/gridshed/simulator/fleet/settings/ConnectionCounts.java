package io.gridshed.simulator.fleet.settings;

import io.gridshed.simulator.appliance.DeviceTypeSettings;
import java.util.function.ToDoubleFunction;

/** How many TCP connections a fleet is expected to hold, and how many processes they need at either end. */
public record ConnectionCounts(FleetDefinition definition) {
    /** The share of a process's open files that its expected connections may take. The rest covers chance and its other files. */
    private static final double OPEN_FILE_FRACTION = 0.8;

    /** Returns the processes that the devices of {@code transport} need in a region's connector. */
    public int countConnectorProcesses(Transport transport, String region, int openFileLimit) {
        double regionFraction = definition.fleet().regionFractions().getOrDefault(region, 0.0);
        return countProcesses(
                regionFraction * countDevices(type -> type.transports().getOrDefault(transport, 0.0)), openFileLimit);
    }

    /** Returns the processes of one of {@code shardCount} shards. Each vendor's cloud has its own, and so have connections that do not fit one. */
    public int countFleetProcesses(int shardCount, int openFileLimit) {
        double connectionCount = countDevices(type -> type.transports().isEmpty()
                ? definition.fleet().mqttFraction()
                : type.transports().getOrDefault(Transport.MQTT, 0.0)
                        + type.transports().getOrDefault(Transport.OCPP, 0.0));
        int processCount = countProcesses(connectionCount / shardCount, openFileLimit);
        return (processCount <= 1 ? 1 : processCount + 1)
                + definition.fleet().vendorClouds().size();
    }

    private double countDevices(ToDoubleFunction<DeviceTypeSettings> getShare) {
        FleetSettings fleet = definition.fleet();
        return definition.deviceCount()
                * (1 - fleet.permanentlyOfflineFraction())
                * fleet.deviceTypes().values().stream()
                        .mapToDouble(type -> type.fraction() * getShare.applyAsDouble(type))
                        .sum();
    }

    private static int countProcesses(double connectionCount, int openFileLimit) {
        return (int) Math.ceil(connectionCount / (OPEN_FILE_FRACTION * openFileLimit));
    }
}
