package io.gridshed.cli.cluster;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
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
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed region add}. */
@Command(
        name = "add",
        description = "Add a region to the running cluster, with its nodes' certificates and empty logs.")
public final class AddRegionCommand extends TopologyChangeCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "The hosts of its voters (default in a local cluster: as in the first region).")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--zones",
            paramLabel = "NAME",
            split = ",",
            description = "The data centers, to which its nodes are assigned in turn.")
    private List<String> zones = new ArrayList<>();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Its IANA time zone (default without --hosts: that of the first region).")
    private @Nullable ZoneId timeZone;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description =
                    "Each node takes the first 7 ports from N on that are unused on its host (default: the center's).")
    private @Nullable Integer basePort;

    @Override
    protected int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        Checks.checkInput(!config.getRegionNames().contains(name), "region=" + name + " exists");
        ClusterConfig newConfig;
        try {
            newConfig = addRegion(config);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid region: " + e.getMessage(), e);
        }
        OperationResponse response = TopologyPublisher.publishTopology(directory, newConfig);
        for (NodeConfig node : newConfig.getSiteNodes(name)) {
            SecretGenerator.issueNodeCertificate(directory.getSecrets(), node, SystemTimeSource.INSTANCE.getInstant());
        }
        ClusterInitializer.createLogs(directory, newConfig, name);
        printOutcome(
                response,
                "Added %s. Start its nodes %s."
                        .formatted(
                                name,
                                hosts.isEmpty()
                                        ? "with 'gridshed cluster up'"
                                        : "from 'gridshed cluster bundle --with-logs --site " + name + "'"));
        return ExitStatus.SUCCESS;
    }

    private ClusterConfig addRegion(ClusterConfig config) {
        RegionConfig firstRegion = config.regions().getFirst();
        List<NodeConfig> firstVoters = config.getVoters(firstRegion.name());
        List<String> voterHosts = hosts;
        List<String> voterZones = zones;
        if (hosts.isEmpty()) {
            voterHosts = firstVoters.stream().map(NodeConfig::host).toList();
            Checks.checkInput(
                    voterHosts.stream().allMatch(ClusterLayout.LOOPBACK_ADDRESS::equals),
                    "A cluster on real hosts needs --hosts");
            if (zones.isEmpty()) {
                voterZones = firstVoters.stream()
                        .map(NodeConfig::zone)
                        .filter(Objects::nonNull)
                        .toList();
            }
        } else {
            Checks.checkInput(timeZone != null, "--hosts needs --time-zone, such as America/Chicago");
            Checks.checkInput(
                    !zones.isEmpty() || firstVoters.getFirst().zone() == null,
                    "--hosts needs --zones in a cluster with zones");
        }
        var region = new RegionConfig(
                name, Objects.requireNonNullElse(timeZone, firstRegion.timeZone()), firstRegion.holidays());
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        int firstPort = Objects.requireNonNullElse(
                basePort, config.getVoters(ClusterConfig.CENTER).getFirst().basePort());
        for (int index = 0; index < voterHosts.size(); index++) {
            String host = voterHosts.get(index);
            nodes.add(new NodeConfig(
                    name + "-" + (index + 1),
                    name,
                    voterZones.isEmpty() ? null : voterZones.get(index % voterZones.size()),
                    NodeConfig.Role.VOTER,
                    host,
                    ClusterLayout.selectBindHost(host),
                    host,
                    ClusterLayout.findUnusedPorts(nodes, config.connectors(), host, firstPort)));
        }
        return config.withTopology(new Topology(
                config.topologyVersion(),
                Stream.concat(config.regions().stream(), Stream.of(region)).toList(),
                nodes,
                config.connectors()));
    }
}
