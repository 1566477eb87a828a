package io.gridshed.center.readings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.MappingService;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestAuditor;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.ReadingFormat;
import io.gridshed.files.readings.ReadingRows;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes for readings and meters. A file is checked whole before any of it is stored. */
public final class CenterReadings {
    private static final long MAX_FILE_BYTES = 64L << 30;
    private static final int MAX_REASON_LENGTH = 500;
    private static final int MAX_CONCURRENT_FILE_COUNT = 4;

    private final NodeContext context;
    private final Supplier<CenterState> currentState;
    private final MappingService mappings;
    private final RequestAuditor audit;
    private final Semaphore filePermits = new Semaphore(MAX_CONCURRENT_FILE_COUNT);

    /** @param currentState returns the state after a read barrier. Only its parts that need no lock are read. */
    public CenterReadings(
            NodeContext context, Supplier<CenterState> currentState, MappingService mappings, RequestAuditor audit) {
        this.mappings = mappings;
        this.context = context;
        this.currentState = currentState;
        this.audit = audit;
    }

    public List<Route> getRoutes() {
        var reports = new Route.Content(MediaTypes.JSON_LINES, ReadingFileReport.class);
        return List.of(
                defineRoute(ReadingFileReport.IMPORT_PATH, "Import past readings from a file")
                        .respondWith(reports, (request, output) -> acceptFile(request, null, output)),
                defineRoute(ReadingFileReport.CORRECTION_PATH, "Replace readings with those of a file")
                        .addQueryParameter("reason", "Why the readings change. Required.")
                        .respondWith(reports, (request, output) -> acceptFile(request, getReason(request), output)),
                new HomeSeriesRoute(context, currentState).createRoute(),
                new FaultyMeterRoutes(context).createRoute());
    }

    private static Route.Builder defineRoute(String path, String summary) {
        return FileUpload.defineRoute(path, Permission.WRITE_READINGS, summary, MAX_FILE_BYTES)
                .addQueryParameter("format", "csv, the default, or for premises meters wide, espi, cmep or nem12.")
                .addQueryParameter("meter_id", "The premises meter of a CSV or Green Button file that names none.");
    }

    /** @param reason null for an import */
    private void acceptFile(Request request, @Nullable String reason, OutputStream output) throws IOException {
        if (!filePermits.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException(
                    "This node is already processing " + MAX_CONCURRENT_FILE_COUNT + " readings files");
        }
        try (SeekableByteChannel batches = context.openTemporaryFile()) {
            FileUpload upload = FileUpload.fromRequest(
                    request, mappings, request.findQueryParameter("meter_id").orElse(null));
            ReadingFormat format = request.findQueryParameter("format")
                    .map(ReadingFormat::parseFormat)
                    .orElse(ReadingFormat.CSV);
            if (format.hasPremisesMeters(upload.openBody(), upload.getOptions().mapping())) {
                new PremisesImporter(context, currentState, audit).importFile(upload, format, reason, output);
                return;
            }
            String fileName = upload.getOptions().fileName();
            Caller caller = upload.getOptions().caller();
            ReadingFileParser.Options options = createOptions(reason != null);
            ReadingFileParser.Summary summary;
            try (CsvReader reader = upload.openReader(ReadingRows.REQUIRED_COLUMNS)) {
                summary = new ReadingFileParser(reader, options, context.openStagingStream(batches)).parseRows();
            }
            var delivery = new ReadingFileDelivery(
                    batches,
                    summary,
                    batch -> {
                        ReadingFileBatch.Builder complete = batch.toBuilder().setFileName(fileName);
                        if (reason != null) {
                            complete.setCorrection(createCorrection(context, batch.toByteArray(), caller, reason)
                                    .setReadingCount(batch.getReadingCount()));
                        }
                        return complete.build();
                    },
                    context.channels()::getSiteClient,
                    context.config().getCellMap(),
                    output);
            delivery.checkBatches();
            if (upload.getOptions().isDryRun()) {
                delivery.sendReport(Outcome.ACKNOWLEDGED, "The file is valid. Nothing was changed.");
                return;
            }
            // The arguments identify the request, so they omit the regions, which a move changes before a repetition.
            List<Object> arguments = new ArrayList<>(List.of(fileName, summary.countReadings()));
            if (reason != null) {
                arguments.add(reason);
            }
            arguments.add(upload.computeFileHash());
            arguments.addAll(upload.getOptions().arguments());

            var _ = audit.recordRequest(
                    caller,
                    reason == null ? "import_readings" : "correct_readings",
                    arguments,
                    summary.correctedDeviceIds(),
                    Optional::empty);
            delivery.storeBatches();
        } finally {
            filePermits.release();
        }
    }

    private ReadingFileParser.Options createOptions(boolean isCorrection) {
        DeviceDirectory directory = currentState.get().getDirectory();
        return new ReadingFileParser.Options(
                new ReadingGrid(context.config().readingIntervalS()), isCorrection, deviceId -> {
                    int index = directory.findDeviceIndex(deviceId);
                    return index == DeviceIdTable.NOT_FOUND
                            ? Optional.empty()
                            : Optional.of(directory.getOwnershipPeriods(index));
                });
    }

    /** The identifier covers the content too, because the region keeps it after a restore of the center has freed the key. */
    static CorrectionRecord.Builder createCorrection(
            NodeContext context, byte[] content, Caller caller, String reason) {
        String contentHash = Hashing.sha256()
                .newHasher()
                .putBytes(content)
                .putString(reason, UTF_8)
                .hash()
                .toString();
        return CorrectionRecord.newBuilder()
                .setRequestId(caller.requestId() + "/" + contentHash)
                .setPrincipal(caller.principal())
                .setReason(reason)
                .setTimeMillis(context.timeSource().getEpochMillis());
    }

    private static String getReason(Request request) {
        String reason = request.findQueryParameter("reason").orElse("").strip();
        if (reason.isEmpty() || reason.length() > MAX_REASON_LENGTH) {
            throw new InvalidInputException("reason must have 1 to " + MAX_REASON_LENGTH + " characters");
        }
        return reason;
    }
}
