package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The regions, cells, nodes and connectors of a cluster. A higher version replaces a lower one.
 *
 * @param cells empty if each region is one cell
 */
public record Topology(
        int version,
        List<RegionConfig> regions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CellConfig> cells,
        List<NodeConfig> nodes,
        List<ConnectorConfig> connectors) {
    public static final String PATH = "/v1/topology";

    public Topology {
        checkArgument(regions != null && regions.stream().allMatch(Objects::nonNull), "regions must list regions");
        cells = cells == null ? List.of() : cells;
        checkArgument(cells.stream().allMatch(Objects::nonNull), "cells must list cells, or be empty");
        checkArgument(nodes != null && nodes.stream().allMatch(Objects::nonNull), "nodes must list nodes");
        checkArgument(
                connectors != null && connectors.stream().allMatch(Objects::nonNull),
                "connectors must list connectors, or be empty");
    }

    /** Creates a topology without connectors, in which each region is one cell. */
    public Topology(int version, List<RegionConfig> regions, List<NodeConfig> nodes) {
        this(version, regions, List.of(), nodes, List.of());
    }

    public Topology withVersion(int newVersion) {
        return new Topology(newVersion, regions, cells, nodes, connectors);
    }
}
