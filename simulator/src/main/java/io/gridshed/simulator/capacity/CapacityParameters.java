package io.gridshed.simulator.capacity;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.Mappers;
import java.util.Map;

/**
 * The cell at its full size. docs/internals/simulator.md lists the parameters.
 *
 * @param scale the divisor of the device count and of every capacity
 * @param shardCores the cores that the shards of one node get together
 * @param fleetCores the cores of a fleet simulator that all devices share; 0 for independent devices
 */
public record CapacityParameters(
        int deviceCount,
        int scale,
        int nodeCount,
        int zoneCount,
        double shardCores,
        double fleetCores,
        int linkPacketsPerS,
        long seed) {
    /** The largest region of 5M devices, on five machines of its own. */
    private static final CapacityParameters DEFAULTS = new CapacityParameters(1_710_000, 50, 5, 1, 4, 0, 150_000, 1);

    public CapacityParameters {
        checkArgument(scale >= 1, "scale=%s must be at least 1", scale);
        checkArgument(deviceCount / scale >= 100, "device_count=%s must be at least 100 times scale", deviceCount);
        checkArgument(nodeCount >= 3 && nodeCount <= 30, "node_count=%s must be from 3 to 30", nodeCount);
        checkArgument(zoneCount >= 1, "zone_count=%s must be at least 1", zoneCount);
        checkArgument(shardCores > 0, "shard_cores=%s must be positive", shardCores);
        checkArgument(fleetCores >= 0, "fleet_cores=%s must not be negative", fleetCores);
        checkArgument(linkPacketsPerS > 0, "link_packets_per_s=%s must be positive", linkPacketsPerS);
    }

    /** Returns the defaults with {@code overrides}, whose keys are in snake case. */
    public static CapacityParameters parseOverrides(Map<String, ?> overrides) {
        ObjectNode tree = Mappers.JSON.valueToTree(DEFAULTS);
        overrides.forEach((key, value) -> {
            checkArgument(tree.has(key), "Unknown key=%s; the keys and their defaults are %s", key, tree);
            tree.put(key, value.toString());
        });
        return Mappers.JSON.convertValue(tree, CapacityParameters.class);
    }

    int getScaledDeviceCount() {
        return deviceCount / scale;
    }
}
