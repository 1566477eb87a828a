package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.CellConfig;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that adds cells to the running cluster, with their nodes' certificates and empty logs. */
abstract class NewCellCommand extends TopologyChangeCommand {
    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "The hosts of the new voters (default in a local cluster: as in an existing cell).")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--zones",
            paramLabel = "NAME",
            split = ",",
            description = "The data centers, to which the nodes are assigned in turn.")
    private List<String> zones = new ArrayList<>();

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description =
                    "Each node takes the first 7 ports from N on that are unused on its host (default: the center's).")
    private @Nullable Integer basePort;

    /** Returns {@code config} with the new cells after the present ones. Throws {@link IllegalArgumentException} if that is invalid. */
    abstract ClusterConfig addCells(ClusterDirectory directory, ClusterConfig config);

    @Override
    protected final int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        ClusterConfig newConfig;
        try {
            newConfig = addCells(directory, config);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid region: " + e.getMessage(), e);
        }
        OperationResponse response = TopologyPublisher.publishTopology(directory, newConfig);
        List<String> cells = newConfig
                .getCellNames()
                .subList(config.getCellNames().size(), newConfig.getCellNames().size());
        Instant now = SystemTimeSource.INSTANCE.getInstant();
        for (String cell : cells) {
            for (NodeConfig node : newConfig.getSiteNodes(cell)) {
                SecretGenerator.issueNodeCertificate(directory.getSecrets(), node, now);
            }
            for (ConnectorConfig connector : newConfig.connectors()) {
                for (ConnectorProcessConfig process : connector.listProcesses(cell)) {
                    SecretGenerator.issueConnectorCertificate(directory.getSecrets(), connector.name(), process, now);
                }
            }
            ClusterInitializer.createLogs(directory, newConfig, cell);
        }
        printOutcome(
                response,
                "Added %s. Start its nodes %s."
                        .formatted(
                                String.join(", ", cells),
                                hasHosts()
                                        ? "from 'gridshed cluster bundle --with-logs --site " + String.join(",", cells)
                                                + "'"
                                        : "with 'gridshed cluster up'"));
        return ExitStatus.SUCCESS;
    }

    final boolean hasHosts() {
        return !hosts.isEmpty();
    }

    /**
     * Returns {@code config} with {@code regions} in place of its own, and with {@code newCells}, which divide the hosts in order.
     *
     * @param modelCell the cell whose hosts and zones each new cell of a local cluster gets
     */
    final ClusterConfig appendCells(
            ClusterConfig config, List<RegionConfig> regions, List<CellConfig> newCells, String modelCell) {
        List<NodeConfig> modelVoters = config.getVoters(modelCell);
        List<String> voterZones = zones;
        List<List<String>> hostsByCell;
        if (hosts.isEmpty()) {
            List<String> modelHosts = modelVoters.stream().map(NodeConfig::host).toList();
            Checks.checkInput(
                    modelHosts.stream().allMatch(ClusterLayout.LOOPBACK_ADDRESS::equals),
                    "A cluster on real hosts needs --hosts");
            hostsByCell = Collections.nCopies(newCells.size(), modelHosts);
            if (zones.isEmpty()) {
                voterZones = modelVoters.stream()
                        .map(NodeConfig::zone)
                        .filter(Objects::nonNull)
                        .toList();
            }
        } else {
            Checks.checkInput(
                    !zones.isEmpty() || modelVoters.getFirst().zone() == null,
                    "--hosts needs --zones in a cluster with zones");
            hostsByCell = ClusterLayout.divideHosts(hosts, newCells.size());
        }
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        int firstPort = Objects.requireNonNullElse(
                basePort, config.getVoters(ClusterConfig.CENTER).getFirst().basePort());
        for (int cellIndex = 0; cellIndex < newCells.size(); cellIndex++) {
            String cell = newCells.get(cellIndex).name();
            for (int index = 0; index < hostsByCell.get(cellIndex).size(); index++) {
                String host = hostsByCell.get(cellIndex).get(index);
                nodes.add(new NodeConfig(
                        cell + "-" + (index + 1),
                        cell,
                        voterZones.isEmpty() ? null : voterZones.get(index % voterZones.size()),
                        NodeConfig.Role.VOTER,
                        host,
                        ClusterLayout.selectBindHost(host),
                        host,
                        ClusterLayout.findUnusedPorts(nodes, config.connectors(), host, firstPort)));
            }
        }
        return config.withTopology(new Topology(
                config.topologyVersion(),
                regions,
                Stream.concat(config.listCellConfigs().stream(), newCells.stream())
                        .toList(),
                nodes,
                config.connectors()));
    }
}
