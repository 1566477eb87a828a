package io.gridshed.cli.cluster;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that choose some of a cluster's nodes, as a picocli mixin. */
final class NodeSelection {
    @Option(names = "--node", paramLabel = "ID", split = ",", description = "Only these nodes.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(names = "--site", paramLabel = "SITE", split = ",", description = "Only the nodes of these sites.")
    private List<String> sites = new ArrayList<>();

    /** Returns the nodes that either option names, or all nodes if neither is given. */
    List<NodeConfig> selectNodes(ClusterConfig config) {
        nodeIds.forEach(config::getNode);
        sites.forEach(config::checkSite);
        return config.nodes().stream()
                .filter(node -> (nodeIds.isEmpty() && sites.isEmpty())
                        || nodeIds.contains(node.id())
                        || sites.contains(node.site()))
                .toList();
    }
}
