package io.gridshed.center.readings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.requests.RequestAuditor;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.readings.ReadingFormat;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.premises.PremisesGrid;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Imports and corrects the readings of premises meters.
 *
 * @param currentState returns the state after a read barrier. Only its parts that need no lock are read.
 */
record PremisesImporter(NodeContext context, Supplier<CenterState> currentState, RequestAuditor audit) {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    /** @param reason null for an import */
    void importFile(FileUpload upload, ReadingFormat format, @Nullable String reason, OutputStream output)
            throws IOException {
        FileUpload.Options options = upload.getOptions();
        CenterState state = currentState.get();
        try (var batches = new PremisesBatches(context);
                var shortValues = new ShortValueFile(options.fileName(), context)) {
            var encoder = new PremisesFileEncoder(
                    options.fileName(),
                    PremisesGrid.createGrid(context.config().readingIntervalS()),
                    state.getMeters(),
                    new HomeRegions(
                            state.getDirectory(),
                            state.getHomeHistory(),
                            context.config().getCellNames()),
                    batches,
                    shortValues,
                    /* isCorrection= */ reason != null);
            List<String> ignoredColumns = format.readValues(
                    new ReadingFormat.Source(
                            upload.openBody(), options.fileName(), options.mapping(), options.expectedRowCount()),
                    encoder);
            encoder.finishFile();
            List<Object> arguments = List.of(
                    options.fileName(),
                    format,
                    Strings.nullToEmpty(reason),
                    upload.computeFileHash(),
                    options.arguments());
            if (!options.isDryRun()) {
                audit.recordRequest(
                        options.caller(), reason == null ? "import_readings" : "correct_readings", arguments);
            }
            var delivery = new PremisesDelivery(
                    context,
                    batches,
                    reason == null
                            ? null
                            : CenterReadings.createCorrection(
                                            context, arguments.toString().getBytes(UTF_8), options.caller(), reason)
                                    .build());
            var sinceReport = Stopwatch.createStarted();
            try {
                delivery.sendBatches(options.isDryRun(), () -> {
                    if (sinceReport.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                        encoder.createReport(null, null, delivery, ignoredColumns)
                                .writeLine(output);
                        sinceReport.reset().start();
                    }
                });
                if (!options.isDryRun()) {
                    delivery.commitImport();
                }
            } catch (StatusRuntimeException e) {
                String detail =
                        "A region did not confirm the file (%s). Each has all of it or none. Send it again; nothing counts twice."
                                .formatted(e.getStatus().getDescription());
                encoder.createReport(Outcome.UNKNOWN, detail, delivery, ignoredColumns)
                        .writeLine(output);
                return;
            }
            encoder.createReport(
                            Outcome.ACKNOWLEDGED,
                            options.isDryRun() ? "The file is valid. Nothing was changed." : null,
                            delivery,
                            ignoredColumns)
                    .writeLine(output);
        }
    }
}
