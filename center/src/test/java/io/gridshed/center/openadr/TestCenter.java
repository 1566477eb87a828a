package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.CenterServices;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.EventCell;
import io.gridshed.center.ScriptedCell;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.http.HttpServer;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import io.micrometer.core.instrument.Counter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;

/** A center with its HTTPS server, on an in-memory log and a manual wall clock, and scripted regions of 1 MW. */
final class TestCenter implements Closeable {
    static final Instant START = Instant.parse("2030-07-01T12:00:00Z");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ScriptedCell region = new ScriptedCell();

    /** Is in the cluster only if it has two regions. */
    final ScriptedCell secondRegion = new ScriptedCell();

    final ClusterDirectory directory;
    final NodeContext context;
    CenterServices services;
    CenterReplica replica;

    /** If positive, the center's clock is ahead by this much, and no region has checked it. */
    volatile long uncheckedOffsetMillis;

    private final AtomicLong epochMillis = new AtomicLong(START.toEpochMilli());
    private final Map<String, List<ResultVersion>> versionsByEventId = new ConcurrentHashMap<>();
    private final Closer closer = Closer.create();
    private final HttpClient http;
    private final List<String> regionNames;
    private Closer leader;
    private InMemoryLog log;
    private CenterStateMachine leaderState;

    record Response(int status, JsonNode body, HttpHeaders headers, int byteCount) {
        String getId() {
            assertThat(status).as("%s", body).isBetween(200, 201);
            return body.get("id").asText();
        }

        String getHeader(String name) {
            return headers.firstValue(name).orElseThrow();
        }
    }

    /** @param settingsYaml the section {@code settings.openadr} */
    TestCenter(Path dataDirectory, String settingsYaml) throws IOException {
        this(dataDirectory, settingsYaml, 1);
    }

    TestCenter(Path dataDirectory, String settingsYaml, int regionCount) throws IOException {
        this(dataDirectory, settingsYaml, regionCount, "{}");
    }

    /** @param approvalYaml the section {@code settings.approval} */
    TestCenter(Path dataDirectory, String settingsYaml, int regionCount, String approvalYaml) throws IOException {
        regionNames = List.of("north", "south").subList(0, regionCount);
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig config = new ClusterLayout(regionNames, ZoneOffset.UTC, 1, 1, 0, 300)
                .createConfigOnFreePorts()
                .withSettings("openadr", Mappers.YAML.readTree(settingsYaml))
                .withSettings("approval", Mappers.YAML.readTree(approvalYaml));
        ClusterInitializer.initializeCluster(directory, config);
        closer.register(
                RpcServer.startServer(config.getNode("north-1"), directory.getSecrets(), List.of(region))::close);
        if (regionCount == 2) {
            closer.register(RpcServer.startServer(
                    config.getNode("south-1"), directory.getSecrets(), List.of(secondRegion))::close);
        }
        NodeContext opened = NodeContext.openContext(directory, "center-1");
        closer.register(opened::close);
        TimeSource clock = new TimeSource() {
            @Override
            public long getEpochMillis() {
                return epochMillis.get() + uncheckedOffsetMillis;
            }

            @Override
            public boolean isUnchecked() {
                return uncheckedOffsetMillis > 0;
            }

            @Override
            public long getMonotonicNanos() {
                return System.nanoTime();
            }
        };
        context = new NodeContext(
                config,
                opened.node(),
                opened.secrets(),
                opened.dataDirectory(),
                clock,
                opened.channels(),
                opened.metrics(),
                opened.runtime());
        http = HttpClient.newBuilder()
                .sslContext(KeyFiles.createClientContext(context.secrets().getAuthorityCertificateFile()))
                .build();
        closer.register(http::shutdownNow);
        var stateMachine = new CenterStateMachine(new ResultVersionChains());
        startLeader(stateMachine, new InMemoryLog(stateMachine));
        closer.register(() -> leader.close());
    }

    static ConditionFactory waitUntil() {
        return await().atMost(TIMEOUT).pollDelay(Duration.ZERO);
    }

    /** Returns an event with one interval of 10 minutes per value. */
    static ObjectNode createEventDocument(String programId, Object start, double... kilowatts) {
        ObjectNode event = OpenAdrJson.MAPPER.createObjectNode().put("programID", programId);
        event.putObject("intervalPeriod").put("start", start.toString()).put("duration", "P0Y0M0DT0H10M0S");
        for (int index = 0; index < kilowatts.length; index++) {
            event.withArrayProperty("intervals")
                    .addObject()
                    .put("id", index)
                    .putArray("payloads")
                    .addObject()
                    .put("type", "DISPATCH_SETPOINT_RELATIVE")
                    .putArray("values")
                    .add(kilowatts[index]);
        }
        return event;
    }

    static ObjectNode createCancelDocument(String programId) {
        ObjectNode event = OpenAdrJson.MAPPER.createObjectNode().put("programID", programId);
        event.putObject("intervalPeriod").put("start", "0001-01-01").put("duration", "PT0S");
        return event;
    }

    void advanceMinutes(int minutes) {
        epochMillis.addAndGet(minutes * 60_000L);
    }

    /** Makes a real state machine decide on the events of {@code scripted}. */
    EventCell attachCell(ScriptedCell scripted) {
        var cell = new EventCell(epochMillis::get);
        scripted.eventCell = cell;
        return cell;
    }

    /** Stops the node, and starts a successor that has only a snapshot of its state. */
    void failOver() throws IOException {
        leader.close();
        // The registry would keep the stopped node's gauge in place of the successor's.
        context.metrics().find("gridshed.openadr.refused.events").meters().forEach(context.metrics()::remove);
        var successor = new CenterStateMachine(new ResultVersionChains());
        startLeader(
                successor, log.restoreInto(successor, Files.createTempDirectory(context.dataDirectory(), "snapshot")));
    }

    /** Returns the state that the archive has, which is unavailable from now on. */
    Path createBackup() throws IOException {
        Path backup = captureSnapshot();
        log.setArchiveAvailable(false);
        return backup;
    }

    Path captureSnapshot() throws IOException {
        Path snapshot = Files.createTempDirectory(context.dataDirectory(), "backup");
        leaderState.captureSnapshot().writeTo(snapshot);
        return snapshot;
    }

    void awaitDecisionCopy() {
        waitUntil().until(() -> {
            for (SnapshotPart part :
                    region.replayCell(epochMillis.get()).captureSnapshot().toList()) {
                // The copy of a program's decision arrives before that of its event.
                if (DecisionCopy.parseFrom(part.getDecisionCopy()).getDecision().getEventsCount() > 0) {
                    return true;
                }
            }
            return false;
        });
    }

    void stopAfterDeliveries() throws IOException {
        waitUntil()
                .until(() -> leaderState.readState(
                        state -> state.getOutbox().countChanges(regionNames, Long.MAX_VALUE) == 0));
        leader.close();
    }

    /** Starts a stopped center from {@code snapshot} alone, and waits until it has detected the rollback. */
    void startOnOldDisk(Path snapshot, boolean conflictsWithArchive) throws IOException {
        var oldState = new CenterStateMachine(new ResultVersionChains());
        oldState.restoreSnapshot(snapshot);
        startLeader(
                oldState, new InMemoryLog(oldState), ClusterHealth.CellState.CENTER_ROLLED_BACK, conflictsWithArchive);
    }

    void stopLeader() throws IOException {
        leader.close();
    }

    /** Starts a stopped center from {@code backup} and the first region's state. */
    void restoreBackup(Path backup) throws IOException {
        var restored = new CenterStateMachine(new ResultVersionChains());
        restored.restoreSnapshot(backup);
        restored.recoverFromCells(new CenterRecovery.Inputs(
                Map.of("north", region.replayCell(epochMillis.get())),
                Set.of(),
                epochMillis.get(),
                /* isBackup= */ false));
        startLeader(restored, new InMemoryLog(restored));
    }

    /** Waits until the region holds {@code eventId} in a state that satisfies {@code condition}. */
    EventSpec awaitEvent(String eventId, Predicate<EventSpec> condition) {
        return waitUntil().until(() -> region.events.get(eventId), spec -> spec != null && condition.test(spec));
    }

    /** Waits until the region's share of {@code eventId} at the present time is {@code watts}. */
    EventSpec awaitTarget(String eventId, long watts) {
        return awaitEvent(eventId, spec -> EventSteps.getTargetWatts(spec, epochMillis.get()) == watts);
    }

    void awaitFinish(String eventId) {
        waitUntil()
                .until(() -> leaderState.readState(state ->
                        EventTable.isFinal(state.getEvents().findEvent(eventId).orElseThrow())));
    }

    /** Waits for one whole run of a background task that starts after this call. */
    void awaitRun(String task, String result) {
        Counter runs = context.metrics()
                .get("gridshed.openadr.runs")
                .tags("task", task, "result", result)
                .counter();
        double runCount = runs.count();
        waitUntil().until(() -> runs.count() >= runCount + 2);
    }

    /** As {@link #awaitRun}, whatever the result is. */
    void awaitAnyRun(String task) {
        Collection<Counter> runs =
                context.metrics().get("gridshed.openadr.runs").tag("task", task).counters();
        double runCount = runs.stream().mapToDouble(Counter::count).sum();
        waitUntil().until(() -> runs.stream().mapToDouble(Counter::count).sum() >= runCount + 2);
    }

    /** Creates a dispatch event without an OpenADR object, as a center has after a restore from an older backup. */
    void createRecoveredEvent(String eventId) {
        services.events()
                .createEvent(
                        new Caller("admin", eventId),
                        EventRequest.createRequest(eventId, Scope.ALL, 0.5, START.plusSeconds(600)));
    }

    void publishResult(String eventId, ResultStage stage, long shedWh) {
        publishResult(eventId, stage, shedWh, List.of(new RegionalWindow(START, START.plusSeconds(600), null)));
    }

    record RegionalWindow(
            Instant start, Instant end, @Nullable LostPeriod lostPeriod) {}

    void publishResult(String eventId, ResultStage stage, long shedWh, List<RegionalWindow> windows) {
        List<ResultVersion> versions = versionsByEventId.computeIfAbsent(eventId, _ -> new CopyOnWriteArrayList<>());
        int version = versions.size() + 1;
        var totals = new ResultTotals(
                10, 10, shedWh, 0, shedWh - 500, shedWh + 500, 0, 0, 0, 0, Map.of(), null, null, null, null);
        PrivateKey key = context.secrets().readResultsKey(context.node().site());
        var regionalResults = windows.stream()
                .map(window -> new RegionalManifest(
                        1,
                        eventId,
                        "north",
                        /* cell= */ null,
                        version,
                        "",
                        stage,
                        "",
                        START,
                        new RegionalManifest.Cut(1, 1),
                        new VerificationParameters(
                                BaselineMethod.CONTROL_GROUP,
                                window.start(),
                                window.end(),
                                300,
                                ZoneOffset.UTC,
                                List.of(),
                                List.of(),
                                0,
                                150),
                        1,
                        "",
                        totals,
                        List.of(),
                        /* intervals= */ null,
                        window.lostPeriod()))
                .map(regional -> ResultEncoding.signManifest(regional, key))
                .toList();
        var manifest = new EventManifest(
                1,
                eventId,
                version,
                "",
                stage,
                "",
                START.plusSeconds(version),
                List.of(),
                List.of(),
                /* missingCells= */ null,
                totals);
        versions.add(new ResultVersion(ResultEncoding.signManifest(manifest, key), regionalResults));
    }

    String getBaseUrl() {
        return context.node().getOperatorUri() + OpenAdrJson.BASE_PATH;
    }

    String createProgram(String name) {
        return sendRequest("POST", "/programs", "{\"programName\": \"" + name + "\"}")
                .getId();
    }

    /** Repeats a request while its delivery is pending, as a client does. */
    Response sendUntilDelivered(String method, String path, Object body) {
        return waitUntil().until(() -> sendRequest(method, path, body), response -> response.status() != 503);
    }

    Response sendRequest(String method, String path, Object body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(getBaseUrl() + path))
                .header("Authorization", "Bearer " + context.secrets().readAdministratorToken())
                .timeout(TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body.toString()));
        for (int index = 0; index < headers.length; index += 2) {
            request.setHeader(headers[index], headers[index + 1]);
        }
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        try {
            return new Response(
                    response.statusCode(),
                    OpenAdrJson.MAPPER.readTree(response.body()),
                    response.headers(),
                    response.body().getBytes(UTF_8).length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Response sendGet(String path) {
        return sendRequest("GET", path, "");
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private void startLeader(CenterStateMachine stateMachine, InMemoryLog newLog) {
        startLeader(stateMachine, newLog, ClusterHealth.CellState.READY, /* conflictsWithArchive= */ false);
    }

    /** @param conflictsWithArchive is constant for each leader, because its tasks can still run after it has been closed */
    private void startLeader(
            CenterStateMachine stateMachine,
            InMemoryLog newLog,
            ClusterHealth.CellState expectedState,
            boolean conflictsWithArchive) {
        log = newLog;
        leaderState = stateMachine;
        leader = Closer.create();
        ReplicatedLog observedLog = Reflection.newProxy(
                ReplicatedLog.class,
                (_, method, arguments) -> method.getName().equals("conflictsWithArchive")
                        ? conflictsWithArchive
                        : method.invoke(newLog, arguments));
        replica = CenterReplica.createReplica(stateMachine, observedLog, context.timeSource(), regionNames);
        var links = new CellLinks(context, TIMEOUT);
        leader.register(Reconciler.startReconciler(
                context, context.createTaskRunner(), replica, links, Duration.ofHours(1))::close);
        Duration deliveryTimeout = Duration.ofMillis(100);
        var settings = new CenterSettings(
                TIMEOUT, deliveryTimeout, TIMEOUT, TIMEOUT, Duration.ofMinutes(20), 2, Duration.ofHours(8), 1000);
        services = CenterServices.createServices(context, settings, replica, links);
        waitUntil().until(() -> services.regions().getCellHealth("north").state() == expectedState);
        OpenAdr openAdr = OpenAdr.startOpenAdr(
                context,
                settings,
                replica,
                links,
                services.tokens(),
                eventId -> versionsByEventId.getOrDefault(eventId, List.of()));
        leader.register(openAdr::close);
        leader.register(HttpServer.startServer(
                context, Map.of(), services.tokens()::isTokenRevoked, openAdr.getRoutes())::close);
    }
}
