package io.gridshed.server.log;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.TopologyRecord;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A topology with the decisions on membership that led to it. A site changes the members of its logs by these decisions
 * alone, so that a node's outdated {@code cluster.yaml} cannot add or remove a voter.
 */
public record LoggedTopology(Topology topology, List<String> addedNodeIds, List<String> removedNodeIds) {
    public static LoggedTopology parseRecord(TopologyRecord record) {
        try {
            return Mappers.JSON.readValue(record.getJson(), LoggedTopology.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public TopologyRecord toRecord() {
        return TopologyRecord.newBuilder()
                .setVersion(topology.version())
                .setJson(Mappers.JSON.valueToTree(this).toString())
                .build();
    }

    /** A backup's log can be older than {@code configured}, whose nodes its restore has made members. */
    public LoggedTopology catchUpWith(Topology configured) {
        return topology.version() < configured.version() ? createSuccessor(configured) : this;
    }

    public LoggedTopology createSuccessor(Topology next) {
        List<String> previousIds = topology.nodes().stream().map(NodeConfig::id).toList();
        List<String> nextIds = next.nodes().stream().map(NodeConfig::id).toList();
        return new LoggedTopology(
                next,
                nextIds.stream()
                        .filter(id -> addedNodeIds.contains(id) || !previousIds.contains(id))
                        .toList(),
                Stream.concat(removedNodeIds.stream(), previousIds.stream())
                        .filter(id -> !nextIds.contains(id))
                        .toList());
    }
}
