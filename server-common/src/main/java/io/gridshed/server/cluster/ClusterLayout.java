package io.gridshed.server.cluster;

import com.google.common.base.Preconditions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.config.RegionConfig;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a cluster, from which its configuration follows. Nodes are named {@code SITE-1},
 * {@code SITE-2} and so on.
 */
public record ClusterLayout(
        List<String> regions,
        ZoneId timeZone,
        int centerNodeCount,
        int votersPerRegion,
        int nonVotersPerRegion,
        int readingIntervalS) {
    public static final String LOOPBACK_ADDRESS = "127.0.0.1";
    public static final String WILDCARD_ADDRESS = "0.0.0.0";

    /** Returns a configuration in which every node listens on the loopback address. */
    public ClusterConfig createConfig(int basePort) {
        List<NodeConfig> nodes = new ArrayList<>();
        addNodes(nodes, ClusterConfig.CENTER, centerNodeCount, 0, basePort);
        for (String region : regions) {
            addNodes(nodes, region, votersPerRegion, nonVotersPerRegion, basePort);
        }
        return assembleConfig(nodes);
    }

    /**
     * Returns a configuration for real hosts, on which nodes listen on every interface. The counts of nodes are ignored:
     * each site gets a node per host. A host that is named again gets the next range of ports.
     */
    public ClusterConfig createConfigOnHosts(
            Map<String, List<String>> voterHostsBySite, Map<String, List<String>> nonVoterHostsBySite, int basePort) {
        Preconditions.checkArgument(
                voterHostsBySite.keySet().containsAll(nonVoterHostsBySite.keySet()),
                "each of the sites %s has non-voters and so needs hosts for its voters",
                nonVoterHostsBySite.keySet());
        List<NodeConfig> nodes = new ArrayList<>();
        Multiset<String> usedHosts = HashMultiset.create();
        voterHostsBySite.forEach((site, voterHosts) -> {
            List<String> hosts = Stream.concat(
                            voterHosts.stream(), nonVoterHostsBySite.getOrDefault(site, List.of()).stream())
                    .toList();
            for (int number = 1; number <= hosts.size(); number++) {
                String host = hosts.get(number - 1);
                int port = basePort + usedHosts.add(host, 1) * NodePort.COUNT;
                nodes.add(createNode(site, number, voterHosts.size(), host, WILDCARD_ADDRESS, port));
            }
        });
        return assembleConfig(nodes);
    }

    /** Returns a configuration on the loopback address from {@code basePort} on, or on free ports if that is 0. */
    public ClusterConfig createLocalConfig(int basePort) throws IOException {
        return createLocalConfig(basePort, 0);
    }

    /** As {@link #createLocalConfig(int)}. The {@code extraPortCount} ports after a free range are reserved too. */
    public ClusterConfig createLocalConfig(int basePort, int extraPortCount) throws IOException {
        int nodeCount = centerNodeCount + regions.size() * (votersPerRegion + nonVotersPerRegion);
        return createConfig(
                basePort == 0
                        ? FreePorts.reservePorts(nodeCount + Math.ceilDiv(extraPortCount, NodePort.COUNT))
                        : basePort);
    }

    /** Returns a configuration on a random range of ports that are free now, and reserves it. */
    public ClusterConfig createConfigOnFreePorts() throws IOException {
        return createLocalConfig(0);
    }

    public static String selectBindHost(String host) {
        return host.equals(LOOPBACK_ADDRESS) ? host : WILDCARD_ADDRESS;
    }

    /** Returns the lowest base port from {@code firstPort} on whose ports no node or connector on {@code host} uses. */
    public static int findUnusedPorts(
            List<NodeConfig> nodes, List<ConnectorConfig> connectors, String host, int firstPort) {
        List<Integer> usedBasePorts = Stream.concat(
                        nodes.stream().filter(node -> node.host().equals(host)).map(NodeConfig::basePort),
                        connectors.stream()
                                .flatMap(connector -> connector.processes().stream())
                                .filter(process -> process.publicHost().equals(host))
                                .map(ConnectorProcessConfig::basePort))
                .toList();
        return IntStream.iterate(firstPort, port -> port + NodePort.COUNT)
                .filter(port -> usedBasePorts.stream().allMatch(used -> Math.abs(used - port) >= NodePort.COUNT))
                .findFirst()
                .orElseThrow();
    }

    private ClusterConfig assembleConfig(List<NodeConfig> nodes) {
        List<RegionConfig> regionConfigs = regions.stream()
                .map(name -> new RegionConfig(name, timeZone, List.of()))
                .toList();
        return new ClusterConfig(ClusterConfig.FORMAT_VERSION, readingIntervalS, regionConfigs, nodes, Map.of());
    }

    private static void addNodes(List<NodeConfig> nodes, String site, int voterCount, int nonVoterCount, int basePort) {
        for (int number = 1; number <= voterCount + nonVoterCount; number++) {
            int port = basePort + nodes.size() * NodePort.COUNT;
            nodes.add(createNode(site, number, voterCount, LOOPBACK_ADDRESS, LOOPBACK_ADDRESS, port));
        }
    }

    private static NodeConfig createNode(
            String site, int number, int voterCount, String host, String bindHost, int basePort) {
        NodeConfig.Role role = number <= voterCount ? NodeConfig.Role.VOTER : NodeConfig.Role.NON_VOTER;
        return new NodeConfig(site + "-" + number, site, role, host, bindHost, host, basePort);
    }
}
