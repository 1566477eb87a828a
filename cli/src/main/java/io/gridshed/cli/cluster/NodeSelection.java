package io.gridshed.cli.cluster;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that choose some of a cluster's nodes, as a picocli mixin. */
final class NodeSelection {
    @Option(names = "--node", paramLabel = "ID", split = ",", description = "Only these nodes or connector processes.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(names = "--site", paramLabel = "SITE", split = ",", description = "Only the nodes of these sites.")
    private List<String> sites = new ArrayList<>();

    /** Returns the nodes that either option names, or all nodes if neither is given. */
    List<NodeConfig> selectNodes(ClusterConfig config) {
        nodeIds.stream()
                .filter(id ->
                        !ConnectorConfig.listProcessIds(config.connectors()).contains(id))
                .forEach(config::getNode);

        return config.nodes().stream()
                .filter(node -> isSelected(config, node.id(), node.site()))
                .toList();
    }

    /** Returns the selected connector processes, each with the name of its connector. */
    Map<ConnectorProcessConfig, String> selectConnectorProcesses(ClusterConfig config) {
        Map<ConnectorProcessConfig, String> names = new LinkedHashMap<>();
        config.connectors()
                .forEach(connector -> connector.processes().forEach(process -> names.put(process, connector.name())));
        return Maps.filterKeys(names, process -> isSelected(config, process.id(), process.region()));
    }

    boolean isWholeCluster() {
        return nodeIds.isEmpty() && sites.isEmpty();
    }

    private boolean isSelected(ClusterConfig config, String id, String site) {
        return config.resolveSites(sites).contains(site) || nodeIds.contains(id) || isWholeCluster();
    }
}
