package io.gridshed.simulator.deterministic;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Injects faults into servers, their disks, clocks and links. Faults overlap freely, within the conditions of the
 * guarantees: a log recovers from the loss of one disk at a time, and one node per site has a wrong wall clock.
 */
final class ServerFaults {
    private static final long MIN_OUTAGE_MICROS = 300 * EventQueue.MILLISECOND;
    private static final long MAX_NODE_OUTAGE_MICROS = 40 * EventQueue.SECOND;

    private final SimulationContext context;
    private final SeededRandom random;
    private final SimulatedCluster cluster;
    private final HomeFaults homeFaults;
    private final Map<String, SimulatedServer<?>> wrongClockServers = new HashMap<>();

    ServerFaults(SimulationContext context, SimulatedCluster cluster, HomeFaults homeFaults) {
        this.context = context;
        this.cluster = cluster;
        this.homeFaults = homeFaults;
        random = context.random();
    }

    void startFaults() {
        List<Consumer<String>> allFaults = List.of(
                site -> crashServer(chooseServer(site)),
                site -> pauseServer(chooseServer(site)),
                site -> slowServer(chooseServer(site)),
                site -> isolateServer(chooseServer(site)),
                site -> loseDisk(chooseServer(site)),
                this::blockOneLink,
                this::cutOffSite,
                this::cutSitePower,
                this::stepWallClock,
                this::loseDiskDuringFailover);
        // Each seed has a random subset, so that no fault hides the effects of another in every run.
        List<Consumer<String>> faults =
                random.shuffleItems(allFaults).subList(0, random.nextInt(2, allFaults.size() + 1));
        context.repeatDuringFaults(
                random.nextLong(20 * EventQueue.SECOND),
                context.parameters().serverFaultGapMicros(),
                () -> random.chooseItem(faults)
                        .accept(random.chooseItem(cluster.getConfig().getSiteNames())));
        if (!context.parameters().listZones().isEmpty()) {
            context.repeatDuringFaults(
                    random.nextLong(20 * EventQueue.SECOND),
                    2 * context.parameters().serverFaultGapMicros(),
                    this::failZone);
        }
        if (context.parameters().hasSplitRegion()) {
            context.repeatDuringFaults(
                    random.nextLong(20 * EventQueue.SECOND),
                    3 * context.parameters().serverFaultGapMicros(),
                    this::cutSplitRegion);
        }
        context.repeatDuringFaults(
                0, 5 * EventQueue.SECOND, () -> saveDiskBackups(random.chooseItem(cluster.listServers())));
    }

    /** Prefers the leader of one of the site's logs. */
    private SimulatedServer<?> chooseServer(String site) {
        List<SimulatedServer<?>> servers = cluster.getSite(site);
        SimulatedServer<?> anyServer = random.chooseItem(servers);
        return random.nextBoolean()
                ? anyServer
                : findLeader(servers, random.chooseItem(anyServer.logs)).orElse(anyServer);
    }

    private static Optional<SimulatedServer<?>> findLeader(List<SimulatedServer<?>> servers, LogGroup log) {
        List<Host> leaders = log.findLeaders();
        return servers.stream().filter(server -> leaders.contains(server.host)).findFirst();
    }

    private void crashServer(SimulatedServer<?> server) {
        if (!server.isFaulty()) {
            server.cutPower();
            if (random.drawBoolean(0.3)) {
                random.chooseItem(server.logs).tearLastWrite(server.host);
            }
            context.scheduleRecovery(MIN_OUTAGE_MICROS, MAX_NODE_OUTAGE_MICROS, server::startProcess);
        }
    }

    private void pauseServer(SimulatedServer<?> server) {
        if (!server.isFaulty()) {
            server.pauseProcess();
            context.scheduleRecovery(MIN_OUTAGE_MICROS, 2 * MAX_NODE_OUTAGE_MICROS, server::resumeProcess);
        }
    }

    private void slowServer(SimulatedServer<?> server) {
        if (!server.isFaulty()) {
            server.setSlownessMicros(random.drawLogUniform(100 * EventQueue.MILLISECOND, 3 * EventQueue.SECOND));
            context.scheduleRecovery(5 * EventQueue.SECOND, MAX_NODE_OUTAGE_MICROS, () -> server.setSlownessMicros(0));
        }
    }

    /** The node can still reach devices, some of which may reach no other. */
    private void isolateServer(SimulatedServer<?> server) {
        List<SimulatedServer<?>> others = cluster.listServers().stream()
                .filter(other -> !other.equals(server))
                .toList();
        blockLinks(List.of(server), others, context.getMaxOutageMicros());
        if (!server.host.getSite().equals(ClusterConfig.CENTER) && random.nextBoolean()) {
            homeFaults.restrictHomesToNode(server.host.getId());
        }
    }

    /** Crashes, pauses or cuts off a zone of one site or of all. A cut-off zone still reaches its devices. */
    private void failZone() {
        ClusterConfig config = cluster.getConfig();
        NodeConfig member = config.getNode(
                chooseServer(random.chooseItem(config.getSiteNames())).host.getId());
        List<SimulatedServer<?>> servers = (random.nextBoolean()
                        ? cluster.listServers()
                        : cluster.getSite(member.site()))
                .stream()
                        .filter(server -> Objects.equals(
                                config.getNode(server.host.getId()).zone(), member.zone()))
                        .toList();
        switch (random.nextInt(3)) {
            case 0 -> servers.forEach(this::crashServer);
            case 1 -> servers.forEach(this::pauseServer);
            default ->
                blockLinks(
                        servers,
                        cluster.listServers().stream()
                                .filter(server -> !servers.contains(server))
                                .toList(),
                        context.getMaxOutageMicros());
        }
    }

    /** Cuts the whole region off from the other sites, one cell from the center alone, or its cells from each other. */
    private void cutSplitRegion() {
        List<String> cells = random.shuffleItems(cluster.getCellMap().listCells("north"));
        List<SimulatedServer<?>> region = cluster.getOperatorNodes("north");
        switch (random.nextInt(3)) {
            case 0 ->
                blockLinks(
                        region,
                        cluster.listServers().stream()
                                .filter(server -> !region.contains(server))
                                .toList(),
                        2 * context.getMaxOutageMicros());
            case 1 ->
                blockLinks(
                        cluster.getSite(cells.getFirst()),
                        cluster.getSite(ClusterConfig.CENTER),
                        2 * context.getMaxOutageMicros());
            default ->
                blockLinks(
                        cluster.getSite(cells.getFirst()),
                        cluster.getSite(cells.getLast()),
                        context.getMaxOutageMicros());
        }
    }

    private void blockOneLink(String site) {
        List<SimulatedServer<?>> servers = random.shuffleItems(cluster.getSite(site));
        blockLinks(servers.subList(0, 1), servers.subList(1, 2), context.getMaxOutageMicros());
    }

    /** Cuts off a site for a uniform duration, which is long enough for several requests to queue behind each other. */
    void cutOffAnySite() {
        String site = random.chooseItem(cluster.getConfig().getSiteNames());
        setLinks(cluster.getSite(site), listOtherServers(site), /* isOneWay= */ false, /* isBlocked= */ true);
        context.queue()
                .scheduleTask(
                        random.nextLong(context.getRemainingFaultMicros()),
                        () -> setLinks(
                                cluster.getSite(site),
                                listOtherServers(site),
                                /* isOneWay= */ false,
                                /* isBlocked= */ false));
    }

    private void cutOffSite(String site) {
        blockLinks(cluster.getSite(site), listOtherServers(site), 2 * context.getMaxOutageMicros());
    }

    private List<SimulatedServer<?>> listOtherServers(String site) {
        return cluster.listServers().stream()
                .filter(server -> !server.host.getSite().equals(site))
                .toList();
    }

    void cutSitePower(String site, long durationMicros) {
        stopSite(site, durationMicros, SimulatedServer::cutPower, SimulatedServer::startProcess);
    }

    void pauseSite(String site, long durationMicros) {
        stopSite(site, durationMicros, SimulatedServer::pauseProcess, SimulatedServer::resumeProcess);
    }

    /** Leaves out the nodes that have another fault. */
    private void stopSite(
            String site,
            long durationMicros,
            Consumer<SimulatedServer<?>> fault,
            Consumer<SimulatedServer<?>> recovery) {
        for (SimulatedServer<?> server : cluster.getSite(site)) {
            if (!server.isFaulty()) {
                fault.accept(server);
                context.queue()
                        .scheduleTask(
                                Math.min(durationMicros, context.getRemainingFaultMicros()),
                                () -> recovery.accept(server));
            }
        }
    }

    private void cutSitePower(String site) {
        cluster.getSite(site).forEach(this::crashServer);
        if (random.nextBoolean()) {
            homeFaults.rebootManyDevices();
        }
    }

    private void stepWallClock(String site) {
        SimulatedServer<?> server = wrongClockServers.computeIfAbsent(site, this::chooseServer);
        long offsetMillis = random.drawLogUniform(500, 3_600_000) * (random.nextBoolean() ? 1 : -1);
        server.host.stepWallClock(offsetMillis);
        server.recordFault(ServerStep.STEP_CLOCK, Double.toString(offsetMillis / 1000.0));
    }

    private void loseDisk(SimulatedServer<?> server) {
        if (!server.isFaulty() && server.logs.stream().allMatch(log -> log.canLoseDisk(server.host))) {
            boolean isEmpty = random.drawBoolean(0.3);
            context.observer().writeTrace(() -> server.host.getId() + " loses its disk: is_empty=" + isEmpty);
            server.cutPower();
            server.logs.forEach(log -> log.loseDisk(server.host, isEmpty));
            context.scheduleRecovery(MIN_OUTAGE_MICROS, 5 * EventQueue.SECOND, server::startProcess);
        }
    }

    /**
     * The sequence that the restart rule exists for, which independent faults rarely form: followers lag, another one
     * forgets what it acknowledged, and the leader is cut off before the two meet.
     */
    private void loseDiskDuringFailover(String site) {
        List<SimulatedServer<?>> followers = random.shuffleItems(cluster.getSite(site));
        findLeader(followers, random.chooseItem(followers.getFirst().logs)).ifPresent(leader -> {
            followers.remove(leader);
            SimulatedServer<?> forgetting = followers.removeLast();
            List<SimulatedServer<?>> lagging = followers.subList(0, followers.size() / 2 + 1);
            saveDiskBackups(forgetting);
            setLinks(lagging, cluster.getSite(site), /* isOneWay= */ false, /* isBlocked= */ true);
            context.scheduleRecovery(3 * EventQueue.SECOND, MAX_NODE_OUTAGE_MICROS, () -> {
                setLinks(lagging, cluster.getSite(site), /* isOneWay= */ false, /* isBlocked= */ false);
                if (context.hasFaults()) {
                    loseDisk(forgetting);
                    blockLinks(List.of(leader), cluster.getSite(site), MAX_NODE_OUTAGE_MICROS);
                }
            });
        });
    }

    private static void saveDiskBackups(SimulatedServer<?> server) {
        server.logs.forEach(log -> log.saveDiskBackup(server.host));
    }

    private void blockLinks(List<SimulatedServer<?>> first, List<SimulatedServer<?>> second, long maxMicros) {
        boolean isOneWay = random.drawBoolean(0.3);
        List<SimulatedServer<?>> sources = random.nextBoolean() ? first : second;
        List<SimulatedServer<?>> destinations = sources.equals(first) ? second : first;
        setLinks(sources, destinations, isOneWay, /* isBlocked= */ true);
        context.scheduleRecovery(
                3 * EventQueue.SECOND,
                maxMicros,
                () -> setLinks(sources, destinations, isOneWay, /* isBlocked= */ false));
    }

    private void setLinks(
            List<SimulatedServer<?>> sources,
            List<SimulatedServer<?>> destinations,
            boolean isOneWay,
            boolean isBlocked) {
        for (SimulatedServer<?> source : sources) {
            for (SimulatedServer<?> destination : destinations) {
                source.host.setLinkBlocked(destination.host, isBlocked);
                if (!isOneWay) {
                    destination.host.setLinkBlocked(source.host, isBlocked);
                }
            }
        }
        context.history()
                .appendRecord(
                        HistoryFile.SERVER_FAULTS,
                        new ServerFaultRecord(
                                context.getNowMicros(),
                                context.getNowMicros(),
                                isBlocked ? ServerStep.PARTITION_LINK : ServerStep.HEAL_LINK,
                                sources.stream()
                                        .map(SimulatedServer::describeServer)
                                        .toList(),
                                destinations.stream()
                                        .map(SimulatedServer::describeServer)
                                        .toList(),
                                isOneWay ? "one_way" : null));
    }
}
