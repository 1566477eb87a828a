package io.gridshed.region.readings;

import io.gridshed.api.config.RegionConfig;
import io.gridshed.api.node.LogKind;
import io.gridshed.api.node.NodeContext;
import io.gridshed.api.readings.proto.ReadingForwardingServiceGrpc;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.ReadingOutbox;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.readings.RetentionPins;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.region.readings.store.SegmentStore;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.raft.RaftLog;
import io.grpc.BindableService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The readings log and store of one voter. */
public final class RegionReadings implements AutoCloseable {
    private static final long RETENTION_PERIOD_MINUTES = 30;
    private static final Duration FORWARDING_PERIOD = Duration.ofSeconds(1);
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FORWARDING_HEDGE_DELAY = Duration.ofSeconds(5);

    private final ControlPlane control;
    private final SegmentStore store;
    private final ReadingsStateMachine stateMachine;
    private final ReplicatedLog log;
    private final UploadPipeline uploads;
    private final MeterMonitor meters;

    /** One thread per region, so that an unreachable one delays no other. */
    private final ScheduledExecutorService forwardingThreads;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("readings-timer").daemon().factory());

    private final ScheduledExecutorService surveyThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("meter-survey").daemon().factory());

    private RegionReadings(
            NodeContext context,
            ControlPlane control,
            DeviceObservations observations,
            StateMachine results,
            RetentionPins pins,
            CompletableFuture<?> precondition)
            throws IOException {
        this.control = control;
        var grid = new ReadingGrid(context.config().readingIntervalS());
        LogOptions options = context.getLogOptions(LogKind.READINGS);
        store = new SegmentStore(
                context.dataDirectory().resolve("readings-store"),
                grid,
                SegmentStore.DEFAULT_MEMTABLE_BYTES,
                options.fatalErrorHandler());
        stateMachine = new ReadingsStateMachine(grid, store, results, pins);
        log = RaftLog.startLogAfter(precondition, options, stateMachine);
        var _ = log.awaitReady().thenRun(store::lowerFlushPriority);
        meters = new MeterMonitor(control, stateMachine, observations, context.timeSource());
        context.metrics().gauge("gridshed.meters.disqualified", meters, MeterMonitor::countDisqualifiedDevices);
        uploads = UploadPipeline.startPipeline(
                context, control, log::appendEntry, stateMachine.getOutbox()::getSizeBytes, timer);
        forwardingThreads = Executors.newScheduledThreadPool(
                context.config().regions().size(),
                Thread.ofVirtual().name("readings-forwarder").factory());
        context.metrics()
                .gauge("gridshed.readings.outbox.bytes", stateMachine.getOutbox(), ReadingOutbox::getSizeBytes);
        context.metrics().gauge("gridshed.readings.store.bytes", store, SegmentStore::getDiskBytes);
        context.metrics().gauge("gridshed.readings.store.segments", store, SegmentStore::getSegmentCount);
    }

    /**
     * Restores the store and starts the log in the background, once {@code precondition} is complete.
     * Start the control log first: its directory
     * lock keeps a second process of this node from clearing the store.
     *
     * @param results receives the entries of {@link #getResultsLog}
     */
    public static RegionReadings startReadings(
            NodeContext context,
            ControlPlane control,
            DeviceObservations observations,
            StateMachine results,
            RetentionPins pins,
            CompletableFuture<?> precondition) {
        try {
            var readings = new RegionReadings(context, control, observations, results, pins, precondition);
            var _ = readings.timer.scheduleWithFixedDelay(
                    readings::proposeExpiry, RETENTION_PERIOD_MINUTES, RETENTION_PERIOD_MINUTES, TimeUnit.MINUTES);
            context.config().regions().forEach(region -> readings.startForwarder(context, region));
            var _ = readings.surveyThread.scheduleWithFixedDelay(
                    readings::surveyMeters, 0, MeterMonitor.POLL_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
            return readings;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ReadingSink getSink() {
        return uploads.routingSink();
    }

    public ReadingSource getSource() {
        return stateMachine;
    }

    /** Returns the readings log, for status, leadership and membership, and for the entries of results. */
    public ReplicatedLog getResultsLog() {
        return new ResultsLog(log);
    }

    /** Returns the services that take readings from the center, from other regions and from this cell's non-voters. */
    public List<BindableService> createServices() {
        return List.of(
                new ReadingFileService(control, uploads.validator(), uploads.localSink(), log, stateMachine),
                meters,
                new ForwardedReadingService(control, uploads.routingSink()),
                new UploadRelayService(log, stateMachine.getOutbox()));
    }

    @Override
    public void close() {
        forwardingThreads.shutdownNow();
        timer.shutdownNow();
        surveyThread.close();
        log.close();
        store.close();
    }

    private void startForwarder(NodeContext context, RegionConfig region) {
        var forwarder = new ReadingForwarder(
                region.name(),
                request -> context.channels()
                        .getSiteClient(region.name())
                        .callSite(
                                FORWARDING_TIMEOUT,
                                FORWARDING_HEDGE_DELAY,
                                channel -> ReadingForwardingServiceGrpc.newBlockingStub(channel)
                                        .forwardReadings(request)),
                control,
                log,
                stateMachine.getOutbox(),
                uploads.localSink());
        var _ = forwardingThreads.scheduleWithFixedDelay(
                forwarder::deliverOutbox, 0, FORWARDING_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void surveyMeters() {
        if (log.awaitReady().isDone()) {
            meters.surveyMetersIfDue(log.getStatus().appliedIndex());
        }
    }

    /** A failed append needs no handling: the next period repeats it. */
    private void proposeExpiry() {
        if (log.getStatus().isLeader() && control.isClockValid()) {
            var _ = log.appendEntry(ReadingsStateMachine.createEntry()
                    .setExpireBeforeMillis(uploads.validator().getRetentionStartMillis())
                    .build()
                    .toByteArray());
        }
    }
}
