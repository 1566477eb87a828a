package io.gridshed.center.devices;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.ImportLifecycle;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.ImportAttempt;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Imports device files: checks the whole file, commits its batches, and waits for the regions to confirm them. */
public final class DeviceImporter {
    /** Enough to overlap replication with applying, and few enough that a cancel does not queue behind many. */
    private static final int MAX_IN_FLIGHT_BATCH_COUNT = 5;

    /** These add to the batches that an exemption waits behind in its region. */
    private static final int MAX_IN_FLIGHT_BATCH_COUNT_PER_REGION = 3;

    private static final int MAX_OUTBOX_ITEM_COUNT = 20_000;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext context;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final CellLinks links;

    private final DeviceKeyDeriver keyDeriver;
    private final Semaphore importPermit = new Semaphore(1);

    private record AuditDetail(String fileName, long newCount, long updatedCount) {}

    public DeviceImporter(NodeContext context, CenterSettings settings, CenterReplica replica, CellLinks links) {
        this.links = links;
        this.context = context;
        this.settings = settings;
        this.replica = replica;

        keyDeriver = new DeviceKeyDeriver(context.secrets().readDeviceSecrets());
    }

    /** Throws before the first report if the file is invalid, and has then changed nothing. */
    public void importDevices(FileUpload upload, OutputStream output) throws IOException {
        var lifecycle = new ImportLifecycle(
                replica,
                new ConnectorService(context, replica, links),
                settings.exemptionTimeout(),
                "import_devices",
                upload,
                output);
        if (lifecycle.answerReplay()) {
            return;
        }
        if (!importPermit.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException("Another import is running on this node");
        }
        try (var staged = new StagedImport(
                context.openTemporaryFile(),
                context::openStagingStream,
                replica.getCellMap(),
                replica.readState(CenterState::getDirectory))) {
            if (replica.getCellMap().hasSplitRegion()) {
                replica.requireVersion7("A region of several cells");
            }
            if (replica.readCurrentState(state -> state.getOutbox().countEnrollments()) > MAX_OUTBOX_ITEM_COUNT) {
                throw ProblemType.REFUSED.createException(
                        "More than " + MAX_OUTBOX_ITEM_COUNT + " batches of devices are undelivered");
            }
            long initialSequence = replica.readState(state -> state.getOutbox().getLastSequence());
            long auditSequence = replica.readState(state -> state.getAuditLog().getLastSequence());
            try (CsvReader reader = upload.openReader(DeviceFileParser.REQUIRED_COLUMNS)) {
                Set<String> programs = replica
                        .readState(state -> state.getPolicies().listPrograms())
                        .stream()
                        .map(Program::getName)
                        .collect(ImmutableSet.toImmutableSet());
                staged.stageRows(
                        reader,
                        programs,
                        context.config().connectors(),
                        () -> ExemptionService.streamRecordsInForce(replica).map(RestrictionRecord::getRestriction));
            }
            var run = new ImportRun(staged, lifecycle);
            if (upload.getOptions().isDryRun()) {
                run.createReport(Outcome.ACKNOWLEDGED, ImportLifecycle.DRY_RUN_DETAIL, 0)
                        .writeLine(output);
            } else {
                Caller caller = upload.getOptions().caller();
                ImportAttempt attempt = ImportAttempt.newBuilder()
                        .setFileHash(upload.computeFileHash())
                        .setStartSequence(auditSequence)
                        .setCaller(caller.principal() + " " + caller.requestId())
                        .build();
                staged.placeDevices(cells -> UnannouncedCells.findCells(replica, cells));
                replica.awaitArchived(ArchiveScope.NEW_WRITE);
                run.commitFile(attempt, initialSequence);
            }
        } finally {
            importPermit.release();
        }
    }

    private final class ImportRun {
        private final StagedImport staged;
        private final ImportLifecycle lifecycle;
        private final FileUpload.Options options;
        private final Set<String> formerCells = new TreeSet<>();

        /** A view of the cells that must confirm the import. */
        private final Set<String> regions;

        private long committedCount;
        private int committedBatchCount;
        private boolean isSuperseded;
        private long lastReportNanos = context.timeSource().getMonotonicNanos();
        private @Nullable String conflict;

        private record Append(String region, int deviceCount, CompletableFuture<AppliedEntry> result) {}

        ImportRun(StagedImport staged, ImportLifecycle lifecycle) {
            this.staged = staged;
            this.lifecycle = lifecycle;
            options = lifecycle.upload().getOptions();
            regions = Sets.union(staged.getCells(), Sets.union(staged.getReleasingRegions(), formerCells));
        }

        /** @param initialSequence the outbox's last sequence before the file was checked */
        void commitFile(ImportAttempt attempt, long initialSequence) throws IOException {
            String requestId = options.caller().requestId();
            lifecycle.bindKey(new AuditDetail(
                    options.fileName(),
                    staged.getRowCount(DeviceRows.Change.NEW),
                    staged.getRowCount(DeviceRows.Change.UPDATED)));
            int firstNewIndex = countDevices();
            Decision completion;
            try {
                commitBatches(requestId, attempt);
                checkConcurrentSpellings(initialSequence);
                // A former region judges the device's earlier readings by its meter range.
                formerCells.addAll(replica.readState(state -> state.getOutbox().findPendingRegions(requestId)));
                // An unchanged row adds no item, but the item of the import that changed it may be undelivered.
                formerCells.addAll(replica.readState(
                        state -> state.getOutbox().findOutdatedFormerRegions(staged.getKnownDevices())));
                // The adoptions, which carry the imported rows, enter the outbox only after the releases.
                long lastSequence = replica.readState(state -> state.getOutbox().getLastSequence());
                replica.awaitCondition(
                        settings.exemptionTimeout(),
                        state -> state.getOutbox().computeBacklog(staged.getReleasingRegions(), lastSequence) == 0);
                completion = lifecycle.createCompletion(
                        createReport(null, null, 0),
                        new TreeSet<>(regions),
                        RoaringBitmap.or(
                                staged.getKnownDevices(), RoaringBitmap.bitmapOfRange(firstNewIndex, countDevices())));
                // An import that has skipped rows stays incomplete, so that it can be repeated under its key.
                if (conflict == null) {
                    replica.appendEntry(CenterEntry.newBuilder()
                            .setImportDevices(DeviceBatch.newBuilder()
                                    .setAttempt(attempt)
                                    .setCompletesAttempt(true)
                                    .setCompletion(completion)));
                }
            } catch (LogUnavailableException | OutcomeUnknownException e) {
                createReport(Outcome.UNKNOWN, ImportLifecycle.describeIncompleteImport(e.getMessage()), Long.MAX_VALUE)
                        .writeLine(lifecycle.output());
                return;
            }
            lifecycle.reportDelivery(
                    completion,
                    isSuperseded ? "Another request with this key or file has completed the import." : null,
                    conflict);
        }

        private int countDevices() {
            return replica.readState(state -> state.getDirectory().getDeviceCount());
        }

        private void commitBatches(String requestId, ImportAttempt attempt) throws IOException {
            Deque<Append> inFlight = new ArrayDeque<>();
            var pacer = new ImportPacer(replica, links, settings.quoteTimeout());
            for (var batch = staged.readNextBatch(); batch.isPresent(); batch = staged.readNextBatch()) {
                while (isWindowFull(inFlight, batch.get().content().getRegion())) {
                    awaitCommit(inFlight.getFirst());
                    pacer.recordBatch(inFlight.removeFirst().region());
                }
                var content = batch.get().content().toBuilder()
                        .setRequestId(requestId)
                        .setAttempt(attempt)
                        .setMinKeyGeneration(keyDeriver.getMinNewGeneration(context.config()
                                .getCellIndex(batch.get().content().getRegion())));
                inFlight.addLast(new Append(
                        content.getRegion(),
                        batch.get().deviceCount(),
                        replica.appendEntryAsync(CenterEntry.newBuilder().setImportDevices(content))));
            }
            for (Append append : inFlight) {
                awaitCommit(append);
            }
        }

        /** Each batch adds one item to the outbox, so any further item may be that of a concurrent import or exemption. */
        private void checkConcurrentSpellings(long initialSequence) {
            long itemCount = replica.readState(state -> state.getOutbox().getLastSequence()) - initialSequence;
            if (itemCount != committedBatchCount
                    || !staged.getReleasingRegions().isEmpty()) {
                ConcurrentSpellingCheck.findConflict(staged.getConcurrentChecks(), replica)
                        .ifPresent(detail -> conflict = detail);
            }
        }

        private static boolean isWindowFull(Deque<Append> inFlight, String region) {
            return inFlight.size() == MAX_IN_FLIGHT_BATCH_COUNT
                    || inFlight.stream()
                                    .map(Append::region)
                                    .filter(region::equals)
                                    .count()
                            == MAX_IN_FLIGHT_BATCH_COUNT_PER_REGION;
        }

        private void awaitCommit(Append append) throws IOException {
            Decision decision = CenterReplica.parseDecision(
                    Futures.awaitResult(append.result()).result());
            if (decision.hasRefusal()) {
                conflict = decision.getRefusal().getDetail();
            }
            isSuperseded |= !decision.getRequestId().isEmpty();
            committedCount += append.deviceCount();
            committedBatchCount++;

            long nowNanos = context.timeSource().getMonotonicNanos();
            if (nowNanos - lastReportNanos >= PROGRESS_INTERVAL.toNanos()) {
                lastReportNanos = nowNanos;
                createReport(null, null, Long.MAX_VALUE).writeLine(lifecycle.output());
            }
        }

        ImportReport createReport(@Nullable Outcome outcome, @Nullable String detail, long lastSequence) {
            return replica.readState(state -> new ImportReport(
                    outcome,
                    detail,
                    options.isDryRun(),
                    staged.getRowCount(),
                    staged.getRowCount(DeviceRows.Change.NEW),
                    staged.getRowCount(DeviceRows.Change.UPDATED),
                    staged.getRowCount(DeviceRows.Change.UNCHANGED),
                    staged.getRowCount(DeviceRows.Change.SKIPPED),
                    committedCount,
                    state.getOutbox().countChanges(regions, lastSequence),
                    staged.getRowCountByRegion(),
                    replica.getCellMap()
                            .listRegions(regions.stream()
                                    .filter(region -> state.getOutbox().countChanges(List.of(region), lastSequence) > 0)
                                    .toList()),
                    staged.getIgnoredColumns()));
        }
    }
}
