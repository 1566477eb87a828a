package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.CANDIDATES;
import static io.gridshed.cli.results.SimulatedRegion.TREATED;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.gridshed.cell.results.CellResults;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.center.ReplicaVersionLog;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.requests.AuditService;
import io.gridshed.center.results.CenterResults;
import io.gridshed.center.results.VersionLog;
import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.Page;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.http.HttpServer;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/** The result subsystems of a center and its regions, in one process, connected by real RPC and HTTP. */
final class ResultCluster implements AutoCloseable {
    /** Keeps the automatic versions out of a test that advances time by less than this. */
    static final Duration PROVISIONAL_DELAY = Duration.ofHours(24);

    static final Duration EVIDENCE_RETENTION = Duration.ofDays(400);
    static final Duration RESTATEMENT_INTERVAL = Duration.ofHours(12);

    final ClusterDirectory directory;
    final List<SimulatedRegion> regions = new ArrayList<>();
    final ResultsClient client;
    /** Runs on a request's thread, after it has read the newest change of method. */
    volatile Runnable afterMethodLookup = () -> {};

    volatile int minVersion = 1;
    /** Runs when a region has published a version, before the center lists it. */
    volatile Runnable beforeListing = () -> {};

    private final Path dataDirectory;
    private final CenterStateMachine auditStateMachine = new CenterStateMachine(new ResultVersionChains());
    private final CenterReplica auditReplica = CenterReplica.createReplica(
            auditStateMachine, new InMemoryLog(auditStateMachine), SystemTimeSource.INSTANCE, List.of());
    private final Closer closer = Closer.create();
    private final Map<String, Closer> closersByRegion = new HashMap<>();

    ResultCluster(Path dataDirectory, String... regionNames) throws IOException {
        this(dataDirectory, ZoneOffset.UTC, regionNames);
    }

    ResultCluster(Path dataDirectory, ZoneId timeZone, String... regionNames) throws IOException {
        this.dataDirectory = Files.createDirectories(dataDirectory);
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig config = new ClusterLayout(List.of(regionNames), timeZone, 1, 1, 0, 3600)
                .createConfigOnFreePorts()
                .withSettings(
                        "results",
                        Map.of(
                                "minimum_control_count",
                                5,
                                "evidence_retention_days",
                                EVIDENCE_RETENTION.toDays(),
                                "provisional_delay_s",
                                PROVISIONAL_DELAY.toSeconds(),
                                "restatement_interval_s",
                                RESTATEMENT_INTERVAL.toSeconds()));
        SecretGenerator.generateSecrets(directory.getSecrets(), config, Instant.now());
        SecretGenerator.writeSecret(
                directory.getSecrets().getAdministratorTokenFile(),
                TokenAuthority.issueInitialToken(directory.getSecrets()));
        directory.writeConfig(config);
        for (String name : regionNames) {
            startRegion(name);
        }
        startCenter(List.of(regionNames));
        OperatorClient operatorClient = OperatorClient.connectToSite(directory, ClusterConfig.CENTER);
        closer.register(operatorClient::close);
        client = new ResultsClient(operatorClient);
    }

    /**
     * Returns the readings of the candidates from 16:00 to 20:00 on the event day and the 14 days before it. A device
     * reads the same in every hour, except that the event day is a fifth higher and that a treated device sheds 500 Wh
     * in each of the first two hours.
     */
    static List<Reading> createReadings() {
        List<Reading> readings = new ArrayList<>();
        for (int deviceIndex : CANDIDATES) {
            int usualWh = computeUsualWattHours(deviceIndex);
            for (int daysAgo = 0; daysAgo <= 14; daysAgo++) {
                for (int hour = 0; hour < 4; hour++) {
                    int shedWh = hour < 2 && TREATED.contains(deviceIndex) ? 500 : 0;
                    readings.add(new Reading(
                            deviceIndex, hour - 24 * daysAgo, daysAgo > 0 ? usualWh : usualWh * 6 / 5 - shedWh));
                }
            }
        }
        return readings;
    }

    static int computeUsualWattHours(int deviceIndex) {
        return 1000 + 50 * (deviceIndex % 10);
    }

    /** Runs the event {@code E1} for two hours in every region, and then stores {@code readings} in each. */
    void runEvent(List<Reading> readings) {
        for (SimulatedRegion region : regions) {
            region.startEvent("E1", Duration.ofHours(2), 0, TREATED);
            region.advanceTime(Duration.ofHours(2));
            region.addReadings(readings);
        }
    }

    /** Requests a version of {@code E1} at the region's own API, and returns the region's versions. */
    List<PublishedManifest<RegionalManifest>> requestRegionalVersion(String region, ResultRequest request) {
        try (OperatorClient regionClient = OperatorClient.connectToSite(directory, region)) {
            return regionClient
                    .sendRequest(
                            ApiRequest.createRequest("POST", "/v1/events/E1/results/regions/{region}/versions", region)
                                    .withJson(request),
                            ResultResponses.RegionalVersions.class)
                    .versions();
        }
    }

    List<String> listAuditEntries() {
        return auditReplica.readState(state -> state.getAuditLog().listRecords(0, 1000)).stream()
                .map(record -> record.getAction() + " " + record.getDetail())
                .toList();
    }

    /** Runs {@code gridshed results} with these arguments against the cluster. */
    CommandOutput runResultsCommand(Object... arguments) {
        return CommandOutput.runCommand(ObjectArrays.concat(
                ObjectArrays.concat("results", arguments), new Object[] {"--data-dir", dataDirectory}, Object.class));
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    /** Replaces a region's cell with one that has no events, readings or results. */
    SimulatedRegion rebuildRegion(SimulatedRegion region) throws IOException {
        closersByRegion.remove(region.name).close();
        regions.remove(region);
        startRegion(region.name);
        return regions.getLast();
    }

    private void startRegion(String name) throws IOException {
        NodeContext context = openContext(name);
        Closer regionCloser = closer.register(Closer.create());
        closersByRegion.put(name, regionCloser);
        SimulatedRegion region = new SimulatedRegion(name, ResultStore.openStore(context));
        regions.add(region);
        CellResults results = CellResults.startResults(context, region, region, region, region.log, region.store);
        regionCloser.register(results::close);
        regionCloser.register(
                RpcServer.startServer(context.node(), context.secrets(), List.of(results.getService()))::close);
        regionCloser.register(
                HttpServer.startServer(context, Map.of(), _ -> false, CellResults.createRoutes(context))::close);
    }

    private void startCenter(List<String> regionNames) {
        NodeContext context = openContext(ClusterConfig.CENTER);
        ResultVersionChains chains = new ResultVersionChains();
        CenterResults results = CenterResults.startResults(
                context,
                new MemoryVersionLog(
                        chains, regionNames, new ReplicaVersionLog(auditReplica), () -> afterMethodLookup.run(), () -> {
                            beforeListing.run();
                            return minVersion;
                        }),
                chains,
                new AuditService(auditReplica)::recordRequest);
        closer.register(results::close);
        List<Route> routes = new ArrayList<>(results.getRoutes());
        routes.add(Route.defineRoute("GET", "/v1/events", Permission.READ_EVENTS, "List one event, which has no result")
                .respondWithPage(EventSummary.class, _ -> new Page<>(List.of(createUnverifiedEvent()), null)));
        closer.register(HttpServer.startServer(context, Map.of(), _ -> false, routes)::close);
    }

    private static EventSummary createUnverifiedEvent() {
        Instant start = Instant.parse("2026-08-31T20:00:00Z");
        Instant end = start.plusSeconds(3600);
        return new EventSummary(
                "unverified",
                null,
                EventState.ENDED,
                1,
                Scope.ALL,
                1,
                start,
                end,
                end,
                0,
                0,
                50,
                Map.of(),
                List.of(),
                List.of(),
                null,
                null);
    }

    private NodeContext openContext(String site) {
        NodeContext context = NodeContext.openContext(directory, site + "-1");
        closer.register(context::close);
        return context;
    }

    /** Knows the events whose identifiers start with E, and passes the state through a snapshot after each entry. */
    private record MemoryVersionLog(
            ResultVersionChains chains,
            List<String> regionNames,
            VersionLog auditedLog,
            Runnable afterMethodLookup,
            IntSupplier minVersion)
            implements VersionLog {
        @Override
        public synchronized ResultEntryOutcome appendEntry(EventVersionEntry entry) {
            ResultEntryOutcome outcome = chains.applyEntry(entry);
            chains.restoreSnapshot(chains.captureSnapshot());
            return outcome;
        }

        @Override
        public void awaitBarrier() {}

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public int getMinVersion(String eventId) {
            return minVersion.getAsInt();
        }

        @Override
        public Optional<MethodChange> findNewestMethodChange(String eventId) {
            Optional<MethodChange> change = auditedLog.findNewestMethodChange(eventId);
            afterMethodLookup.run();
            return change;
        }

        @Override
        public Optional<List<String>> findRegions(String eventId) {
            return Optional.of(regionNames).filter(_ -> eventId.startsWith("E"));
        }
    }
}
