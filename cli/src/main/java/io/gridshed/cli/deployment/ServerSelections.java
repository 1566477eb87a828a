package io.gridshed.cli.deployment;

import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.simulator.fault.ServerSelector;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.runner.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves the selectors of a timeline's server steps, and remembers the names that steps save. Thread-safe. */
public final class ServerSelections {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterConfig config;
    private final ClusterMonitor monitor;
    private final Set<String> sites;
    private final Predicate<String> isRunning;
    private final Map<String, List<String>> nodeIdsBySavedName = new ConcurrentHashMap<>();

    /** @param peerIds the {@code to} side of a link; otherwise empty */
    public record Selection(List<String> nodeIds, List<String> peerIds) {}

    /**
     * @param sites no node of another site is selected
     * @param isRunning whether a node is neither paused nor without power
     */
    public ServerSelections(
            ClusterConfig config, ClusterMonitor monitor, Collection<String> sites, Predicate<String> isRunning) {
        this.config = config;
        this.monitor = monitor;
        this.sites = Set.copyOf(sites);
        this.isRunning = isRunning;
    }

    public Selection selectNodes(ServerStep step, @Nullable String saveAs) {
        List<String> nodeIds = selectNodeIds(step.getSelectors().getFirst());
        if (saveAs != null) {
            nodeIdsBySavedName.put(saveAs, nodeIds);
        }
        return new Selection(
                nodeIds, step instanceof ServerStep.OnLinks onLinks ? selectNodeIds(onLinks.to()) : List.of());
    }

    private List<String> selectNodeIds(ServerSelector selector) {
        List<String> savedNodeIds = selector.subsetOf() == null
                ? NodeProcesses.listProcessIds(config)
                : Objects.requireNonNull(nodeIdsBySavedName.get(selector.subsetOf()));
        List<String> selected = new ArrayList<>();
        for (String site : selector.listSites(config)) {
            if (!sites.contains(site)) {
                continue;
            }
            if (selector.connector() != null
                    || (selector.subsetOf() != null && !config.getNodeIds().containsAll(savedNodeIds))) {
                selected.addAll(selectConnectorProcessIds(selector, site, savedNodeIds));
                continue;
            }
            List<String> matching = config.getSiteNodes(site).stream()
                    .filter(createZoneFilter(site, selector.zone()))
                    .map(NodeConfig::id)
                    .filter(savedNodeIds::contains)
                    .filter(id -> selector.node() == null || id.equals(selector.node()))
                    .toList();
            if (selector.role() == ServerSelector.Role.ALL || matching.isEmpty()) {
                selected.addAll(matching);
                continue;
            }
            // A site without a leader has no node in that role; the step then skips it, and the history shows that.
            Optional<String> leaderId = waitForLeader(site);
            boolean isLeaderExpected = selector.role() == ServerSelector.Role.LEADER;
            matching.stream()
                    .filter(id -> leaderId.equals(Optional.of(id)) == isLeaderExpected && isRunning.test(id))
                    .findFirst()
                    .ifPresent(selected::add);
        }
        return selected;
    }

    private List<String> selectConnectorProcessIds(ServerSelector selector, String region, List<String> savedIds) {
        String name = Objects.requireNonNullElse(selector.connector(), ServerSelector.ALL_CONNECTORS);
        return config.connectors().stream()
                .filter(connector -> name.equals(ServerSelector.ALL_CONNECTORS) || name.equals(connector.name()))
                .flatMap(connector -> connector.listProcesses(region).stream()
                        .skip(selector.role() == ServerSelector.Role.FOLLOWER ? 1 : 0)
                        .limit(selector.role() == ServerSelector.Role.ALL ? Long.MAX_VALUE : 1))
                .map(ConnectorProcessConfig::id)
                .filter(id -> savedIds.contains(id) && (selector.node() == null || id.equals(selector.node())))
                .toList();
    }

    private Predicate<NodeConfig> createZoneFilter(String site, @Nullable String zone) {
        if (!ServerSelector.LEADER_ZONE.equals(zone)) {
            return node -> zone == null || zone.equals(node.zone());
        }
        Optional<NodeConfig> leader = waitForLeader(site).map(config::getNode);
        return node -> leader.filter(node::sharesZoneWith).isPresent();
    }

    private Optional<String> waitForLeader(String site) {
        List<String> leaderIds = new ArrayList<>();
        Polling.waitUntil(ELECTION_TIMEOUT, () -> {
            List<String> runningNodeIds = config.getVoters(site).stream()
                    .map(NodeConfig::id)
                    .filter(isRunning)
                    .toList();
            monitor.getNodes(runningNodeIds).values().stream()
                    .filter(node -> ClusterMonitor.getSiteLog(node).isLeader())
                    .max(Comparator.comparingLong(
                            node -> ClusterMonitor.getSiteLog(node).term()))
                    .map(NodeInfo::nodeId)
                    .ifPresent(leaderIds::add);
            return !leaderIds.isEmpty();
        });
        return leaderIds.stream().findFirst();
    }
}
