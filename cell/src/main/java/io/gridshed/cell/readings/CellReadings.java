package io.gridshed.cell.readings;

import io.gridshed.archive.FileArchive;
import io.gridshed.archive.ObjectStore;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cell.dispatch.RoundScheduler;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeMetrics;
import io.gridshed.server.readings.proto.ReadingForwardingServiceGrpc;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingOutbox;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.RegisterStore;
import io.gridshed.settlement.readings.RetentionPins;
import io.grpc.BindableService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The readings log and store of one voter. */
public final class CellReadings implements AutoCloseable {
    private static final Duration RETENTION_PERIOD = Duration.ofMinutes(30);
    private static final Duration VERSION_PERIOD = Duration.ofSeconds(1);
    private static final Duration ADMISSION_PERIOD = Duration.ofSeconds(20);
    private static final Duration ARCHIVING_PERIOD = Duration.ofMinutes(1);
    private static final Duration FORWARDING_PERIOD = Duration.ofSeconds(1);
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FORWARDING_HEDGE_DELAY = Duration.ofSeconds(5);

    private final ControlPlane control;
    private final ReadingStore store;
    private final ObjectStore archiveStore;
    private final List<PartitionArchiver> archivers;
    private final ReadingsStateMachine stateMachine;
    private final ReplicatedLog log;
    private final UploadPipeline uploads;
    private final MeterMonitor meters;
    private final LoadHistoryCommitter loads;

    private final TaskRunner tasks;

    /** The tasks that must have ended before the store closes. */
    private final TaskRunner storeReaders;

    private CellReadings(
            NodeContext context,
            ControlPlane control,
            CellObservations observations,
            ResultState results,
            RetentionPins pins,
            ReadingsStorage storage) {
        this.control = control;
        tasks = context.createTaskRunner();
        storeReaders = context.createTaskRunner();
        var grid = new ReadingGrid(context.config().readingIntervalS());
        store = storage.store();
        try {
            archiveStore = context.runtime().openArchiveStore(context);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var segments = new ArchivedSegments(
                new FileArchive(
                        archiveStore,
                        context.secrets().readArchiveSecrets(context.node().site()),
                        context.node().site()),
                grid);
        stateMachine = new ReadingsStateMachine(grid, store, results, pins, () -> segments);
        log = storage.startLog().apply(stateMachine);
        Path stagingDirectory =
                context.dataDirectory().resolve("archive-staging").resolve("partitions");
        var marker = new ArchiveMarker(log, stateMachine, segments.archive());
        archivers = List.of(
                new PartitionArchiver(
                        log,
                        stateMachine.getDeviceSeries(),
                        PartitionArchiver.EntryEncoder.DEVICES,
                        segments,
                        marker,
                        stagingDirectory),
                new PartitionArchiver(
                        log,
                        stateMachine.getPremises().series,
                        PartitionArchiver.EntryEncoder.PREMISES,
                        segments.getPremisesSegments(),
                        marker,
                        stagingDirectory));
        context.metrics()
                .gauge(
                        "gridshed.archive.damaged.partitions",
                        archivers,
                        all -> all.stream()
                                .mapToInt(PartitionArchiver::countDamagedPartitions)
                                .sum());
        meters = new MeterMonitor(control, stateMachine, observations, context.timeSource());
        loads = new LoadHistoryCommitter(
                control,
                stateMachine,
                context.getRegion().timeZone(),
                RoundScheduler.readSettings(context).previewInterval().toMillis(),
                context.timeSource()::getMonotonicNanos);
        context.metrics().gauge("gridshed.meters.disqualified", meters, MeterMonitor::countDisqualifiedDevices);
        context.metrics()
                .gauge(
                        "gridshed.meters.enrolled",
                        control,
                        plane -> plane.getState().getRegistry().getDeviceCount());
        uploads = UploadPipeline.startPipeline(
                context,
                control,
                new ReadingAdmission(log, stateMachine)
                        .createRelayingAppender(entry -> UploadRelay.sendToReadyVoter(
                                context.channels().getSiteClient(context.node().site()), entry)),
                stateMachine.getOutbox()::getSizeBytes,
                tasks);

        context.metrics()
                .gauge("gridshed.readings.outbox.bytes", stateMachine.getOutbox(), ReadingOutbox::getSizeBytes);
    }

    /** Starts the log, which restores the store and {@code results}, and the background tasks. */
    public static CellReadings startReadings(
            NodeContext context,
            ControlPlane control,
            CellObservations observations,
            ResultState results,
            RetentionPins pins,
            ReadingsStorage storage) {
        var readings = new CellReadings(context, control, observations, results, pins, storage);
        readings.tasks.repeatTask(
                "readings-retention",
                RETENTION_PERIOD,
                () -> proposeExpiry(control, readings.log, readings.uploads.validator()));
        readings.tasks.repeatTask(
                "readings-admission",
                ADMISSION_PERIOD,
                new ReadingAdmission(readings.log, readings.stateMachine)::maintainLog);
        NodeMetrics.registerClusterVersion(context, LogKind.READINGS, readings.stateMachine::getClusterVersion);
        readings.tasks.repeatTask(
                "readings-version",
                VERSION_PERIOD,
                () -> readings.raiseClusterVersion(control.getState().getClusterVersion()));
        context.liveConfig().forEachRegion(region -> readings.startForwarder(context, region));
        readings.storeReaders.repeatTask("readings-archiving", ARCHIVING_PERIOD, readings::archivePartitions);
        readings.tasks.repeatTask(
                "readings-verification",
                PartitionArchiver.VERIFICATION_PERIOD,
                () -> readings.archivers.forEach(archiver -> archiver.verifyPartitions(control.getRegionTimeMillis())));
        readings.storeReaders.repeatTask("meter-survey", MeterMonitor.POLL_PERIOD, readings::surveyMeters);
        return readings;
    }

    public ReadingSink getSink() {
        return new IntervalGuardedSink(uploads.routingSink(), stateMachine::isIntervalLogged);
    }

    public RegisterStore createRegisterStore() {
        return new LogRegisterStore(entry -> log.appendEntry(entry).thenApply(AppliedEntry::result));
    }

    public ReadingSource getSource() {
        return stateMachine;
    }

    public PremisesSource getPremisesSource() {
        return stateMachine.getPremises();
    }

    /** Returns the readings log, for status, leadership and membership, and for the entries of results. */
    public ReplicatedLog getLog() {
        return log;
    }

    /** Returns the services that take readings from the center, from other regions and from this cell's non-voters. */
    public List<BindableService> createServices() {
        return List.of(
                new ReadingFileService(control, uploads.validator(), uploads.localSink(), log, stateMachine),
                new PremisesService(control::isClockValid, uploads.validator(), log, stateMachine),
                meters,
                new ForwardedReadingService(control, uploads.localSink(), log),
                new UploadRelayService(log, stateMachine));
    }

    @Override
    public void close() {

        tasks.close();
        storeReaders.closeAndWait();
        log.close();
        store.close();
        archiveStore.close();
    }

    private void startForwarder(NodeContext context, String region) {
        var forwarder = new ReadingForwarder(
                region,
                request -> context.channels()
                        .getSiteClient(region)
                        .callSite(
                                FORWARDING_TIMEOUT,
                                FORWARDING_HEDGE_DELAY,
                                channel -> ReadingForwardingServiceGrpc.newBlockingStub(channel)
                                        .forwardReadings(request)),
                control,
                log,
                stateMachine,
                uploads.routingSink());
        tasks.repeatTask("readings-forwarding-" + region, FORWARDING_PERIOD, forwarder::deliverOutbox);
    }

    private void archivePartitions() {
        if (log.getStatus().isLeader() && control.isClockConfirmed()) {
            archivers.forEach(
                    archiver -> archiver.archivePartitions(uploads.validator().getRetentionStartMillis()));
        }
    }

    private void raiseClusterVersion(int controlVersion) {
        if (stateMachine.getClusterVersion() < controlVersion && log.getStatus().isLeader()) {
            log.appendEntry(ClusterVersion.createEntry(controlVersion)).join();
        }
    }

    private void surveyMeters() {
        if (log.awaitReady().isDone()) {
            meters.surveyMetersIfDue(log.getStatus().appliedIndex());
            loads.commitLoadsIfDue(log.getStatus().appliedIndex());
        }
    }

    /** A failed append needs no handling: the next period repeats it. */
    static void proposeExpiry(ControlPlane control, ReplicatedLog log, ReadingValidator validator) {
        if (log.getStatus().isLeader() && control.isClockConfirmed()) {
            long retentionStartMillis = validator.getArchiveRetentionStartMillis();
            // Only a published version pins an event's readings, and an event can be longer than the retention period.
            long beforeMillis =
                    control.getState().getEventHistory().listEvents(retentionStartMillis, retentionStartMillis).stream()
                            .filter(event -> !event.wasFinishedBy(retentionStartMillis))
                            .mapToLong(event -> EventWindow.computeWindow(
                                            event, validator.grid().getIntervalSeconds())
                                    .rampInStartMillis())
                            .reduce(retentionStartMillis, Math::min);
            var _ = log.appendEntry(ReadingsStateMachine.createEntry()
                    .setExpireBeforeMillis(beforeMillis)
                    .build()
                    .toByteArray());
        }
    }
}
