package io.gridshed.center.readings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import io.gridshed.center.service.Caller;
import io.gridshed.center.service.RequestAuditor;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingColumns;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.client.readings.ReadingsClient;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.proto.CorrectionRecord;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes for readings and meters. A file is checked whole before any of it is stored. */
public final class CenterReadings {
    private static final long MAX_FILE_BYTES = 16L << 30;
    private static final int MAX_REASON_LENGTH = 500;
    private static final int MAX_CONCURRENT_FILE_COUNT = 4;

    private final NodeContext context;
    private final Supplier<DeviceDirectory> currentDirectory;
    private final RequestAuditor audit;
    private final Semaphore filePermits = new Semaphore(MAX_CONCURRENT_FILE_COUNT);

    /** @param currentDirectory returns the directory after a read barrier */
    public CenterReadings(NodeContext context, Supplier<DeviceDirectory> currentDirectory, RequestAuditor audit) {
        this.context = context;
        this.currentDirectory = currentDirectory;
        this.audit = audit;
    }

    public List<Route> getRoutes() {
        var reports = new Route.Content(MediaTypes.JSON_LINES, ReadingFileReport.class);
        return List.of(
                defineRoute(ReadingsClient.IMPORT_PATH, "Import past readings from a CSV file")
                        .respondWith(reports, (request, output) -> acceptFile(request, null, output)),
                defineRoute(ReadingsClient.CORRECTION_PATH, "Replace readings with those of a CSV file")
                        .addQueryParameter("reason", "Why the readings change. Required.")
                        .respondWith(reports, (request, output) -> acceptFile(request, getReason(request), output)),
                new FaultyMeterRoutes(context).createRoute());
    }

    private static Route.Builder defineRoute(String path, String summary) {
        return Route.defineRoute("POST", path, Permission.WRITE_READINGS, summary)
                .acceptStream(MediaTypes.CSV, MAX_FILE_BYTES)
                .addQueryParameter("dry_run", "If true, check the file and change nothing.")
                .addQueryParameter("file_name", "The name that errors and the audit log use.")
                .addQueryParameter("time_zone", "The time zone of times without a UTC offset.")
                .addQueryParameter("date_format", "MM/DD/YYYY or DD/MM/YYYY, for dates that end with the year.");
    }

    /** @param reason null for an import */
    private void acceptFile(Request request, @Nullable String reason, OutputStream output) throws IOException {
        if (!filePermits.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException(
                    "This node is already processing " + MAX_CONCURRENT_FILE_COUNT + " readings files");
        }
        try (SeekableByteChannel batches = context.openTemporaryFile()) {
            String fileName = request.findQueryParameter("file_name").orElse("request body");
            boolean isDryRun = request.getBooleanQueryParameter("dry_run");
            Caller caller = Caller.fromRequest(request);
            ReadingFileParser.Options options = createOptions(request, reason != null);
            Map<String, Long> readingCounts;
            ReadingFileParser parser;
            var body = new HashingInputStream(Hashing.sha256(), request.openBody());
            try (CsvReader reader = CsvReader.openReader(body, fileName, ReadingColumns.NAMES)) {
                parser = new ReadingFileParser(reader, options, context.openStagingStream(batches));
                readingCounts = parser.parseRows();
            }
            var delivery = new ReadingFileDelivery(
                    batches,
                    readingCounts,
                    parser.getUnownedCount(),
                    parser.listUnownedProblems(),
                    batch -> {
                        ReadingFileBatch.Builder complete = batch.toBuilder().setFileName(fileName);
                        if (reason != null) {
                            complete.setCorrection(createCorrection(batch, caller, reason));
                        }
                        return complete.build();
                    },
                    context.channels()::getSiteClient,
                    output);
            delivery.checkBatches();
            if (isDryRun) {
                delivery.sendReport(Outcome.ACKNOWLEDGED, "The file is valid. Nothing was changed.");
                return;
            }
            // The arguments identify the request, so they omit the regions, which a move changes before a repetition.
            List<Object> arguments = new ArrayList<>(List.of(
                    fileName,
                    readingCounts.values().stream().mapToLong(Long::longValue).sum() + parser.getUnownedCount()));
            if (reason != null) {
                arguments.add(reason);
            }
            arguments.add(body.hash().toString());
            for (String name : List.of("time_zone", "date_format")) {
                request.findQueryParameter(name).ifPresent(value -> arguments.add(name + "=" + value));
            }
            audit.recordRequest(caller, reason == null ? "import_readings" : "correct_readings", arguments);
            delivery.storeBatches();
        } finally {
            filePermits.release();
        }
    }

    private ReadingFileParser.Options createOptions(Request request, boolean isCorrection) {

        DeviceDirectory directory = currentDirectory.get();
        return new ReadingFileParser.Options(
                new ReadingGrid(context.config().readingIntervalS()),
                request.findQueryParameter("time_zone")
                        .map(CenterReadings::parseTimeZone)
                        .orElse(null),
                request.findQueryParameter("date_format")
                        .map(DateFormat::parseFormat)
                        .orElse(null),
                isCorrection,
                deviceId -> {
                    int index = directory.findDeviceIndex(deviceId);
                    return index == DeviceIdTable.NOT_FOUND
                            ? Optional.empty()
                            : Optional.of(directory.getOwnershipPeriods(index));
                });
    }

    /** The identifier covers the content too, because the region keeps it after a restore of the center has freed the key. */
    private CorrectionRecord createCorrection(ReadingFileBatch batch, Caller caller, String reason) {
        String contentHash = Hashing.sha256()
                .newHasher()
                .putBytes(batch.toByteArray())
                .putString(reason, UTF_8)
                .hash()
                .toString();
        return CorrectionRecord.newBuilder()
                .setRequestId(caller.requestId() + "/" + contentHash)
                .setPrincipal(caller.principal())
                .setReason(reason)
                .setTimeMillis(context.timeSource().getEpochMillis())
                .setReadingCount(batch.getReadingCount())
                .build();
    }

    private static String getReason(Request request) {
        String reason = request.findQueryParameter("reason").orElse("").strip();
        if (reason.isEmpty() || reason.length() > MAX_REASON_LENGTH) {
            throw new InvalidInputException("reason must have 1 to " + MAX_REASON_LENGTH + " characters");
        }
        return reason;
    }

    private static ZoneId parseTimeZone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException e) {
            throw new InvalidInputException("time_zone='" + name + "' is not a zone such as America/Chicago");
        }
    }
}
