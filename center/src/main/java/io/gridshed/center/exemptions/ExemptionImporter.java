package io.gridshed.center.exemptions;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.ImportLifecycle;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Imports a medical list. Each row becomes an exemption of its own, with its own audit entry. An import only adds, and
 * skips a row that is certain to be in force, so it can be repeated.
 */
public final class ExemptionImporter {
    /** Enough to share fsyncs, and few enough that a cancel does not queue behind many. */
    private static final int MAX_IN_FLIGHT_COUNT = 64;

    private static final int ROWS_PER_PROGRESS_REPORT = 2000;

    /** Two lists of this many line numbers fit a log entry. */
    private static final int MAX_LOGGED_LINE_COUNT = 100_000;

    private final Supplier<List<ZoneId>> listZones;

    private final CenterSettings settings;
    private final CenterReplica replica;
    private final CellLinks links;
    private final ConnectorService connectors;
    private final RequestRunner runner;
    private final Semaphore importPermit = new Semaphore(1);

    public ExemptionImporter(NodeContext context, CenterSettings settings, CenterReplica replica, CellLinks links) {
        this.links = links;
        connectors = new ConnectorService(context, replica, links);

        listZones = () -> context.config().regions().stream()
                .map(RegionConfig::timeZone)
                .distinct()
                .toList();
        this.settings = settings;
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    /** Writes reports to {@code output}. Throws before the first if the file is invalid, and has then changed nothing. */
    public void importExemptions(FileUpload upload, OutputStream output) throws IOException {
        var lifecycle = new ImportLifecycle(
                replica, connectors, settings.exemptionTimeout(), "import_exemptions", upload, output);
        if (lifecycle.answerReplay()) {
            return;
        }
        if (!importPermit.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException("Another import of exemptions is running on this node");
        }
        try (CsvReader reader = upload.openReader(ExemptionFileParser.REQUIRED_COLUMNS)) {
            DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
            var parser = new ExemptionFileParser(
                    reader, listZones.get(), Instant.ofEpochMilli(replica.getEarliestEpochMillis()));
            List<ExemptionFileParser.Row> rows = parser.parseRows(
                    directory, ExemptionService.streamRecordsInForce(replica).map(RestrictionRecord::getRestriction));
            var run = new ImportRun(lifecycle, reader.getIgnoredColumns());
            run.classifyRows(rows, directory);
            if (upload.getOptions().isDryRun()) {
                run.sendReport(Outcome.ACKNOWLEDGED, ImportLifecycle.DRY_RUN_DETAIL);
            } else if (!lifecycle.answerReplay()) {
                // Otherwise a removal after the import by another node would have made a row new again.
                run.commitFile(parser.createConcurrentChecks());
            }
        } finally {
            importPermit.release();
        }
    }

    private final class ImportRun {
        private final ImportLifecycle lifecycle;
        private final FileUpload.Options options;
        private final List<String> ignoredColumns;

        private final List<ExemptionFileParser.Row> newRows = new ArrayList<>();
        private final Set<String> restrictionIds = new HashSet<>();
        /** The regions of the skipped rows. An earlier change there may be what puts a device under their exemptions. */
        private final Set<String> skippedRowRegions = new TreeSet<>();

        private final Set<Long> expiredLines = new TreeSet<>();

        private final List<Long> unenrolledLines = new ArrayList<>();
        private final RoaringBitmap devices = new RoaringBitmap();
        private int unchangedCount;
        private int committedCount;

        ImportRun(ImportLifecycle lifecycle, List<String> ignoredColumns) {
            this.lifecycle = lifecycle;
            options = lifecycle.upload().getOptions();
            this.ignoredColumns = ignoredColumns;
        }

        void classifyRows(List<ExemptionFileParser.Row> rows, DeviceDirectory directory) {
            ExistingExemptions existing =
                    findExistingExemptions(Lists.transform(rows, ExemptionFileParser.Row::request));
            devices.or(directory.findDevices(rows.stream()
                    .flatMap(row -> row.request().deviceIds().stream())
                    .toList()));
            devices.or(directory.findHomeDevices(rows.stream()
                    .flatMap(row -> row.request().homeIds().stream())
                    .toList()));
            Set<ExemptionRequest> seenRequests = new HashSet<>();
            long earliestMillis = replica.getEarliestEpochMillis();

            for (ExemptionFileParser.Row row : rows) {
                ExemptionRequest request = row.request();
                Instant until = request.until();
                if (until != null && until.toEpochMilli() <= earliestMillis) {
                    expiredLines.add(row.lineNumber());

                    continue;
                }
                if ((!request.homeIds().isEmpty() && !directory.hasEnrolledDevice(request.homeIds(), List.of()))
                        || (!request.deviceIds().isEmpty()
                                && !directory.hasEnrolledDevice(List.of(), request.deviceIds()))) {
                    unenrolledLines.add(row.lineNumber());
                }
                if (seenRequests.add(request) && !skipIfInForce(request, existing)) {
                    newRows.add(row);
                } else {
                    unchangedCount++;
                }
            }
        }

        private boolean skipIfInForce(ExemptionRequest request, ExistingExemptions existing) {
            Optional<ExistingExemptions.Match> match = existing.findMatch(getContent(request));
            if (match.isPresent()) {
                restrictionIds.add(match.get().restrictionId());
                skippedRowRegions.addAll(match.get().regions());
            }
            return match.isPresent();
        }

        void commitFile(List<ConcurrentSpellingCheck> spellingChecks) throws IOException {
            lifecycle.bindKey(ImmutableMap.of("file_name", options.fileName(), "new_count", newRows.size()));
            String conflict;
            Set<String> regions = new TreeSet<>(skippedRowRegions);
            try {
                commitNewRows();
                conflict = newRows.isEmpty()
                        ? null
                        : ConcurrentSpellingCheck.findConflict(spellingChecks, replica)
                                .orElse(null);
                SetMultimap<String, String> pending =
                        replica.readState(state -> state.getOutbox().findPendingRestrictions());
                restrictionIds.forEach(id -> regions.addAll(pending.get(id)));
                if (conflict == null) {
                    Decision completion = lifecycle.createCompletion(
                            createReport(null, null, MAX_LOGGED_LINE_COUNT), regions, devices);
                    replica.appendEntry(CenterEntry.newBuilder()
                            .setImportDevices(DeviceBatch.newBuilder().setCompletion(completion)));
                }
            } catch (ProblemException | LogUnavailableException | OutcomeUnknownException e) {
                sendReport(
                        Outcome.UNKNOWN,
                        ImportLifecycle.describeIncompleteImport(
                                e instanceof ProblemException problem
                                        ? problem.getProblem().title()
                                        : e.getMessage()));
                return;
            }
            lifecycle.reportDelivery(
                    lifecycle.createCompletion(createReport(null, null, Integer.MAX_VALUE), regions, devices),
                    null,
                    conflict);
        }

        private void commitNewRows() throws IOException {
            for (List<ExemptionFileParser.Row> rows : Lists.partition(newRows, ROWS_PER_PROGRESS_REPORT)) {
                restrictionIds.addAll(rows.stream()
                        .gather(Gatherers.mapConcurrent(MAX_IN_FLIGHT_COUNT, this::commitRow))
                        .toList());
                committedCount += rows.size();
                sendReport(null, null);
            }
        }

        /** A row's key derives from the import's, so that every attempt of the import commits it at most once in all. */
        private String commitRow(ExemptionFileParser.Row row) {
            ExemptionRequest request = row.request();
            var caller = new Caller(
                    options.caller().principal(), options.caller().requestId() + " line " + row.lineNumber());
            Restriction restriction = createRestriction(
                    caller.requestId() + " "
                            + replica.readState(state -> state.getOutbox().getLastSequence()),
                    request);
            return runner.commitRequest(
                            caller, "add_exemption", request, operation -> operation.setAddRestriction(restriction))
                    .getRestrictionId();
        }

        void sendReport(@Nullable Outcome outcome, @Nullable String detail) throws IOException {
            createReport(outcome, detail, outcome == null ? 0 : Integer.MAX_VALUE)
                    .writeLine(lifecycle.output());
        }

        private ExemptionImportReport createReport(
                @Nullable Outcome outcome, @Nullable String detail, int maxLineCount) {
            return new ExemptionImportReport(
                    outcome,
                    detail,
                    options.isDryRun(),
                    newRows.size(),
                    unchangedCount,
                    committedCount,
                    expiredLines.stream().limit(maxLineCount).toList(),
                    unenrolledLines.stream().limit(maxLineCount).toList(),
                    /* ambiguousLines= */ List.of(),
                    List.of(),
                    ignoredColumns);
        }
    }

    private static Restriction createRestriction(String requestId, ExemptionRequest request) {
        return RegionViews.createRestriction(ClusterConfig.CENTER, requestId, request).toBuilder()
                .setAcceptsUnenrolled(true)
                .build();
    }

    private ExistingExemptions findExistingExemptions(List<ExemptionRequest> requests) {
        return new ExistingExemptions(
                replica,
                links,
                requests.stream().map(ExemptionImporter::getContent).collect(Collectors.toSet()));
    }

    private static Restriction getContent(ExemptionRequest request) {
        return ExistingExemptions.getContent(createRestriction("", request));
    }
}
