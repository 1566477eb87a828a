package io.gridshed.cli.readings;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that sends a readings file to the center. */
abstract class ReadingFileCommand extends UploadCommand {

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "The time zone of times without a UTC offset.")
    private @Nullable ZoneId timeZone;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv (default), or for premises meters wide, espi (Green Button XML), cmep or nem12.")
    private @Nullable String format;

    @Option(
            names = "--meter",
            paramLabel = "ID",
            description = "The premises meter of a CSV or Green Button file that names none.")
    private @Nullable String meterId;

    abstract ApiRequest createRequest();

    @Override
    protected final int runCommand(OperatorClient client) throws IOException {
        ReadingFileReport report = client.sendUpload(
                createRequest()
                        .withQuery("time_zone", timeZone)
                        .withQuery("format", format)
                        .withQuery("meter_id", meterId),
                ReadingFileReport.class,
                progress -> printProgress(describeProgress(progress)));
        printResult(report, out -> printReport(report, out));
        if (report.outcome() != Outcome.ACKNOWLEDGED) {
            return ExitStatus.PENDING;
        }
        return report.problems().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static void printReport(ReadingFileReport report, PrintWriter out) {
        ReadingFileReport.PremisesTotals premises = report.premises();
        out.printf(
                "Of %,d readings: %,d counted, %,d repeated, %,d conflicted, %,d %s.%n",
                report.readingCount(),
                report.countedCount(),
                report.repeatedCount(),
                report.conflictCount(),
                premises == null ? report.impossibleCount() : premises.rejectedCount(),
                premises == null ? "impossible" : "rejected");
        if (premises != null) {
            out.printf(
                    "The file has %,d Wh of import, %,d Wh of export and %,d Wh of net readings, and revises %,d values.%n",
                    premises.importWh(), premises.exportWh(), premises.netWh(), premises.revisedCount());
        }
        TextTable.ofFields()
                .addField("Estimates among them", report.estimatedCount() == 0 ? null : report.estimatedCount())
                .addField("Unowned rows", report.unownedCount() == 0 ? null : report.unownedCount())
                .addField("Missing in the file", report.missingCount() == 0 ? null : report.missingCount())
                .addField("Skipped rows", report.skippedCount() == 0 ? null : report.skippedCount())
                .addField("Ignored columns", report.ignoredColumns())
                .printTable(out);
        if (premises != null) {
            premises.skippedRecords().forEach(description -> out.println("Skipped: " + description));
        }
        report.problems().forEach(out::println);
        if (report.conflictCount() > 0) {
            out.println("The earlier value of a conflicting reading stays in effect; 'readings correct' replaces it."
                    + (premises == null
                            ? " Rows per channel need a direction column, and must be in one file."
                            : " So does a higher revision. An interval that is named as missing has no value."));
        }
        if (report.detail() != null) {
            out.println(report.detail());
        }
    }

    private static String describeProgress(ReadingFileReport report) {
        return "Processed %,d of %,d readings.".formatted(report.storedCount(), report.readingCount());
    }
}
