package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.fleet.settings.ClockSettings;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.TelemetrySettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of a scenario file. {@link ScenarioFiles} reads one. */
public record Scenario(
        String name,
        @JsonProperty("duration_s") double durationSeconds,
        long seed,
        int deviceCount,
        @Nullable Integer connectedDeviceCount,
        int feederCount,
        ClusterShape cluster,
        FleetSettings fleet,
        TelemetrySettings telemetry,
        NetworkSettings network,
        ClockSettings clocks,
        BehaviorSettings behavior,
        @Nullable RandomFaults randomFaults,
        @Nullable FeederEvents feederEvents,
        List<Promise> promises,
        List<Step> timeline) {

    /**
     * The scenario key {@code cluster}.
     *
     * @param zoneCount 0 for nodes without zones
     * @param cellCounts by region; one that is absent has one cell. The counts of nodes are those of each cell.
     * @param settings the {@code settings} of the cluster's configuration file
     */
    public record ClusterShape(
            int nodesPerRegion,
            int centerNodes,
            int nonVotersPerRegion,
            int zoneCount,
            Map<String, Integer> cellCounts,
            Map<String, JsonNode> settings) {
        private static final int DEFAULT_VOTER_COUNT = 3;
        private static final int MAX_NODE_COUNT = NodeList.MAX_NODE_COUNT - 1;
        static final ClusterShape DEFAULT = new ClusterShape(0, 0, 0, 0, Map.of(), Map.of());

        public ClusterShape {
            nodesPerRegion = nodesPerRegion == 0 ? DEFAULT_VOTER_COUNT : nodesPerRegion;
            centerNodes = centerNodes == 0 ? DEFAULT_VOTER_COUNT : centerNodes;
            checkNodeCount("nodes_per_region", nodesPerRegion);
            checkNodeCount("center_nodes", centerNodes);
            checkNodeCount("non_voters_per_region", nonVotersPerRegion);
            checkNodeCount("zone_count", zoneCount);
            cellCounts = requireNonNullElse(cellCounts, Map.of());
            cellCounts.forEach((region, count) -> checkPresent("cell_counts." + region, count));
            settings = requireNonNullElse(settings, Map.of());
        }

        /** Returns the names of the zones: {@code a}, {@code b} and so on. */
        public List<String> listZones() {
            return IntStream.range(0, zoneCount)
                    .mapToObj(index -> Character.toString('a' + index))
                    .toList();
        }

        private static void checkNodeCount(String key, int count) {
            checkArgument(
                    count >= 0 && count <= MAX_NODE_COUNT,
                    "%s=%s must be between 0 and %s",
                    key,
                    count,
                    MAX_NODE_COUNT);
        }
    }

    public Scenario {
        checkPresent("name", name);
        checkPresent("fleet", fleet);
        fleet.regionFractions()
                .keySet()
                .forEach(region -> RegionConfig.checkRegionName("fleet.region_fractions: region", region));
        checkArgument(durationSeconds > 0, "duration_s=%s must be positive", durationSeconds);
        checkArgument(
                connectedDeviceCount == null || (connectedDeviceCount > 0 && connectedDeviceCount <= deviceCount),
                "connected_device_count=%s must be between 1 and device_count=%s",
                connectedDeviceCount,
                (Object) deviceCount);
        checkArgument(
                feederEvents == null || feederEvents.count() <= feederCount,
                "feeder_events.count exceeds feeder_count=%s",
                feederCount);
        cluster = requireNonNullElse(cluster, ClusterShape.DEFAULT);
        telemetry = requireNonNullElse(telemetry, TelemetrySettings.DEFAULT);
        network = requireNonNullElse(network, NetworkSettings.DEFAULT);
        clocks = requireNonNullElse(clocks, ClockSettings.DEFAULT);
        behavior = requireNonNullElse(behavior, BehaviorSettings.DEFAULT);
        promises = List.copyOf(requireNonNullElse(promises, List.of()));
        timeline = List.copyOf(requireNonNullElse(timeline, List.of()));
        var _ = new FleetDefinition(seed, deviceCount, feederCount, fleet, telemetry, network, clocks, behavior);
        TimelineValidator.checkSteps(timeline, durationSeconds, createCellMap(fleet, cluster), cluster.listZones());
    }

    public FleetDefinition getFleetDefinition() {
        return new FleetDefinition(seed, deviceCount, feederCount, fleet, telemetry, network, clocks, behavior);
    }

    public int countServers() {
        return cluster.centerNodes()
                + getCellMap().listCells().size() * (cluster.nodesPerRegion() + cluster.nonVotersPerRegion());
    }

    public List<String> getRegions() {
        return List.copyOf(fleet.regionFractions().keySet());
    }

    public CellMap getCellMap() {
        return createCellMap(fleet, cluster);
    }

    private static CellMap createCellMap(FleetSettings fleet, ClusterShape cluster) {
        return new CellMap(
                CellMap.createCells(List.copyOf(fleet.regionFractions().keySet()), cluster.cellCounts()));
    }
}
