package io.gridshed.center;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.EventAlarm;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TokenRequest;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the center's services and reconciler on an in-memory log, against scripted regions. */
class ReconciliationTest {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

    private final ScriptedCell north = new ScriptedCell();
    private final ScriptedCell south = new ScriptedCell();
    private final Closer closer = Closer.create();
    private NodeContext context;
    private InMemoryLog log;
    private CenterReplica leaderReplica;
    private Reconciler reconciler;
    private CenterServices services;
    /** The same state, with timeouts for requests that are expected to stay pending or be refused. */
    private CenterServices shortTimeoutServices;

    @BeforeEach
    void startCenter(@TempDir Path dataDirectory) throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig config =
                new ClusterLayout(List.of("north", "south"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(directory, config);
        closer.register(
                RpcServer.startServer(config.getNode("north-1"), directory.getSecrets(), List.of(north))::close);
        closer.register(
                RpcServer.startServer(config.getNode("south-1"), directory.getSecrets(), List.of(south))::close);
        context = NodeContext.openContext(directory, "center-1");
        closer.register(context::close);
        var stateMachine = new CenterStateMachine(new ResultVersionChains());
        startLeader(stateMachine, new InMemoryLog(stateMachine));
        waitUntil()
                .until(() -> services.regions().getHealth().regions().stream()
                        .allMatch(region -> region.state() == ClusterHealth.CellState.READY));
    }

    @AfterEach
    void stopCenter() throws IOException {
        south.quotesReady.complete(null);
        north.exemptionsInEffect.complete(null);
        closer.close();
    }

    @Test
    void deliversAPendingCancelFromTheNextLeadersSnapshot(@TempDir Path snapshotDirectory) throws IOException {
        createEvent();
        south.isReachable = false;

        OperationResponse pending =
                shortTimeoutServices.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT);
        assertThat(pending.outcome()).isEqualTo(Outcome.PENDING);
        assertThat(pending.pendingRegions()).contains("south");
        reconciler.close();
        var successor = new CenterStateMachine(new ResultVersionChains());
        startLeader(successor, log.restoreInto(successor, snapshotDirectory));
        south.isReachable = true;

        OperationResponse replay = services.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT);
        assertThat(replay.outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(south.events.get("E1").getIsCancelled()).isTrue();
    }

    @Test
    void acknowledgesACancelThatARegionCommitsMoreSlowlyThanTheCallTimeout() {
        createEvent();
        reconciler.close();
        south.deliveryDuration = SHORT_TIMEOUT.multipliedBy(3);
        startReconciler(new CellLinks(context, SHORT_TIMEOUT));

        assertThat(services.events()
                        .cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT)
                        .effectiveRegions())
                .contains("south");
    }

    @Test
    void saysOfAReachableRegionThatRunsNoCancelledEventThatItOnlyHasToConfirm() {
        createEvent();
        var deliveries = new CompletableFuture<Void>();
        closer.register(() -> deliveries.complete(null));
        north.deliveriesReady = deliveries;
        south.deliveriesReady = deliveries;
        var links = new CellLinks(context, LONG_TIMEOUT);

        assertThat(CenterServices.createServices(context, createSettings(SHORT_TIMEOUT), leaderReplica, links)
                        .events()
                        .cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT)
                        .detail())
                .contains("run no cancelled event")
                .doesNotContain("follows the whole schedule");
    }

    @Test
    void keepsAnExemptionInFlightWhileTheRegionsStatusCallsFail() throws IOException {
        importRow(services, "d1,north,battery,5,h1\nd2,north,battery,5,h2");
        north.exemptionsInEffect = new CompletableFuture<>();
        north.isStatusFailing = true;
        var attemptCount = new AtomicInteger();
        north.beforeChange = attemptCount::incrementAndGet;
        exemptDevice(shortTimeoutServices, "d1");
        waitUntil().until(() -> north.appliedChanges.getLast().hasAddRestriction());
        int initialAttemptCount = attemptCount.get();

        exemptDevice(shortTimeoutServices, "d2");
        north.statusCalls.drainPermits();
        waitUntil().until(() -> north.statusCalls.availablePermits() >= 3);

        assertThat(attemptCount).hasValue(initialAttemptCount);
        north.exemptionsInEffect.complete(null);
        assertThat(exemptDevice(services, "d2")).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void acknowledgesAnExemptionAlthoughTheRegionListsItsActionsMoreSlowlyThanTheCallTimeout() throws IOException {
        importRow(services, "d1,north,battery,5,h1");
        reconciler.close();
        north.changeResult =
                ControlResult.newBuilder().setLastLocalActionSequence(1).build();
        north.deliveryDuration = SHORT_TIMEOUT.multipliedBy(3);
        startReconciler(new CellLinks(context, SHORT_TIMEOUT));

        assertThat(exemptDevice(services, "d1")).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void reportsAnOverloadedRegionNeitherAsUnreachableNorAsARefusal() {
        var request = EventRequest.createRequest(
                "E1", Scope.ofRegion("north"), 0.5, Instant.now().plus(Duration.ofHours(1)));
        north.isSheddingQuotes = true;

        assertThatThrownBy(() -> services.events().previewEvent(request))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().status()).isEqualTo(429));
        assertThatThrownBy(() -> services.events().createEvent(createCaller("create"), request))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().status()).isEqualTo(503));

        north.isSheddingQuotes = false;
        assertThat(services.events()
                        .createEvent(createCaller("create"), request)
                        .outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void acceptsTheReplayOfAnEventForTwoRegionsAfterOneWasOverloaded() {
        var request = EventRequest.createRequest(
                "E1",
                new Scope(List.of("north", "south"), null, null, null),
                0.5,
                Instant.now().plus(Duration.ofHours(1)));
        north.isSheddingQuotes = true;
        try {
            var _ = services.events().createEvent(createCaller("create"), request);
        } catch (ProblemException e) {
            assertThat(e.getProblem().status()).as(e.getMessage()).isEqualTo(503);
        }
        north.isSheddingQuotes = false;

        OperationResponse response = services.events().createEvent(createCaller("create"), request);

        assertThat(response.outcome()).as(response.toString()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void givesARegionThatNeverQuotesAShareOfAnEmergencyByItsStandingQuote() {
        south.capacityWatts = 3e6;
        south.quotesReady = new CompletableFuture<>();

        assertThat(createEmergency(services, Scope.ALL).effectiveRegions()).containsExactly("north", "south");
        assertThat(south.events.get("E1").getTargetWatts()).isEqualTo(750_000);
    }

    @Test
    void keepsAnOverloadedRegionInAnEmergencyOfANarrowScope() {
        south.isSheddingQuotes = true;

        assertThat(createEmergency(services, new Scope(null, null, null, List.of(DeviceType.BATTERY)))
                        .effectiveRegions())
                .containsExactly("north", "south");
    }

    @Test
    void leavesACutOffRegionOutOfAnEmergencyDespiteItsStandingQuote() {
        south.isReachable = false;
        CenterServices center = CenterServices.createServices(
                context, createSettings(LONG_TIMEOUT), leaderReplica, new CellLinks(context, Duration.ofSeconds(2)));

        assertThat(createEmergency(center, Scope.ALL).refusedRegions()).containsExactly("south");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAnEventThatNamesAFeederOrSubstationOfACutOffRegion(boolean isFeeder) throws IOException {
        var _ = importFile(
                services,
                "device_id,region,device_type,rated_kw,feeder,substation\nd1,north,battery,6,N,N\nd2,south,battery,6,S,S\n"
                        .getBytes(UTF_8));
        south.isReachable = false;
        CenterServices center = CenterServices.createServices(
                context, createSettings(LONG_TIMEOUT), leaderReplica, new CellLinks(context, Duration.ofSeconds(2)));
        List<String> labels = List.of("N", "S");

        var scope = new Scope(null, isFeeder ? null : labels, isFeeder ? labels : null, null);

        assertThatThrownBy(() -> createEmergency(center, scope)).hasMessageContaining("regions=[south] are cut off");
        assertThat(north.events).isEmpty();
    }

    @Test
    void roundsTheDefaultRestoreWindowToWholeSeconds() {
        Instant start = Instant.now().plusSeconds(600);

        var _ = services.events()
                .createEvent(
                        createCaller("create"),
                        new EventRequest(
                                "E1", null, Scope.ALL, 1.0, start, start.plusSeconds(25), null, null, null, 100, null));

        assertThat(north.events.get("E1").getRestoreWindowMillis()).isEqualTo(2000);
    }

    @Test
    void sharesTheRampLimitAndTakesTheLongestWindowsThatARegionNeeds() {
        north.returnForecast =
                ReturnForecast.newBuilder().setRampWindowMillis(900_000).build();
        south.returnForecast = ReturnForecast.newBuilder()
                .setReboundWindowMillis(5 * 3_600_000)
                .build();

        var _ = createEmergency(services, Scope.ALL);

        EventSpec spec = north.events.get("E1");
        assertThat(spec.getReturnLimits().getMinWindowMillis()).isEqualTo(900_000);
        assertThat(spec.getRestoreWindowMillis())
                .as("the cap for feeder limits")
                .isEqualTo(2 * 3_600_000);
        assertThat(spec.getRampShareWattsPerMinute() + south.events.get("E1").getRampShareWattsPerMinute())
                .isBetween(999_999_000L, 1_000_000_000L);
    }

    @Test
    void refusesAReboundLimitThatThePlansExceed() {
        north.returnForecast =
                ReturnForecast.newBuilder().setReboundExcessWatts(250_000).build();
        EventRequest request = Mappers.JSON.convertValue(
                Map.of("target_mw", 1, "duration_s", 3600, "max_rebound_mw", 0.5), EventRequest.class);

        assertThatThrownBy(() -> services.events().previewEvent(request)).hasMessageContaining("by 0.250 MW");
        assertThatThrownBy(() -> services.events().createEvent(createCaller("create"), request))
                .hasMessageContaining("max_rebound_mw=0.5 cannot be met");
        assertThat(north.events).isEmpty();
    }

    @Test
    void deliversAnImmediateCancelAfterALimitedOne() {
        var _ = createEmergency(services, Scope.ALL);
        var _ = services.events().cancelEvent(createCaller("first"), "E1", new CancelRequest(null, null));
        assertThat(north.events.get("E1").getIsCancelRampLimited()).isTrue();

        var _ = services.events().cancelEvent(createCaller("second"), "E1", new CancelRequest(null, null, true));

        assertThat(north.events.get("E1").getIsCancelRampLimited()).isFalse();
    }

    @Test
    void shortensACancelRampToWhatEveryLeaseCovers() {
        var _ = createEmergency(services, Scope.ALL);

        OperationResponse response =
                services.events().cancelEvent(createCaller("cancel"), "E1", new CancelRequest(3600L, null));

        Duration covered = ControlTiming.MIN_LEASE.minus(ControlTiming.RENEWAL_INTERVAL);
        assertThat(north.events.values())
                .extracting(EventSpec::getCancelRampMillis)
                .containsExactly(covered.toMillis());
        assertThat(response.event().hardEnd())
                .isBefore(Instant.now().plus(covered).plusSeconds(2));
    }

    @Test
    void needsNoConfirmationForAnAmendThatRepeatsTheStartOfARunningEvent() {
        Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() - 1800);
        var event = EventRecord.newBuilder()
                .setEventId("E1")
                .setTargetWatts(1_000_000)
                .setStartMillis(start.toEpochMilli())
                .setEndMillis(start.plusSeconds(3600).toEpochMilli());
        var _ = new RequestRunner(leaderReplica)
                .commitRequest(
                        createCaller("create"),
                        "create_event",
                        "E1",
                        operation -> operation
                                .getCreateEventBuilder()
                                .setEvent(event)
                                .putCapacityWatts("north", 1e6));

        OperationResponse response = services.events()
                .amendEvent(createCaller("amend"), "E1", new AmendRequest(0.5, start, null, null, null, null));

        assertThat(response.outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void reviewsTheSharesOfManyEventsWithoutWaitingForEachStatus() {
        for (int i = 0; i < 10; i++) {
            var _ = services.events()
                    .createEvent(
                            createCaller("create-" + i),
                            EventRequest.createRequest(
                                    "E" + i, Scope.ALL, 1, Instant.now().plusSeconds(3600)));
        }
        reconciler.close();
        var concurrentCalls = new CountDownLatch(10);
        south.beforeEventStatus = () -> {
            concurrentCalls.countDown();
            Uninterruptibles.awaitUninterruptibly(concurrentCalls);
        };
        south.capacityWatts = 250_000;
        startReconciler(new CellLinks(context, LONG_TIMEOUT));

        waitUntil().until(() -> south.events.values().stream().allMatch(spec -> spec.getTargetWatts() == 237_500));
    }

    @Test
    void answersAPollFromEarlierFiguresUntilAChangeIsAcknowledged() {
        createEvent();
        Duration maxAge = Duration.ofHours(1);
        assertThat(services.events().getEventStatus("E1", 0, maxAge).ageMs()).isZero();
        south.isEventStatusFailing = true;

        assertThat(services.events().getEventStatus("E1", 0, maxAge).regions()).hasSize(2);
        assertThat(services.events()
                        .getEventStatus("E1", 0, Duration.ofNanos(1))
                        .unreachableRegions())
                .containsExactly("south");

        services.events().amendEvent(createCaller("amend"), "E1", new AmendRequest(1.5, null, null, true));
        EventStatus status = services.events().getEventStatus("E1", 0, maxAge);
        assertThat(status.unreachableRegions()).containsExactly("south");
        assertThat(status.regions()).extracting(RegionEventStatus::shareMw).containsExactly(0.75);
    }

    @Test
    void reportsACellThatHasLostAConfirmedEntryAndStillDeliversACancel() {
        createEvent();
        long confirmedIndex = south.appliedIndex.getAndSet(0);

        waitForState("south", ClusterHealth.CellState.CELL_ROLLED_BACK);
        south.appliedIndex.set(confirmedIndex);

        assertThat(services.events()
                        .cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT)
                        .outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(services.regions().getHealth().regions())
                .extracting(ClusterHealth.Region::state)
                .containsExactly(ClusterHealth.CellState.READY, ClusterHealth.CellState.CELL_ROLLED_BACK);
    }

    @Test
    void acknowledgesNoRegistryChangeAfterARollbackOfTheCenter(@TempDir Path snapshotDirectory) throws IOException {
        var limits = new ProgramLimits(1, null, null, null);
        var oldState = new CenterStateMachine(new ResultVersionChains());
        InMemoryLog oldLog = log.restoreInto(oldState, snapshotDirectory);
        services.programs().putProgram(createCaller("lost"), "lost", limits);
        reconciler.close();

        startLeader(oldState, oldLog);

        waitForState("north", ClusterHealth.CellState.CENTER_ROLLED_BACK);
        waitForState("south", ClusterHealth.CellState.CENTER_ROLLED_BACK);
        assertThatThrownBy(() -> services.programs().putProgram(createCaller("new"), "new", limits))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("The center has lost committed changes");
    }

    @Test
    void deliversNoChangeThatWasCommittedBeforeTheRollbackWasDetected(@TempDir Path snapshotDirectory)
            throws IOException {
        var limits = new ProgramLimits(1, null, null, null);
        String tokenId = services.tokens()
                .issueToken(createCaller("issue"), new TokenRequest("user", Role.DISPATCHER, null))
                .tokenId();
        var oldState = new CenterStateMachine(new ResultVersionChains());
        InMemoryLog oldLog = log.restoreInto(oldState, snapshotDirectory);
        services.programs().putProgram(createCaller("lost1"), "lost1", limits);
        services.programs().putProgram(createCaller("lost2"), "lost2", limits);
        long lostSequence = leaderReplica.readState(state -> state.getOutbox().getLastSequence());
        reconciler.close();
        north.isStatusFailing = true;
        south.isStatusFailing = true;
        startLeader(oldState, oldLog);
        shortTimeoutServices.programs().putProgram(createCaller("early"), "early", limits);
        long earlySequence = oldState.readState(state -> state.getOutbox().getLastSequence());
        north.isStatusFailing = false;
        south.isStatusFailing = false;
        waitForState("north", ClusterHealth.CellState.CENTER_ROLLED_BACK);
        waitForState("south", ClusterHealth.CellState.CENTER_ROLLED_BACK);

        // The revocation is committed, so no cell is ahead any more, and only the recorded rollback holds the outbox.
        assertThatThrownBy(() -> services.tokens().revokeToken(createCaller("revoke"), "other", tokenId))
                .hasMessageContaining("The center has lost committed changes");
        long lastSequence = oldState.readState(state -> state.getOutbox().getLastSequence());
        assertThat(lastSequence).isGreaterThanOrEqualTo(lostSequence);
        north.statusCalls.drainPermits();
        waitUntil().until(() -> north.statusCalls.availablePermits() >= 3);

        int pendingCount =
                oldState.readState(state -> state.getOutbox().countChanges(List.of("north", "south"), earlySequence));
        assertThat(pendingCount).isEqualTo(2);
    }

    @Test
    void answersACancelWithItsOwnHardEnd() {
        createEvent();

        OperationResponse response = services.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT);

        assertThat(response.event().hardEnd()).isBefore(response.event().end());
    }

    @Test
    void definesAProgramUnderTheNormalizedNameThatADeviceFileUses() {
        services.programs().putProgram(createCaller("put"), "e\u0301te\u0301", new ProgramLimits(1, null, null, null));

        assertThat(services.programs().listPrograms(new PageRequest(null, 10)).items())
                .singleElement()
                .satisfies(program -> assertThat(program.name()).isEqualTo("\u00e9t\u00e9"));
    }

    @Test
    void keepsEachOfConcurrentProgramUpdates() {
        services.programs().putProgram(createCaller("put"), "summer", new ProgramLimits(1, 60L, 60L, null));
        List<ProgramLimits> updates =
                List.of(new ProgramLimits(15, null, null, null), new ProgramLimits(null, null, 0L, null));

        IntStream.range(0, updates.size())
                .parallel()
                .forEach(index -> services.programs()
                        .updateProgram(createCaller("update-" + index), "summer", updates.get(index)));

        var program = north.appliedChanges.getLast().getPutProgram();
        assertThat(program.getMaxEventsPerSeason()).isEqualTo(15);
        assertThat(program.getMaxEventDurationMillis()).isEqualTo(60_000);
        assertThat(program.getMinRestMillis()).isZero();
    }

    @Test
    void answersAReplayAsPendingOnlyFromCurrentState() {
        createEvent();
        south.isReachable = false;
        shortTimeoutServices.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT);
        log.setAvailable(false);

        assertThatThrownBy(() ->
                        shortTimeoutServices.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().outcome()).isEqualTo("unknown"));
    }

    @Test
    void dividesTheLimitOfAFeederInTwoRegions() throws IOException {
        importFile(services, """
                device_id,region,device_type,rated_kw,feeder
                d1,north,battery,5,shared
                d2,north,battery,5,shared
                d3,north,battery,5,shared
                d4,south,battery,5,shared
                d5,south,battery,5,own
                """.getBytes(UTF_8));
        services.feeders()
                .importLimits(RegistryCluster.createUpload(
                        createCaller("limits"),
                        "feeders.csv",
                        "feeder,max_rebound_mw\nshared,1\nown,1\n",
                        ColumnMapping.EMPTY));

        createEvent();

        assertThat(south.events.get("E1").getFeederFractions().getFractionsMap())
                .isEqualTo(Map.of("shared", 0.25));
    }

    @Test
    void refusesAnEventForACutOffRegionAlsoWhenItIsReplayed() {
        south.isReachable = false;
        EventRequest request = EventRequest.createRequest(
                "E2", Scope.ofRegion("south"), 1, Instant.now().plusSeconds(3600));

        assertThatThrownBy(() -> shortTimeoutServices.events().createEvent(createCaller("key"), request))
                .hasMessageContaining("regions=[south] are cut off");
        south.isReachable = true;
        assertThatThrownBy(() -> services.events().createEvent(createCaller("key"), request))
                .hasMessageContaining("regions=[south] are cut off");
        createEvent();
        assertThat(south.events).containsOnlyKeys("E1");
    }

    @Test
    void reportsAnUnknownOutcomeAndNoRefusalWithoutAQuorum() {
        createEvent();
        log.setAvailable(false);

        assertThatThrownBy(() -> services.events().cancelEvent(createCaller("cancel"), "E1", CancelRequest.DEFAULT))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().outcome()).isEqualTo("unknown"));
    }

    @Test
    void namesTheRegionsWhoseShedIsUnknownAndGivesNoPlanWithoutThem() {
        createEvent();
        south.measurement = RoundMeasurement.newBuilder()
                .setShedWatts(200_000)
                .setSilentFraction(0.2)
                .build();

        EventStatus partial = services.events().getEventStatus("E1", 0, Duration.ZERO);
        assertThat(partial.measuredMw()).isEqualTo(0.2);
        assertThat(partial.unmeasuredRegions()).containsExactly("north");
        assertThat(partial.silentFraction()).isEqualTo(0.6);
        assertThat(partial.sustainableUntil()).isNull();

        north.measurement = south.measurement;
        EventStatus complete = services.events().getEventStatus("E1", 0, Duration.ZERO);
        assertThat(complete.unmeasuredRegions()).isEmpty();
        assertThat(complete.silentFraction()).isEqualTo(0.2);
        assertThat(complete.sustainableUntil()).isNotNull();
    }

    @Test
    void reportsTheShortfallAtTheCommandLimitAndDeliversAHigherLimit() {
        createEvent();
        south.measurement = RoundMeasurement.newBuilder()
                .setShedWatts(200_000)
                .setEstimatedWatts(150_000)
                .setShortfallWatts(300_000)
                .addAlarms(DispatchAlarm.DISPATCH_ALARM_COMMAND_LIMIT)
                .build();

        EventStatus status = services.events().getEventStatus("E1", 0, Duration.ZERO);
        assertThat(status.alarms()).containsExactly(EventAlarm.COMMAND_LIMIT);
        assertThat(status.shortfallMw()).isEqualTo(0.3);
        assertThat(status.estimatedMw()).isEqualTo(0.15);
        assertThat(status.commandLimitPercent()).isEqualTo(200);

        services.events().amendEvent(createCaller("amend"), "E1", new AmendRequest(null, null, null, null, 300, null));
        assertThat(south.events.get("E1").getCommandLimitPercent()).isEqualTo(300);
        assertThat(south.events.get("E1").getTargetWatts()).isEqualTo(500_000);
    }

    @Test
    void movesShareAwayFromARegionThatFallsShort() {
        createEvent();
        assertThat(south.events.get("E1").getTargetWatts()).isEqualTo(500_000);

        south.capacityWatts = 250_000;

        waitUntil()
                .until(() -> south.events.get("E1").getTargetWatts() == 237_500
                        && north.events.get("E1").getTargetWatts() == 762_500);
        assertThat(services.events().getEventStatus("E1", 0, Duration.ZERO).shortfallMw())
                .isZero();
        north.capacityWatts = 500_000;
        assertThat(services.events().getEventStatus("E1", 0, Duration.ZERO).shortfallMw())
                .isEqualTo(0.25);
    }

    @Test
    void sendsAnExemptionWhileAnEarlierOneIsNotYetInEffect() throws IOException {
        byte[] file = "device_id,region,device_type,rated_kw\nd1,north,battery,5\nd2,north,battery,5\n".getBytes(UTF_8);
        RegistryCluster.importDevices(services, new ByteArrayInputStream(file));
        north.exemptionsInEffect = new CompletableFuture<>();

        exemptDevice(shortTimeoutServices, "d1");
        exemptDevice(shortTimeoutServices, "d2");

        waitUntil()
                .until(() -> north.appliedChanges.stream()
                                .filter(RegistryChange::hasAddRestriction)
                                .count()
                        == 2);
        assertThat(exemptDevice(shortTimeoutServices, "d1")).isEqualTo(Outcome.PENDING);
        north.exemptionsInEffect.complete(null);
        assertThat(exemptDevice(services, "d2")).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void deliversAQueueOfRestrictionsInOneMessageWhileNoneIsInEffect(@TempDir Path snapshotDirectory)
            throws IOException {
        List<String> deviceIds =
                IntStream.range(0, 600).mapToObj(number -> "d" + number).toList();
        byte[] file = deviceIds.stream()
                .map(deviceId -> deviceId + ",north,battery,5\n")
                .collect(Collectors.joining("", "device_id,region,device_type,rated_kw\n", ""))
                .getBytes(UTF_8);
        RegistryCluster.importDevices(services, new ByteArrayInputStream(file));
        north.exemptionsInEffect = new CompletableFuture<>();
        reconciler.close();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            deviceIds.forEach(deviceId -> executor.execute(() -> exemptDevice(shortTimeoutServices, deviceId)));
        }

        var successor = new CenterStateMachine(new ResultVersionChains());
        startLeader(successor, log.restoreInto(successor, snapshotDirectory));

        waitUntil().until(() -> north.messageSizes.contains(deviceIds.size()));
        north.exemptionsInEffect.complete(null);
        assertThat(exemptDevice(services, "d599")).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void keepsTheColumnsThatAnotherImportSetsAfterTheFileWasChecked() throws IOException {
        String header = "device_id,region,device_type,rated_kw";
        byte[] ratings = IntStream.range(0, 20_000)
                .mapToObj(number -> "d" + number + ",north,battery,6\n")
                .collect(Collectors.joining("", header + "\n", ""))
                .getBytes(UTF_8);
        byte[] limits = (header + ",home_id,comfort_min\nd0,north,battery,5,h1,55\n").getBytes(UTF_8);
        var endOfUpload = new FilterInputStream(InputStream.nullInputStream()) {
            @Override
            public void close() throws IOException {
                RegistryCluster.importDevices(shortTimeoutServices, new ByteArrayInputStream(limits));
            }
        };

        RegistryCluster.importDevices(
                services, new SequenceInputStream(new ByteArrayInputStream(ratings), endOfUpload));

        assertThat(north.appliedChanges)
                .flatMap(CellInputs::listEnrolledDevices)
                .filteredOn(device -> device.getDeviceId().equals("d0"))
                .last()
                .extracting(DeviceRecord::getRatedWatts, DeviceRecord::getHomeId, DeviceRecord::getComfortMinimumTenths)
                .containsExactly(6000, "h1", 550);
    }

    @Test
    void keepsAnImportOnlyAFewBatchesAheadOfASlowRegion() throws IOException {
        var maxPendingCount = new AtomicInteger();
        var changeCount = new AtomicInteger();
        north.beforeChange = () -> {
            if (changeCount.incrementAndGet() <= 3) {
                north.statusCalls.drainPermits();
                north.statusCalls.acquireUninterruptibly(3);
                maxPendingCount.accumulateAndGet(
                        services.regions().getCellHealth("north").pendingChangeCount(), Math::max);
            }
        };

        assertThat(importTwelveBatches(services).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);

        assertThat(maxPendingCount).hasValueBetween(1, 8);
    }

    @Test
    void pausesAnImportWhileTheArchiveOfItsCellIsBehind() throws Exception {
        north.isArchiveBehind = true;
        var report = new FutureTask<>(() -> importTwelveBatches(services));
        Thread.startVirtualThread(report);
        await().until(() ->
                leaderReplica.readState(state -> state.getDirectory().getDeviceCount()) > 0);
        north.statusCalls.drainPermits();
        north.statusCalls.acquire(20);

        assertThat(leaderReplica.<Integer>readState(
                        state -> state.getDirectory().getDeviceCount()))
                .isLessThan(96_000);

        north.isArchiveBehind = false;
        assertThat(report.get().committedCount()).isEqualTo(96_000);
    }

    @Test
    void commitsAWholeImportWhileItsRegionIsCutOff() throws IOException {
        north.isReachable = false;

        ImportReport report = importTwelveBatches(shortTimeoutServices);

        assertThat(report.outcome()).isEqualTo(Outcome.PENDING);
        assertThat(report.committedCount()).isEqualTo(96_000);
    }

    @Test
    void keepsAnImportPendingWhileTheFormerRegionCanCommandItsDevice() throws IOException {
        importRow(services, "d1,north,battery,5,h1");
        north.isReachable = false;
        shortTimeoutServices.devices().moveDevices(createCaller("move"), new MoveRequest(List.of("d1"), "south"));

        ImportReport report = importRow(shortTimeoutServices, "d1,south,battery,5,exempt-home");

        assertThat(report.outcome()).isEqualTo(Outcome.PENDING);
        assertThat(report.pendingRegions()).containsExactly("north");
    }

    @Test
    void givesAnExemptionANewIdentifierIfARestoreHasForgottenItsKey(@TempDir Path snapshotDirectory)
            throws IOException {
        importRow(services, "d1,north,battery,5,h1");
        var restored = new CenterStateMachine(new ResultVersionChains());
        InMemoryLog restoredLog = log.restoreInto(restored, snapshotDirectory);
        ExemptionRequest request = ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of("d1"), "medical");
        String lostId =
                services.exemptions().addExemption(createCaller("key"), request).exemptionId();
        assertThat(services.exemptions()
                        .addExemption(createCaller("key"), request)
                        .exemptionId())
                .isEqualTo(lostId);

        reconciler.close();
        restored.recoverFromCells(new CenterRecovery.Inputs(
                Map.of(), Set.of(), context.timeSource().getEpochMillis(), /* isBackup= */ true));
        startLeader(restored, restoredLog);

        assertThat(shortTimeoutServices
                        .exemptions()
                        .addExemption(createCaller("key"), request)
                        .exemptionId())
                .isNotNull()
                .isNotEqualTo(lostId);
    }

    @Test
    void deliversNothingOfTheWarmUpEvent() throws IOException {
        WarmUp.runRequests(context, new CellLinks(context, LONG_TIMEOUT));
        createEvent();

        assertThat(north.events).containsOnlyKeys("E1");
    }

    @Test
    void dividesAFeederLimitThatIsImportedAfterTheEventsCreation() throws IOException {
        importFile(services, """
                device_id,region,device_type,rated_kw,feeder
                d1,north,battery,5,shared
                d2,south,battery,5,shared
                """.getBytes(UTF_8));
        createEvent();

        services.feeders()
                .importLimits(RegistryCluster.createUpload(
                        createCaller("limits"),
                        "feeders.csv",
                        "feeder,max_rebound_mw\nshared,1\n",
                        ColumnMapping.EMPTY));

        awaitFeederFraction(south, 0.5);
        awaitFeederFraction(north, 0.5);

        importFile(services, """
                device_id,region,device_type,rated_kw,feeder
                d3,north,battery,5,shared
                d4,north,battery,5,shared
                """.getBytes(UTF_8));

        awaitFeederFraction(north, 0.75);
        assertThat(south.events.get("E1").getFeederFractions().getFractionsMap())
                .isEqualTo(Map.of("shared", 0.25));
    }

    @Test
    @ExpectedToFail(
            value = "A cut-off region keeps its fraction, and the others still get theirs",
            withExceptions = AssertionError.class)
    void dividesAtMostTheLimitOfAFeederThatIsSplitWhileItsRegionIsCutOff() throws IOException {
        String header = "device_id,region,device_type,rated_kw,feeder\n";
        importFile(services, (header + "d1,south,battery,5,shared\n").getBytes(UTF_8));
        services.feeders()
                .importLimits(RegistryCluster.createUpload(
                        createCaller("limits"),
                        "feeders.csv",
                        "feeder,max_rebound_mw\nshared,1\n",
                        ColumnMapping.EMPTY));
        createEvent();
        south.isReachable = false;

        importFile(services, (header + "d2,north,battery,5,shared\n").getBytes(UTF_8));
        waitUntil().until(() -> getSharedFraction(north) < 1);

        assertThat(getSharedFraction(north) + getSharedFraction(south)).isLessThanOrEqualTo(1);
    }

    private static double getSharedFraction(ScriptedCell region) {
        return ReturnLimitShares.getFeederFraction(region.events.get("E1").getFeederFractions(), "shared");
    }

    private static void awaitFeederFraction(ScriptedCell region, double fraction) {
        waitUntil()
                .until(() -> region.events
                        .get("E1")
                        .getFeederFractions()
                        .getFractionsMap()
                        .equals(Map.of("shared", fraction)));
    }

    private void startLeader(CenterStateMachine stateMachine, InMemoryLog newLog) {
        log = newLog;
        var replica = CenterReplica.createReplica(
                stateMachine, log, context.timeSource(), context.config().getCellNames());
        var links = new CellLinks(context, LONG_TIMEOUT);
        leaderReplica = replica;
        startReconciler(links);
        services = CenterServices.createServices(context, createSettings(LONG_TIMEOUT), replica, links);
        shortTimeoutServices = CenterServices.createServices(
                context, createSettings(SHORT_TIMEOUT), replica, new CellLinks(context, SHORT_TIMEOUT));
    }

    private static ImportReport importTwelveBatches(CenterServices center) throws IOException {
        byte[] file = IntStream.range(0, 96_000)
                .mapToObj(number -> "d" + number + ",north,battery,6\n")
                .collect(Collectors.joining("", "device_id,region,device_type,rated_kw\n", ""))
                .getBytes(UTF_8);
        return importFile(center, file);
    }

    private static ImportReport importRow(CenterServices center, String row) throws IOException {
        return importFile(center, ("device_id,region,device_type,rated_kw,home_id\n" + row).getBytes(UTF_8));
    }

    private static ImportReport importFile(CenterServices center, byte[] file) throws IOException {

        return RegistryCluster.importDevices(center, new ByteArrayInputStream(file));
    }

    private void startReconciler(CellLinks links) {
        reconciler = Reconciler.startReconciler(
                context,
                new TaskRunner(NodeRuntime.SYSTEM, new SimpleMeterRegistry()),
                leaderReplica,
                links,
                Duration.ofMillis(50));
        closer.register(reconciler::close);
    }

    private static OperationResponse createEmergency(CenterServices center, Scope scope) {
        return center.events()
                .createEvent(
                        createCaller("create"),
                        new EventRequest(
                                "E1",
                                null,
                                scope,
                                1.0,
                                null,
                                Instant.now().plusSeconds(3600),
                                null,
                                null,
                                null,
                                100,
                                null));
    }

    private void createEvent() {
        EventRequest request =
                EventRequest.createRequest("E1", Scope.ALL, 1, Instant.now().plusSeconds(3600));
        assertThat(services.events()
                        .createEvent(createCaller("create"), request)
                        .effectiveRegions())
                .containsExactly("north", "south");
    }

    private void waitForState(String region, ClusterHealth.CellState state) {
        waitUntil().until(() -> services.regions().getCellHealth(region).state() == state);
    }

    private static Outcome exemptDevice(CenterServices center, String deviceId) {
        return center.exemptions()
                .addExemption(
                        createCaller(deviceId),
                        ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of(deviceId), "medical"))
                .outcome();
    }

    private static CenterSettings createSettings(Duration timeout) {
        return new CenterSettings(
                timeout, timeout, timeout, timeout, Duration.ofMinutes(20), 2, Duration.ofHours(8), 1000);
    }

    private static Caller createCaller(String requestId) {
        return new Caller("admin", requestId);
    }

    private static ConditionFactory waitUntil() {
        return await().atMost(LONG_TIMEOUT);
    }
}
