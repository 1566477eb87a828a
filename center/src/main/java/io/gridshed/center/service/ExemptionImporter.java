package io.gridshed.center.service;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.RegionLinks;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ExemptionColumns;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.center.proto.RestrictionRecord;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Imports a medical list. Each row becomes an exemption of its own, with its own audit entry. An import only adds, and
 * skips a row that is certain to be in force, so it can be repeated.
 */
public final class ExemptionImporter {
    /** Enough to share fsyncs, and few enough that a cancel does not queue behind many. */
    private static final int MAX_IN_FLIGHT_COUNT = 64;

    private static final int ROWS_PER_PROGRESS_REPORT = 2000;
    private static final Duration DELIVERY_PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final List<ZoneId> zones;
    private final RandomGenerator random;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final RegionLinks links;
    private final RequestRunner runner;
    private final Semaphore importPermit = new Semaphore(1);

    /** @param dateFormat null to derive the order of day and month from the file */
    public record Options(
            String principal, String fileName, @Nullable DateFormat dateFormat, boolean isDryRun) {}

    ExemptionImporter(NodeContext context, CenterSettings settings, CenterReplica replica, RegionLinks links) {
        this.links = links;
        random = context.runtime().getRandom();
        zones = context.config().regions().stream()
                .map(RegionConfig::timeZone)
                .distinct()
                .toList();
        this.settings = settings;
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    /** Writes reports to {@code output}. Throws before the first if the file is invalid, and has then changed nothing. */
    public void importExemptions(Options options, InputStream file, OutputStream output) throws IOException {
        if (!importPermit.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException("Another import of exemptions is running on this node");
        }
        try (CsvReader reader = CsvReader.openReader(file, options.fileName(), ExemptionColumns.REQUIRED_COLUMNS)) {
            DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
            var parser = new ExemptionFileParser(reader, zones);
            List<ExemptionFileParser.Row> rows = parser.parseRows(
                    directory,
                    ExemptionService.streamRecordsInForce(replica).map(RestrictionRecord::getRestriction),
                    options.dateFormat());
            var run = new ImportRun(options, reader.getIgnoredColumns(), output);
            run.classifyRows(rows, directory);
            if (options.isDryRun()) {
                run.sendReport(Outcome.ACKNOWLEDGED, "The file is valid. Nothing was changed.", List.of());
            } else {
                run.commitFile(parser.createConcurrentChecks());
            }
        } finally {
            importPermit.release();
        }
    }

    private final class ImportRun {
        private final Options options;
        private final List<String> ignoredColumns;
        private final OutputStream output;
        private final List<ExemptionRequest> newRequests = new ArrayList<>();
        private final Set<String> restrictionIds = new HashSet<>();
        /** The regions of the skipped rows. An earlier change there may be what puts a device under their exemptions. */
        private final Set<String> skippedRowRegions = new TreeSet<>();

        private final List<Long> expiredLines = new ArrayList<>();
        private final List<Long> unenrolledLines = new ArrayList<>();
        private int unchangedCount;
        private int committedCount;

        ImportRun(Options options, List<String> ignoredColumns, OutputStream output) {
            this.options = options;
            this.ignoredColumns = ignoredColumns;
            this.output = output;
        }

        void classifyRows(List<ExemptionFileParser.Row> rows, DeviceDirectory directory) {
            ExistingExemptions existing =
                    findExistingExemptions(Lists.transform(rows, ExemptionFileParser.Row::request));
            Set<String> unenrolledHomeIds = rows.stream()
                    .flatMap(row -> row.request().homeIds().stream())
                    .collect(Collectors.toCollection(HashSet::new));
            directory.findHomeDevices(List.copyOf(unenrolledHomeIds)).stream()
                    .filter(index -> !directory.getFinalRegion(index).isEmpty())
                    .forEach(index ->
                            unenrolledHomeIds.remove(directory.getRecord(index).getHomeId()));
            Set<ExemptionRequest> seenRequests = new HashSet<>();
            long earliestMillis = replica.getEarliestEpochMillis();
            for (ExemptionFileParser.Row row : rows) {
                ExemptionRequest request = row.request();
                Instant until = request.until();
                if (until != null && until.toEpochMilli() <= earliestMillis) {
                    expiredLines.add(row.lineNumber());
                    continue;
                }
                if (request.homeIds().stream().anyMatch(unenrolledHomeIds::contains)
                        || request.deviceIds().stream()
                                .anyMatch(id -> directory.findDeviceIndex(id) == DeviceIdTable.NOT_FOUND)) {
                    unenrolledLines.add(row.lineNumber());
                }
                if (seenRequests.add(request) && !skipIfInForce(request, existing)) {
                    newRequests.add(request);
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
            runner.recordAction(
                    options.principal(),
                    "import_exemptions",
                    ImmutableMap.of("file_name", options.fileName(), "new_count", newRequests.size()));
            List<String> pendingRegions;
            Optional<String> conflict;
            try {
                commitNewRows();
                conflict = newRequests.isEmpty()
                        ? Optional.empty()
                        : ConcurrentSpellingCheck.findConflict(spellingChecks, replica);
                pendingRegions = awaitDelivery();
            } catch (ProblemException e) {
                reportIncompleteImport(e.getProblem().title());
                return;
            } catch (LogUnavailableException e) {
                reportIncompleteImport(e.getMessage());
                return;
            }
            if (conflict.isPresent()) {
                sendReport(Outcome.UNKNOWN, conflict.get(), pendingRegions);
            } else if (pendingRegions.isEmpty()) {
                sendReport(Outcome.ACKNOWLEDGED, null, pendingRegions);
            } else {
                sendReport(
                        Outcome.PENDING,
                        "Committed at the center. Delivery to the pending regions continues.",
                        pendingRegions);
            }
        }

        private void reportIncompleteImport(@Nullable String cause) throws IOException {
            sendReport(
                    Outcome.UNKNOWN,
                    "The import is incomplete (" + cause + "). Import the same file again.",
                    List.of());
        }

        private void commitNewRows() throws IOException {
            for (List<ExemptionRequest> requests : Lists.partition(newRequests, ROWS_PER_PROGRESS_REPORT)) {
                restrictionIds.addAll(requests.stream()
                        .gather(Gatherers.mapConcurrent(MAX_IN_FLIGHT_COUNT, this::commitRow))
                        .toList());
                committedCount += requests.size();
                sendReport(null, null, List.of());
            }
        }

        private String commitRow(ExemptionRequest request) {
            var caller = new Caller(options.principal(), new UUID(random.nextLong(), random.nextLong()).toString());
            Restriction restriction = createRestriction(caller.requestId(), request);
            return runner.commitRequest(
                            caller, "add_exemption", request, operation -> operation.setAddRestriction(restriction))
                    .getRestrictionId();
        }

        /** Waits for as long as the regions keep confirming changes, and returns those that lack an exemption of the file. */
        private List<String> awaitDelivery() throws IOException {
            long lastSequence = replica.readState(state -> state.getOutbox().getLastSequence());
            List<String> regions = findPendingRegions(lastSequence);
            Function<CenterState, Integer> countPending =
                    state -> state.getOutbox().countChanges(regions, lastSequence);
            Duration stallDuration = Duration.ZERO;
            while (stallDuration.compareTo(settings.exemptionTimeout()) < 0) {
                int pendingCount = replica.readState(countPending);
                if (replica.awaitCondition(
                        DELIVERY_PROGRESS_INTERVAL,
                        state -> state.getOutbox().computeBacklog(regions, lastSequence) == 0)) {
                    break;
                }
                stallDuration = replica.readState(countPending) < pendingCount
                        ? Duration.ZERO
                        : stallDuration.plus(DELIVERY_PROGRESS_INTERVAL);
                sendReport(null, "The regions have yet to confirm " + pendingCount + " changes", regions);
            }
            return findPendingRegions(lastSequence);
        }

        private List<String> findPendingRegions(long lastSequence) {
            SetMultimap<String, String> pending =
                    replica.readState(state -> state.getOutbox().findPendingRestrictions());
            return Stream.concat(
                            restrictionIds.stream().flatMap(id -> pending.get(id).stream()),
                            skippedRowRegions.stream()
                                    .filter(region -> replica.readState(state ->
                                            state.getOutbox().computeBacklog(List.of(region), lastSequence) > 0)))
                    .distinct()
                    .sorted()
                    .toList();
        }

        void sendReport(@Nullable Outcome outcome, @Nullable String detail, List<String> pendingRegions)
                throws IOException {
            new ExemptionImportReport(
                            outcome,
                            detail,
                            options.isDryRun(),
                            newRequests.size(),
                            unchangedCount,
                            committedCount,
                            outcome == null ? List.of() : expiredLines,
                            outcome == null ? List.of() : unenrolledLines,
                            pendingRegions,
                            ignoredColumns)
                    .writeLine(output);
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
