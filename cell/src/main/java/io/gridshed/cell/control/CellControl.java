package io.gridshed.cell.control;

import io.gridshed.cell.dispatch.RoundScheduler;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.archive.ArchivedLog;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TaskRunner;
import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs one node's replica of the control log, with its region clock, periodic work and services. */
public final class CellControl implements ControlPlane, AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);
    private static final Duration SEAL_INTERVAL = Duration.ofSeconds(1);

    private final ReplicatedLog log;
    private final CellStateMachine state;
    private final ControlLog control;
    private final ClockSynchronizer synchronizer;
    private final StatusReader statusReader;
    private final LocalOperations localOperations;
    private final RoundConfirmer roundConfirmer;
    private final ZoneId timeZone;
    private final TaskRunner tasks;
    private final RecordStorage storage;
    private final RandomGenerator random;
    private final int readingIntervalSeconds;

    private CellControl(
            NodeContext context,
            ReplicatedLog log,
            RecordStorage storage,
            CellStateMachine state,
            CellObservations observations) {
        this.storage = storage;
        roundConfirmer = new RoundConfirmer(context, () -> context.getMemberPeers(log), context.runtime()::haltNode);
        this.log = log;
        this.state = state;
        int voterCount = context.config().getVoters(context.node().site()).size();
        var clock =
                new CellClock(context.timeSource(), voterCount, context.node().isVoter());
        control = new ControlLog(log, state, clock, observations, context.timeSource());
        control.setRetirementCheck(context.liveConfig()::isRetired);
        synchronizer = new ClockSynchronizer(context, clock, log, state);
        statusReader = new StatusReader(
                context.node().id(), control, observations, EquipmentReleases.createConnectorKindLookup(context));
        localOperations = new LocalOperations(
                context.node().site(),
                control,
                statusReader,
                context.runtime().getWaiter(),
                peer -> context.channels().getSiteClient(peer),
                () -> context.config().getCellMap());
        timeZone = context.getRegion().timeZone();
        tasks = context.createTaskRunner();
        random = context.runtime().getRandom();
        readingIntervalSeconds = context.config().readingIntervalS();
    }

    /**
     * Opens the control log, and returns without waiting for other nodes. The clock becomes valid only after the node
     * serves {@link #createServices}.
     */
    public static CellControl startControl(NodeContext context, CellStateMachine state, CellObservations observations)
            throws IOException {
        RecordStorage storage =
                context.runtime().createRecordStorage(context.dataDirectory().resolve("records"));
        ReplicatedLog log = ArchivedLog.startLog(
                context,
                LogKind.CONTROL,
                new ControlStateMachine(state, storage),
                ArchivedLog.Rules.NONE,
                recorder -> context.startLog(LogKind.CONTROL, recorder));
        var regionControl = new CellControl(context, log, storage, state, observations);
        regionControl.registerMetrics(context);
        log.addLeaderHealthCheck("clock", regionControl::isClockValid);
        regionControl.startTasks(RoundScheduler.readSettings(context));
        return regionControl;
    }

    /** Returns the services for the node's RPC server. */
    public List<BindableService> createServices(CapacityQuoter quoter) {
        return List.of(
                new CellControlRpcService(control, statusReader, quoter, random, readingIntervalSeconds),
                synchronizer,
                new RoundService(state, log::readBarrier));
    }

    /** Returns the cell's own operator API, which works while the center is unreachable. */
    public List<Route> createRoutes() {
        List<Route> routes = new ArrayList<>(LocalRoutes.createRoutes(localOperations, timeZone));
        routes.add(TimeResetRoute.createRoute(control));
        return routes;
    }

    public CellChanges createChanges() {
        return new CellChanges(localOperations, control);
    }

    /** See {@link ControlLog#setSendFence}. */
    public void setSendFence(Supplier<CompletableFuture<Void>> sendFence) {
        control.setSendFence(sendFence);
    }

    /** Returns the log, for its status and membership. */
    public ReplicatedLog getLog() {
        return log;
    }

    /** Returns the recorder for the region's audit log, which the center merges into its own. */
    public AuditRecorder getAuditRecorder() {
        return localOperations::recordAction;
    }

    /** Returns whether a majority of the voters derives the planned sets from {@code compact}. Blocks for up to 2 s. */
    public boolean confirmRound(RoundEntry compact) throws InterruptedException {
        return roundConfirmer.confirmRound(compact);
    }

    @Override
    public void announceRound(RoundEntry compact) {
        roundConfirmer.announceRound(compact);
    }

    public boolean isTokenRevoked(String tokenId) {
        return state.isTokenRevoked(tokenId);
    }

    @Override
    public CellState getState() {
        return state;
    }

    @Override
    public long getRegionTimeMillis() {
        return control.getRegionTimeMillis();
    }

    @Override
    public boolean isClockValid() {
        return control.isClockValid();
    }

    @Override
    public boolean isClockConfirmed() {
        return control.isClockConfirmed();
    }

    @Override
    public boolean isLeader() {
        return control.isLeader();
    }

    @Override
    public boolean conflictsWithArchive() {
        return control.conflictsWithArchive();
    }

    /** See {@link ControlLog#addDependentLog}. */
    public void addDependentLog(ReplicatedLog dependentLog) {
        control.addDependentLog(dependentLog);
    }

    @Override
    public CompletableFuture<Void> startReadBarrier() {
        // Without a barrier the gateway answers no device, and the verifier publishes nothing.
        return control.startReadBarrier().thenRun(() -> {
            if (state.getHeader().getIsRestored()) {
                throw new LogUnavailableException("The cell was restored, and has not been rebuilt");
            }
        });
    }

    @Override
    public CompletableFuture<ControlResult> appendRound(RoundEntry round) {
        return control.appendRound(round);
    }

    @Override
    public CompletableFuture<ControlResult> appendLoads(TimeSeries loads) {
        return control.appendLoads(loads);
    }

    @Override
    public CompletableFuture<ControlResult> appendPresence(PresenceEntry presence) {
        return control.appendPresence(presence);
    }

    @Override
    public CompletableFuture<ControlResult> appendConfirmations(ConfirmationsEntry confirmations) {
        return control.appendConfirmations(confirmations);
    }

    @Override
    public void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
        control.submitLocalOptOut(deviceIndex, keyGeneration, counter, isOptedOut);
    }

    @Override
    public void close() {
        tasks.close();
        log.close();
        storage.close();
    }

    private void registerMetrics(NodeContext context) {
        MeterRegistry metrics = context.metrics();
        registerGauge(metrics, "epoch", "The region's ownership epoch", state::getEpoch);
        registerGauge(metrics, "clock.valid", "1 if region time agrees with the cell", () -> isClockValid() ? 1 : 0);
        registerGauge(
                metrics,
                "clock.offset.seconds",
                "Region time minus this host's wall clock",
                () -> (getRegionTimeMillis() - context.timeSource().getEpochMillis()) / 1e3);
        registerGauge(
                metrics,
                "running.events",
                "Events that accept rounds",
                () -> state.getEvents().stream().filter(CellEvent::isRunning).count());
        registerGauge(
                metrics,
                "unsealed.events",
                "Events that are in the heap",
                () -> state.getEvents().size());
        registerGauge(
                metrics,
                "assigned.devices",
                "Devices assigned to an event",
                () -> state.getEvents().stream()
                        .mapToLong(event -> event.assignedDevices().getCardinality())
                        .sum());
    }

    private static void registerGauge(MeterRegistry metrics, String name, String description, Supplier<Number> value) {
        Gauge.builder("gridshed.region." + name, value).description(description).register(metrics);
    }

    private void startTasks(DispatchSettings settings) {
        tasks.repeatTask("control-clock", synchronizer::getSampleInterval, synchronizer::synchronizeClock);
        tasks.repeatTask("control-maintenance", MAINTENANCE_INTERVAL, control::runMaintenance);
        tasks.repeatTask("control-confirmations", MAINTENANCE_INTERVAL, control::fetchConfirmations);
        tasks.repeatTask("control-event-counts", MAINTENANCE_INTERVAL, statusReader::refreshEventCounts);
        tasks.repeatTask(
                "control-sealing", SEAL_INTERVAL, () -> control.sealDueEvents(settings, readingIntervalSeconds));
    }
}
