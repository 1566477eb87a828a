package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.client.config.NodeConfig;
import java.util.List;
import java.util.Objects;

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

    /** @param site a region's name, or {@code center} */
    public record Node(
            String nodeId,
            String site,
            @JsonProperty("is_voter") boolean isVoter) {
        public static Node fromConfig(NodeConfig node) {
            return new Node(node.id(), node.site(), node.role() == NodeConfig.Role.VOTER);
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
}
