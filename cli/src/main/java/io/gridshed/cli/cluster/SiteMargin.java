package io.gridshed.cli.cluster;

import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Checks;
import java.util.List;
import java.util.Optional;

/** What must remain of a site while one of its nodes is away. */
enum SiteMargin {
    /** Every other node is ready, and the ready voters are a majority. */
    ALL,

    /** The ready voters are a majority. */
    MAJORITY,

    /** The site may stop. */
    NONE;

    /** Refuses a site that could never spare {@code node}, so that no command waits for that. */
    void checkSiteSize(ClusterConfig config, NodeConfig node) {
        List<String> otherIds = listOtherIds(config, node);
        Optional<String> shortfall = findShortfall(config.getVoters(node.site()), node, otherIds, otherIds);
        Checks.checkInput(shortfall.isEmpty(), shortfall.orElse(""));
    }

    /**
     * Returns why the site of {@code node} cannot spare it now, if it cannot. A draining node is not ready, so two commands
     * never take two nodes.
     *
     * @param config has the voters that count, and so lacks a node that is to be removed
     */
    Optional<String> findShortfall(ClusterConfig config, NodeConfig node, ClusterMonitor monitor) {
        List<String> otherIds = listOtherIds(config, node);
        return findShortfall(config.getVoters(node.site()), node, otherIds, monitor.listReadyIds(otherIds));
    }

    /** Returns why a connector cannot spare a process now, if it cannot. Only {@link #ALL} waits for its other processes. */
    Optional<String> findConnectorShortfall(ClusterConfig config, String processId, ClusterMonitor monitor) {
        ConnectorConfig connector = ConnectorConfig.getByProcess(config.connectors(), processId);
        List<String> missingIds =
                connector
                        .listProcesses(
                                connector.findProcess(processId).orElseThrow().region())
                        .stream()
                        .map(ConnectorProcessConfig::id)
                        .filter(id ->
                                this == ALL && !monitor.getProcessState(id).isReady())
                        .toList();
        return missingIds.isEmpty()
                ? Optional.empty()
                : Optional.of("Not ready: " + String.join(", ", missingIds) + ".");
    }

    private static List<String> listOtherIds(ClusterConfig config, NodeConfig node) {
        return config.getSiteNodes(node.site()).stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(node.id()))
                .toList();
    }

    private Optional<String> findShortfall(
            List<NodeConfig> voters, NodeConfig node, List<String> otherIds, List<String> readyIds) {
        List<String> missingIds =
                otherIds.stream().filter(id -> !readyIds.contains(id)).toList();
        boolean hasMajority = FaultTolerance.computeTolerance(voters, voter -> readyIds.contains(voter.id()))
                        .spareVoterCount()
                >= 0;
        if (this == NONE || (hasMajority && (this == MAJORITY || missingIds.isEmpty()))) {
            return Optional.empty();
        }
        String missingNodes = missingIds.isEmpty() ? "" : "Not ready: " + String.join(", ", missingIds) + ". ";
        return Optional.of(
                hasMajority
                        ? missingNodes + "--min-ready majority would go on without them."
                        : "%sWithout %s, %s has no majority. --min-ready none would accept that outage."
                                .formatted(missingNodes, node.id(), node.site()));
    }
}
