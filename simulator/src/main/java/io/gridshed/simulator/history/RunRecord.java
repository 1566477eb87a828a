package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run, written when the timeline starts.
 *
 * @param startMicros the time from which the scenario's {@code *_s} values count
 * @param intervalSeconds the interval grid of readings
 * @param shardCount the simulator processes; 0 if the history does not say
 * @param promises the names of the promises that the run must put to the test
 * @param nodes every node of the cluster; empty if the history does not say
 */
public record RunRecord(
        int formatVersion,
        String name,
        long seed,
        int deviceCount,
        @JsonProperty("start_us") long startMicros,
        @JsonProperty("duration_s") double durationSeconds,
        @JsonProperty("interval_s") int intervalSeconds,
        int shardCount,
        List<String> promises,
        List<Node> nodes) {
    /** The version of the whole history directory's format. */
    public static final int FORMAT_VERSION = 1;

    /**
     * @param site a cell's name, or {@code center}
     * @param region null unless the site is one of a region's several cells
     */
    public record Node(
            String nodeId,
            String site,
            @JsonProperty("is_voter") boolean isVoter,
            @Nullable String region) {
        public Node(String nodeId, String site, boolean isVoter) {
            this(nodeId, site, isVoter, /* region= */ null);
        }

        public static List<Node> listNodes(ClusterConfig config) {
            CellMap cellMap = config.getCellMap();
            return config.nodes().stream()
                    .map(node -> new Node(
                            node.id(),
                            node.site(),
                            node.isVoter(),
                            cellMap.findVisibleName(node.site()) == null ? null : cellMap.getRegion(node.site())))
                    .toList();
        }
    }

    public RunRecord {
        promises = List.copyOf(Objects.requireNonNullElse(promises, List.of()));
        nodes = List.copyOf(Objects.requireNonNullElse(nodes, List.of()));
    }

    /** Describes a run that has no simulator processes and claims no promise. */
    public RunRecord(
            int formatVersion,
            String name,
            long seed,
            int deviceCount,
            long startMicros,
            double durationSeconds,
            int intervalSeconds) {
        this(
                formatVersion,
                name,
                seed,
                deviceCount,
                startMicros,
                durationSeconds,
                intervalSeconds,
                0,
                List.of(),
                List.of());
    }

    @JsonIgnore
    public RunCells getCells() {
        Map<String, String> regionByCell = new HashMap<>();
        nodes.forEach(node -> regionByCell.compute(node.site(), (_, _) -> node.region()));
        return new RunCells(regionByCell);
    }
}
