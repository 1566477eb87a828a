package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;

/** The regions, nodes and connectors of a cluster. A higher version replaces a lower one. */
public record Topology(
        int version, List<RegionConfig> regions, List<NodeConfig> nodes, List<ConnectorConfig> connectors) {
    public static final String PATH = "/v1/topology";

    public Topology {
        checkArgument(regions != null && regions.stream().allMatch(Objects::nonNull), "regions must list regions");
        checkArgument(nodes != null && nodes.stream().allMatch(Objects::nonNull), "nodes must list nodes");
        checkArgument(
                connectors != null && connectors.stream().allMatch(Objects::nonNull),
                "connectors must list connectors, or be empty");
    }

    /** Creates a topology without connectors. */
    public Topology(int version, List<RegionConfig> regions, List<NodeConfig> nodes) {
        this(version, regions, nodes, List.of());
    }
}
