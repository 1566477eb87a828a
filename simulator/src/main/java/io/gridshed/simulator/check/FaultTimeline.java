package io.gridshed.simulator.check;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When each region was cut off from the center, and when it may have been unable to serve. Both err on the side of
 * demanding less: a cut counts only while it is certain, and an outage whenever it is possible.
 */
final class FaultTimeline {
    /** How long a region may take to elect a leader or to catch a node up after a change. */
    static final long RECOVERY_MICROS = 30 * RunFacts.MICROS_PER_SECOND;

    private record Link(Server source, Server destination) {}

    private final SetMultimap<String, Server> serversBySite = HashMultimap.create();
    private final Map<String, RangeSet<Long>> cutOffPeriods = new HashMap<>();
    private final Map<String, RangeSet<Long>> outagePeriods = new HashMap<>();
    private final RangeSet<Long> partitionPeriods = TreeRangeSet.create();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Server> stoppedServers = new HashSet<>();
    private final Set<Server> skewedServers = new HashSet<>();

    /** A restarted node needs both other voters of three to catch up, so it stays out while another is impaired. */
    private final Set<Server> catchingUpServers = new HashSet<>();

    FaultTimeline(List<ServerFaultRecord> records) {
        for (ServerFaultRecord record : records) {
            record.servers().forEach(server -> serversBySite.put(server.site(), server));
            record.peers().forEach(server -> serversBySite.put(server.site(), server));
        }
        records.stream().sorted(comparingLong(ServerFaultRecord::startedMicros)).forEach(this::addRecord);
    }

    Set<String> getSites() {
        return serversBySite.keySet();
    }

    /** Returns the periods in which no node of the region could exchange messages with any node of the center. */
    RangeSet<Long> getCutOffPeriods(String region) {
        return cutOffPeriods.getOrDefault(region, TreeRangeSet.create());
    }

    /** Returns the periods in which the region may have had no quorum, with the recovery after them. */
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
                && regions.stream().allMatch(region -> canServe(region, fromMicros, toMicros));
    }

    private void addRecord(ServerFaultRecord record) {
        boolean wasPartitioned = !blockedLinks.isEmpty();
        Map<String, Boolean> hadOutage = new HashMap<>();
        getSites().forEach(site -> hadOutage.put(site, mayLackQuorum(site)));
        switch (record.action()) {
            case ServerStep.CUT_POWER, ServerStep.PAUSE -> stoppedServers.addAll(record.servers());
            case ServerStep.RESUME -> record.servers().forEach(stoppedServers::remove);
            case ServerStep.RESTART -> {
                record.servers().forEach(stoppedServers::remove);
                catchingUpServers.addAll(record.servers());
            }
            case ServerStep.STEP_CLOCK -> skewedServers.addAll(record.servers());
            case ServerStep.PARTITION_LINK -> blockedLinks.addAll(listLinks(record));
            case ServerStep.HEAL_LINK -> blockedLinks.removeAll(listLinks(record));
            default -> {}
        }
        if (!blockedLinks.isEmpty()) {
            partitionPeriods.add(Range.atLeast(record.startedMicros()));
        } else if (wasPartitioned) {
            partitionPeriods.remove(Range.atLeast(record.completedMicros() + RECOVERY_MICROS));
        }
        for (String site : getSites()) {
            if (countImpairedServers(site) == 0) {
                catchingUpServers.removeAll(serversBySite.get(site));
            }
            RangeSet<Long> cuts = cutOffPeriods.computeIfAbsent(site, _ -> TreeRangeSet.create());
            if (isCutOff(site)) {
                cuts.add(Range.atLeast(record.completedMicros()));
            } else {
                cuts.remove(Range.atLeast(record.startedMicros()));
            }
            RangeSet<Long> outages = outagePeriods.computeIfAbsent(site, _ -> TreeRangeSet.create());
            if (mayLackQuorum(site)) {
                outages.add(Range.atLeast(record.startedMicros()));
            } else if (hadOutage.getOrDefault(site, false) || isRestartIn(record, site)) {
                outages.remove(Range.atLeast(record.startedMicros()));
                outages.add(Range.closedOpen(record.startedMicros(), record.completedMicros() + RECOVERY_MICROS));
            }
        }
    }

    private static boolean isRestartIn(ServerFaultRecord record, String site) {
        return record.action().equals(ServerStep.RESTART)
                && record.servers().stream().anyMatch(server -> server.site().equals(site));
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
     * The history names only the nodes that some fault touched. A selector yields one node or all of a site, so a site
     * with several known nodes is taken to be complete.
     */
    private boolean isCutOff(String region) {
        Set<Server> servers = serversBySite.get(region);
        Set<Server> centers = serversBySite.get(ClusterConfig.CENTER);
        return !region.equals(ClusterConfig.CENTER)
                && servers.size() > 1
                && centers.size() > 1
                && servers.stream().allMatch(server -> centers.stream().allMatch(center -> isBlocked(server, center)));
    }

    private boolean mayLackQuorum(String site) {
        Set<Server> servers = serversBySite.get(site);
        return countImpairedServers(site) >= Math.min(2, servers.size())
                || servers.stream().anyMatch(catchingUpServers::contains);
    }

    /** Of the nodes with a blocked link inside the site, one suffices if it is at an end of every such link. */
    private int countImpairedServers(String site) {
        Set<Server> servers = serversBySite.get(site);
        List<Server> running = servers.stream()
                .filter(server -> !stoppedServers.contains(server) && !skewedServers.contains(server))
                .toList();
        List<Link> links = blockedLinks.stream()
                .filter(link -> running.contains(link.source()) && running.contains(link.destination()))
                .toList();
        boolean hasCommonEnd = running.stream()
                .anyMatch(server -> links.stream()
                        .allMatch(link -> link.source().equals(server)
                                || link.destination().equals(server)));
        return servers.size() - running.size() + (links.isEmpty() ? 0 : hasCommonEnd ? 1 : 2);
    }

    private boolean isBlocked(Server first, Server second) {
        return blockedLinks.contains(new Link(first, second)) || blockedLinks.contains(new Link(second, first));
    }
}
