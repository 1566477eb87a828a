package io.gridshed.simulator.check;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * When each region was cut off from the center, and when it may have been unable to serve. Both err on the side of
 * demanding less: a cut counts only while it is certain, and an outage whenever it is possible.
 */
final class FaultTimeline {
    /** How long the regions may take to reconnect and to send what is queued, after a partition or an outage. */
    private static final long RECONNECTION_MICROS = 30 * RunFacts.MICROS_PER_SECOND;

    private static final long STARTUP_MICROS = ServerStep.Restart.MAX_STARTUP_SECONDS * RunFacts.MICROS_PER_SECOND;

    private record Link(Server source, Server destination) {}

    private final SetMultimap<String, Server> serversBySite = HashMultimap.create();
    private final Map<String, RangeSet<Long>> cutOffPeriods = new HashMap<>();
    private final Map<String, RangeSet<Long>> outagePeriods = new HashMap<>();
    private final Map<Server, RangeSet<Long>> pausePeriods = new HashMap<>();
    private final RangeSet<Long> partitionPeriods = TreeRangeSet.create();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Server> stoppedServers = new HashSet<>();
    private final SetMultimap<String, Server> votersBySite = HashMultimap.create();
    private final Set<String> rebuiltSites = new HashSet<>();
    private final ConnectorOutages connectorOutages = new ConnectorOutages();
    private final boolean isNodeListComplete;

    /** From when each restarted node serves, or {@link RunFacts#NEVER} while the restart rule keeps it waiting. */
    private final Map<Server, Long> readyMicrosByServer = new HashMap<>();

    /** @param nodes if empty, the nodes that {@code records} name are taken for the voters */
    FaultTimeline(List<RunRecord.Node> nodes, List<ServerFaultRecord> records) {
        isNodeListComplete = !nodes.isEmpty();
        for (ServerFaultRecord record : records) {
            record.servers().forEach(server -> serversBySite.put(server.site(), server));
            record.peers().forEach(server -> serversBySite.put(server.site(), server));
        }
        if (!isNodeListComplete) {
            votersBySite.putAll(serversBySite);
        }
        for (RunRecord.Node node : nodes) {
            var server = new Server(node.nodeId(), node.site());
            serversBySite.put(node.site(), server);
            if (node.isVoter()) {
                votersBySite.put(node.site(), server);
            }
        }
        serversBySite.values().stream()
                .filter(server -> Server.isConnectorSite(server.site()))
                .forEach(connectorOutages::addProcess);
        serversBySite.keySet().removeIf(Server::isConnectorSite);
        records.stream().sorted(comparingLong(ServerFaultRecord::startedMicros)).forEach(this::addRecord);
    }

    boolean wasRebuilt(String region) {
        return rebuiltSites.contains(region);
    }

    Set<String> getSites() {
        return serversBySite.keySet();
    }

    /** Returns the periods in which no node of the region could exchange messages with any node of the center. */
    RangeSet<Long> getCutOffPeriods(String region) {
        return cutOffPeriods.getOrDefault(region, TreeRangeSet.create());
    }

    /** Returns the periods in which the region may have had no quorum. */
    RangeSet<Long> getOutagePeriods(String region) {
        return outagePeriods.getOrDefault(region, TreeRangeSet.create());
    }

    /** Returns whether the region had a quorum throughout the closed period. */
    boolean canServe(String region, long fromMicros, long toMicros) {
        return !getOutagePeriods(region).intersects(Range.closed(fromMicros, toMicros));
    }

    /** Returns whether all of {@code regions} had a quorum and could reach each other throughout the closed period. */
    boolean areConnected(List<String> regions, long fromMicros, long toMicros) {
        return !partitionPeriods.intersects(Range.closed(fromMicros, toMicros))
                && regions.stream().allMatch(region -> canServe(region, fromMicros - RECONNECTION_MICROS, toMicros));
    }

    /** Returns the end of the first {@code durationMicros} from {@code fromMicros} on in which all {@code regions} had a quorum, and a path to the devices of {@code connectorName}. */
    long findEndOfService(List<String> regions, String connectorName, long fromMicros, long durationMicros) {
        return listServicePeriods(regions, connectorName, fromMicros).stream()
                .filter(period -> period.upperEndpoint() - period.lowerEndpoint() >= durationMicros)
                .mapToLong(period -> period.lowerEndpoint() + durationMicros)
                .findFirst()
                .orElse(RunFacts.NEVER);
    }

    /** Like {@link #findEndOfService}, but an outage only suspends the count of {@code durationMicros}. */
    long findEndOfCumulativeService(List<String> regions, String connectorName, long fromMicros, long durationMicros) {
        long remainingMicros = durationMicros;
        for (Range<Long> period : listServicePeriods(regions, connectorName, fromMicros)) {
            long lengthMicros = period.upperEndpoint() - period.lowerEndpoint();
            if (lengthMicros >= remainingMicros) {
                return period.lowerEndpoint() + remainingMicros;
            }
            remainingMicros -= lengthMicros;
        }
        return RunFacts.NEVER;
    }

    private Set<Range<Long>> listServicePeriods(List<String> regions, String connectorName, long fromMicros) {
        if (fromMicros == RunFacts.NEVER) {
            return Set.of();
        }
        RangeSet<Long> periods = TreeRangeSet.create(List.of(Range.closedOpen(fromMicros, RunFacts.NEVER)));
        regions.forEach(region -> periods.removeAll(getOutagePeriods(region)));
        regions.forEach(region -> periods.removeAll(connectorOutages.getPeriods(connectorName, region)));
        return periods.asRanges();
    }

    /** Returns the end of a pause of a process of {@code connectorName} that includes {@code micros}, or else {@code micros}. */
    long findEndOfPause(List<String> regions, String connectorName, long micros) {
        return pausePeriods.entrySet().stream()
                .filter(entry -> regions.stream()
                        .anyMatch(region ->
                                entry.getKey().site().equals(Server.formatConnectorSite(connectorName, region))))
                .flatMap(entry -> Stream.ofNullable(entry.getValue().rangeContaining(micros)))
                .mapToLong(Range::upperEndpoint)
                .max()
                .orElse(micros);
    }

    private void addRecord(ServerFaultRecord record) {
        boolean wasPartitioned = !blockedLinks.isEmpty();
        for (Server server : record.servers()) {
            RangeSet<Long> pauses = pausePeriods.computeIfAbsent(server, _ -> TreeRangeSet.create());
            switch (record.action()) {
                case ServerStep.PAUSE -> pauses.add(Range.closedOpen(record.startedMicros(), RunFacts.NEVER));
                case ServerStep.RESUME, ServerStep.CUT_POWER, ServerStep.RESTART ->
                    pauses.remove(Range.atLeast(record.completedMicros()));
                default -> {}
            }
        }

        switch (record.action()) {
            case ServerStep.CUT_POWER, ServerStep.PAUSE -> stoppedServers.addAll(record.servers());
            case ServerStep.RESUME -> record.servers().forEach(stoppedServers::remove);
            case ServerStep.RESTART -> {
                record.servers().forEach(stoppedServers::remove);
                record.servers().forEach(server -> readyMicrosByServer.put(server, RunFacts.NEVER));
            }
            case ServerFaultRecord.SERVER_READY ->
                record.servers()
                        .forEach(server -> readyMicrosByServer.merge(server, record.completedMicros(), Math::min));
            case ServerFaultRecord.REBUILD_CELL -> record.servers().forEach(server -> rebuiltSites.add(server.site()));
            case ServerStep.PARTITION_LINK -> blockedLinks.addAll(listLinks(record));
            case ServerStep.HEAL_LINK -> blockedLinks.removeAll(listLinks(record));
            default -> {}
        }
        connectorOutages.addRecord(
                record,
                process -> stoppedServers.contains(process) || isCutOffFromQuorum(process, record.completedMicros()));
        if (!blockedLinks.isEmpty()) {
            partitionPeriods.add(Range.atLeast(record.startedMicros()));
        } else if (wasPartitioned) {
            partitionPeriods.remove(Range.atLeast(record.completedMicros() + RECONNECTION_MICROS));
        }
        readyMicrosByServer.replaceAll((server, readyMicros) -> updateReadyMicros(server, readyMicros, record));
        for (String site : getSites()) {
            RangeSet<Long> cuts = cutOffPeriods.computeIfAbsent(site, _ -> TreeRangeSet.create());
            if (isCutOff(site)) {
                cuts.add(Range.atLeast(record.completedMicros()));
            } else {
                cuts.remove(Range.atLeast(record.startedMicros()));
            }
            RangeSet<Long> outages = outagePeriods.computeIfAbsent(site, _ -> TreeRangeSet.create());
            boolean hadOutage = outages.contains(record.startedMicros());
            long quorumMicros = findQuorumMicros(site);
            outages.remove(Range.atLeast(record.startedMicros()));
            if (hadOutage || quorumMicros > record.startedMicros()) {
                outages.add(Range.closedOpen(record.startedMicros(), Math.max(quorumMicros, record.completedMicros())));
            }
        }
    }

    /** Returns whether a connector's {@code process} has a blocked link, and reaches no ready voter of its region's majority. */
    private boolean isCutOffFromQuorum(Server process, long nowMicros) {
        String region = Server.parseRegion(process.site());
        return blockedLinks.stream()
                        .anyMatch(link -> link.source().equals(process)
                                || link.destination().equals(process))
                && listConnectedVoters(region, votersBySite.get(region).size() / 2 + 1)
                        .flatMap(Set::stream)
                        .filter(voter -> readyMicrosByServer.getOrDefault(voter, 0L) <= nowMicros)
                        .allMatch(voter -> isBlocked(process, voter));
    }

    /** The restart rule: a starting node waits until it reaches so many other voters that they alone are a majority. */
    private long updateReadyMicros(Server server, long readyMicros, ServerFaultRecord record) {
        if (readyMicros <= record.completedMicros()) {
            return readyMicros;
        }
        int voterCount = votersBySite.get(server.site()).size();
        boolean canCatchUp = listConnectedVoters(server.site(), Math.min(voterCount, voterCount / 2 + 2))
                .anyMatch(voters -> voters.contains(server));
        return canCatchUp ? Math.min(readyMicros, record.completedMicros() + STARTUP_MICROS) : RunFacts.NEVER;
    }

    /** Returns from when the site has a majority of voters that serve and reach each other, if no other fault follows. */
    private long findQuorumMicros(String site) {
        return listConnectedVoters(site, votersBySite.get(site).size() / 2 + 1)
                .mapToLong(voters -> voters.stream()
                        .mapToLong(voter -> readyMicrosByServer.getOrDefault(voter, 0L))
                        .max()
                        .orElseThrow())
                .min()
                .orElse(RunFacts.NEVER);
    }

    /** Returns each set of {@code voterCount} running voters that has no blocked link. */
    private Stream<Set<Server>> listConnectedVoters(String site, int voterCount) {
        Set<Server> running = Sets.difference(votersBySite.get(site), stoppedServers);
        return running.size() < voterCount
                ? Stream.empty()
                : Sets.combinations(running, voterCount).stream()
                        .filter(voters -> blockedLinks.stream()
                                .noneMatch(
                                        link -> voters.contains(link.source()) && voters.contains(link.destination())));
    }

    private static Set<Link> listLinks(ServerFaultRecord record) {
        Set<Link> links = new HashSet<>();
        for (Server server : record.servers()) {
            for (Server peer : record.peers()) {
                if (!server.equals(peer)) {
                    links.add(new Link(server, peer));
                    if (!"one_way".equals(record.detail())) {
                        links.add(new Link(peer, server));
                    }
                }
            }
        }
        return links;
    }

    /**
     * A history without a node list names only the nodes that some fault touched. A selector yields one node or all of
     * a site, so a site with several known nodes is then taken to be complete.
     */
    private boolean isCutOff(String region) {
        Set<Server> servers = serversBySite.get(region);
        Set<Server> centers = serversBySite.get(ClusterConfig.CENTER);
        return !region.equals(ClusterConfig.CENTER)
                && (isNodeListComplete || (servers.size() > 1 && centers.size() > 1))
                && servers.stream().allMatch(server -> centers.stream().allMatch(center -> isBlocked(server, center)));
    }

    private boolean isBlocked(Server first, Server second) {
        return blockedLinks.contains(new Link(first, second)) || blockedLinks.contains(new Link(second, first));
    }
}
