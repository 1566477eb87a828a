package io.gridshed.center.meters;

import com.google.common.base.Strings;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.ImportLifecycle;
import io.gridshed.center.imports.MappingService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.readings.PremisesDelivery;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterImportReport;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.Checks;
import io.gridshed.files.readings.MeterDetails;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Imports and lists premises meters. */
public final class MeterService {
    private static final long MAX_FILE_BYTES = 4L << 30;
    /** Enough to overlap replication with applying, and few enough that a cancel does not queue behind many. */
    private static final int MAX_IN_FLIGHT_BATCH_COUNT = 4;

    private static final int BATCHES_PER_REPORT = 100;

    private final NodeContext context;
    private final CenterReplica replica;
    private final ConnectorService connectors;
    private final Semaphore importPermit = new Semaphore(1);

    public MeterService(NodeContext context, CenterReplica replica, CellLinks links) {
        this.context = context;
        this.replica = replica;
        connectors = new ConnectorService(context, replica, links);
    }

    public List<Route> createRoutes(MappingService mappings) {
        return List.of(
                FileUpload.defineRoute(
                                MeterDetails.PATH,
                                Permission.ADMINISTER,
                                "Register premises meters from a CSV file",
                                MAX_FILE_BYTES)
                        .respondWith(
                                new Route.Content(MediaTypes.JSON_LINES, MeterImportReport.class),
                                (request, output) -> importMeters(FileUpload.fromRequest(request, mappings), output)),
                Route.defineRoute(
                                "GET",
                                MeterDetails.PATH,
                                Permission.READ_DEVICES,
                                "List the periods of premises meters")
                        .addQueryParameter("meter_id", "Only this meter.")
                        .addQueryParameter("home_id", "Only this home.")
                        .addQueryParameter("account_id", "Only this account.")
                        .respondWithPage(MeterDetails.class, this::listPeriods));
    }

    private void importMeters(FileUpload upload, OutputStream output) throws IOException {
        var lifecycle = new ImportLifecycle(replica, connectors, Duration.ZERO, "import_meters", upload, output);
        if (lifecycle.answerReplay()) {
            return;
        }
        if (!importPermit.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException("Another import of meters is running on this node");
        }
        try (SeekableByteChannel batches = context.openTemporaryFile();
                CsvReader reader = upload.openReader(MeterFileParser.REQUIRED_COLUMNS)) {
            List<ZoneId> zones = context.config().regions().stream()
                    .map(RegionConfig::timeZone)
                    .distinct()
                    .toList();
            var parser = new MeterFileParser(
                    reader,
                    replica.readCurrentState(CenterState::getMeters),
                    replica.readState(CenterState::getDirectory),
                    zones.size() == 1 ? zones.getFirst() : null,
                    replica.getEpochMillis());
            parser.parseRows(context.openStagingStream(batches));
            long fileHash = MeterFileIndex.computeHash(upload.computeFileHash());
            parser.checkUndatedMeters(fileHash);
            if (upload.getOptions().isDryRun()) {
                parser.createReport(Outcome.ACKNOWLEDGED, ImportLifecycle.DRY_RUN_DETAIL, 0)
                        .writeLine(output);
                return;
            }
            replica.awaitArchived(ArchiveScope.NEW_WRITE);
            lifecycle.bindKey(Map.of("file_name", upload.getOptions().fileName()));
            commitBatches(Channels.newInputStream(batches.position(0)), fileHash, parser, lifecycle)
                    .writeLine(output);
        } finally {
            importPermit.release();
        }
    }

    private MeterImportReport commitBatches(
            InputStream batches, long fileHash, MeterFileParser parser, ImportLifecycle lifecycle) throws IOException {
        Deque<CompletableFuture<Integer>> inFlight = new ArrayDeque<>();
        long committedCount = 0;
        int committedBatchCount = 0;
        try {
            MeterBatch batch = MeterBatch.parseDelimitedFrom(batches);
            while (batch != null || !inFlight.isEmpty()) {
                if (batch != null && inFlight.size() < MAX_IN_FLIGHT_BATCH_COUNT) {
                    int rowCount = MeterFileParser.countRows(batch);
                    inFlight.add(replica.appendEntryAsync(CenterEntry.newBuilder()
                                    .setImportMeters(batch.toBuilder()
                                            .setFileHash(fileHash)
                                            .setCompletionKey(lifecycle.getCompletionKey())))
                            .thenApply(_ -> rowCount));
                    batch = MeterBatch.parseDelimitedFrom(batches);
                    continue;
                }
                committedCount += Futures.awaitResult(inFlight.remove());
                if (++committedBatchCount % BATCHES_PER_REPORT == 0) {
                    parser.createReport(null, null, committedCount).writeLine(lifecycle.output());
                }
            }
            PremisesDelivery.deliverHomes(
                    context, replica.readCurrentState(CenterState::getMeters), parser.getChangedMeterIds());
            replica.appendEntry(CenterEntry.newBuilder()
                    .setImportDevices(DeviceBatch.newBuilder()
                            .setCompletion(lifecycle.createCompletion(
                                    parser.createReport(null, null, committedCount), List.of()))));
            replica.awaitArchived(ArchiveScope.APPLIED_ENTRIES);
            return parser.createReport(Outcome.ACKNOWLEDGED, null, committedCount);
        } catch (LogUnavailableException | OutcomeUnknownException | StatusRuntimeException e) {
            return parser.createReport(
                    Outcome.UNKNOWN, ImportLifecycle.describeIncompleteImport(e.getMessage()), committedCount);
        }
    }

    private Page<MeterDetails> listPeriods(Request request) {
        MeterRegistry registry = replica.readCurrentState(CenterState::getMeters);
        Optional<String> homeId = request.findQueryParameter("home_id").map(Checks::normalizeName);
        Optional<String> accountId = request.findQueryParameter("account_id").map(Checks::normalizeName);
        PageRequest page = request.getPageRequest();
        String cursor = Strings.nullToEmpty(page.cursor());
        String cursorMeterId = cursor.substring(cursor.indexOf(' ') + 1);
        Stream<MeterPeriod> periods = request.findQueryParameter("meter_id")
                .map(meterId -> registry.getMeter(Checks.normalizeName(meterId)).getPeriodsList())
                .or(() -> homeId.map(registry::listHomePeriods))
                .or(() -> accountId.map(registry::listAccountPeriods))
                .map(List::stream)
                .orElseGet(() -> Stream.concat(
                                Stream.of(registry.getMeter(cursorMeterId)), registry.streamMeters(cursorMeterId))
                        .flatMap(meter -> meter.getPeriodsList().stream()))
                .filter(period -> homeId.orElse(period.getHomeId()).equals(period.getHomeId())
                        && accountId.orElse(period.getAccountId()).equals(period.getAccountId()));
        return Page.collectPage(
                cursor.isEmpty()
                        ? periods
                        : periods.dropWhile(period -> !formatCursor(period).equals(cursor))
                                .skip(1),
                page.limit(),
                MeterService::formatCursor,
                period -> new MeterDetails(
                        period.getMeterId(),
                        period.getHomeId(),
                        Strings.emptyToNull(period.getAccountId()),
                        period.getStartMillis() == 0 ? null : Instant.ofEpochMilli(period.getStartMillis()),
                        period.getEndMillis() == Long.MAX_VALUE ? null : Instant.ofEpochMilli(period.getEndMillis())));
    }

    private static String formatCursor(MeterPeriod period) {
        return period.getStartMillis() + " " + period.getMeterId();
    }
}
