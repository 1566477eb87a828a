package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.config.RegionConfig;
import io.gridshed.api.operator.BootstrapNodes;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.Host;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The center and two regions' cells. */
final class SimulatedCluster {
    static final List<String> REGIONS = List.of("north", "south");
    static final byte[] DEVICE_SECRET = new byte[32];
    private static final int CENTER_NODE_COUNT = 3;
    private static final int BASE_PORT = 7000;

    private final SimulationContext context;
    private final ClusterConfig config;
    private final Map<String, NodeList> nodeLists;
    private final List<SimulatedServer<CenterProgram>> center = new ArrayList<>();
    private final ListMultimap<String, SimulatedServer<CellProgram>> cells = ArrayListMultimap.create();
    private final Map<String, SimulatedServer<CellProgram>> cellServersById = new HashMap<>();

    /** @param root holds the snapshots */
    SimulatedCluster(SimulationContext context, Path root, HomeNetwork homeNetwork) {
        this.context = context;
        config = createConfig(context.parameters().cellNodeCount());
        nodeLists = Maps.toMap(REGIONS, region -> BootstrapNodes.createNodeList(config, region));
        List<Host> centerHosts = createHosts(ClusterConfig.CENTER);
        LogGroup centerLog = createLog("center", centerHosts, root);
        for (Host host : centerHosts) {
            center.add(new SimulatedServer<>(
                    context, host, List.of(centerLog), process -> new CenterProgram(process, centerLog, this)));
        }
        for (String region : REGIONS) {
            List<Host> hosts = createHosts(region);
            LogGroup controlLog = createLog(region + "-control", hosts, root);
            controlLog.setCommitListener(new ControlLogObserver(region, context.observer())::observeEntry);
            LogGroup readingsLog = createLog(region + "-readings", hosts, root);
            for (Host host : hosts) {
                var server = new SimulatedServer<CellProgram>(
                        context,
                        host,
                        List.of(controlLog, readingsLog),
                        process -> new CellProgram(context, process, controlLog, readingsLog, this, homeNetwork));
                cells.put(region, server);
                cellServersById.put(host.getId(), server);
            }
        }
    }

    ClusterConfig getConfig() {
        return config;
    }

    Map<String, NodeList> getNodeLists() {
        return nodeLists;
    }

    List<SimulatedServer<CenterProgram>> getCenter() {
        return center;
    }

    List<SimulatedServer<CellProgram>> getCell(String region) {
        return cells.get(region);
    }

    /** Returns the newest program of each node of {@code region}. */
    List<CellProgram> getCellPrograms(String region) {
        return Lists.transform(getCell(region), SimulatedServer::getProgram);
    }

    CellProgram getCellProgram(NodeAddress address) {
        return requireNonNull(cellServersById.get(address.host())).getProgram();
    }

    List<SimulatedServer<?>> getSite(String site) {
        return List.copyOf(site.equals(ClusterConfig.CENTER) ? center : getCell(site));
    }

    List<SimulatedServer<?>> listServers() {
        return config.getSiteNames().stream()
                .flatMap(site -> getSite(site).stream())
                .toList();
    }

    private List<Host> createHosts(String site) {
        return config.getSiteNodes(site).stream()
                .map(node -> new Host(
                        node.id(), site, context.parameters().serverLatencyMicros(), context.queue(), context.random()))
                .toList();
    }

    private LogGroup createLog(String name, List<Host> hosts, Path root) {
        return new LogGroup(name, hosts, context.parameters().snapshotIntervalCount(), root, context.observer());
    }

    private static ClusterConfig createConfig(int cellNodeCount) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String site : Iterables.concat(List.of(ClusterConfig.CENTER), REGIONS)) {
            int nodeCount = site.equals(ClusterConfig.CENTER) ? CENTER_NODE_COUNT : cellNodeCount;
            for (int number = 1; number <= nodeCount; number++) {
                String id = site + "-" + number;
                nodes.add(new NodeConfig(id, site, NodeConfig.Role.VOTER, id, id, id, BASE_PORT));
            }
        }
        return new ClusterConfig(
                ClusterConfig.FORMAT_VERSION,
                SimulationParameters.READING_INTERVAL_SECONDS,
                REGIONS.stream()
                        .map(region -> new RegionConfig(region, ZoneOffset.UTC, List.of()))
                        .toList(),
                nodes,
                Map.of());
    }
}
