package io.gridshed.server.cluster;

import com.google.common.base.Preconditions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.gridshed.client.config.CellConfig;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.config.RegionConfig;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a cluster, from which its configuration follows. Nodes are named {@code SITE-1},
 * {@code SITE-2} and so on.
 *
 * @param votersPerRegion like {@code nonVotersPerRegion}, of each cell
 * @param cellCounts by region; one that is absent has one cell
 */
public record ClusterLayout(
        List<String> regions,
        ZoneId timeZone,
        int centerNodeCount,
        int votersPerRegion,
        int nonVotersPerRegion,
        int readingIntervalS,
        Map<String, Integer> cellCounts) {
    public static final String LOOPBACK_ADDRESS = "127.0.0.1";
    public static final String WILDCARD_ADDRESS = "0.0.0.0";

    /** Creates a layout in which each region is one cell. */
    public ClusterLayout(
            List<String> regions,
            ZoneId timeZone,
            int centerNodeCount,
            int votersPerRegion,
            int nonVotersPerRegion,
            int readingIntervalS) {
        this(regions, timeZone, centerNodeCount, votersPerRegion, nonVotersPerRegion, readingIntervalS, Map.of());
    }

    public ClusterLayout withCellCounts(Map<String, Integer> newCellCounts) {
        return new ClusterLayout(
                regions,
                timeZone,
                centerNodeCount,
                votersPerRegion,
                nonVotersPerRegion,
                readingIntervalS,
                newCellCounts);
    }

    /** Returns a configuration in which every node listens on the loopback address. */
    public ClusterConfig createConfig(int basePort) {
        List<NodeConfig> nodes = new ArrayList<>();
        addNodes(nodes, ClusterConfig.CENTER, centerNodeCount, 0, basePort);
        for (CellConfig cell : listCells()) {
            addNodes(nodes, cell.name(), votersPerRegion, nonVotersPerRegion, basePort);
        }
        return assembleConfig(nodes);
    }

    /**
     * Returns a configuration for real hosts, on which nodes listen on every interface. The counts of nodes are ignored:
     * each site gets a node per host. A region's hosts are divided among its cells in order. A host that is named again gets the next range of ports.
     */
    public ClusterConfig createConfigOnHosts(
            Map<String, List<String>> voterHostsBySite, Map<String, List<String>> nonVoterHostsBySite, int basePort) {
        Preconditions.checkArgument(
                voterHostsBySite.keySet().containsAll(nonVoterHostsBySite.keySet()),
                "each of the sites %s has non-voters and so needs hosts for its voters",
                nonVoterHostsBySite.keySet());
        List<NodeConfig> nodes = new ArrayList<>();
        Multiset<String> usedHosts = HashMultiset.create();
        Map<String, List<String>> nonVoterHostsByCell = divideHosts(nonVoterHostsBySite);
        divideHosts(voterHostsBySite).forEach((site, voterHosts) -> {
            List<String> hosts = Stream.concat(
                            voterHosts.stream(), nonVoterHostsByCell.getOrDefault(site, List.of()).stream())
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
        int nodeCount = centerNodeCount + listCells().size() * (votersPerRegion + nonVotersPerRegion);
        return createConfig(
                basePort == 0
                        ? FreePorts.reservePorts(nodeCount + Math.ceilDiv(extraPortCount, NodePort.COUNT))
                        : basePort);
    }

    /** Returns a configuration on a random range of ports that are free now, and reserves it. */
    public ClusterConfig createConfigOnFreePorts() throws IOException {
        return createLocalConfig(0);
    }

    /** Returns the hosts of each of {@code cellCount} cells. */
    public static List<List<String>> divideHosts(List<String> hosts, int cellCount) {
        Preconditions.checkArgument(
                hosts.size() % cellCount == 0,
                "%s cells cannot divide the %s hosts %s evenly",
                cellCount,
                hosts.size(),
                hosts);
        return hosts.isEmpty()
                ? Collections.nCopies(cellCount, hosts)
                : Lists.partition(hosts, hosts.size() / cellCount);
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

    private List<CellConfig> listCells() {
        return CellMap.createCells(regions, cellCounts);
    }

    private Map<String, List<String>> divideHosts(Map<String, List<String>> hostsByRegion) {
        var cellMap = new CellMap(listCells());
        Map<String, List<String>> hostsBySite = new LinkedHashMap<>();
        hostsByRegion.forEach((region, hosts) -> {
            List<String> sites = region.equals(ClusterConfig.CENTER) ? List.of(region) : cellMap.listCells(region);
            List<List<String>> parts = divideHosts(hosts, sites.size());
            for (int index = 0; index < sites.size(); index++) {
                hostsBySite.put(sites.get(index), parts.get(index));
            }
        });
        return hostsBySite;
    }

    private ClusterConfig assembleConfig(List<NodeConfig> nodes) {
        List<RegionConfig> regionConfigs = regions.stream()
                .map(name -> new RegionConfig(name, timeZone, List.of()))
                .toList();
        return new ClusterConfig(
                ClusterConfig.FORMAT_VERSION,
                readingIntervalS,
                regionConfigs,
                listCells(),
                nodes,
                Map.of(),
                List.of(),
                0);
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
