package io.gridshed.cli.device;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;

/** {@code gridshed device import}. */
@Command(
        name = "import",
        description = "Enroll and update devices from a CSV file. A file with a defect changes nothing.",
        footer =
                "Columns: device_id, region, device_type, rated_kw; optionally home_id, substation, feeder, program, comfort_min, comfort_max, metering.")
final class ImportCommand extends UploadCommand {
    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        ImportReport report = client.sendUpload(
                createRequest("/v1/devices"),
                ImportReport.class,
                progress -> printProgress(String.format(
                        Locale.ROOT,
                        "Committed %,d of %,d devices; the regions have yet to confirm %,d batches",
                        progress.committedCount(),
                        progress.newCount() + progress.updatedCount(),
                        progress.pendingBatchCount())));
        printResult(report, out -> {
            TextTable table = TextTable.ofFields()
                    .addField("Outcome", report.outcome())
                    .addField("Detail", report.detail())
                    .addField("New devices", report.newCount())
                    .addField("Updated", report.updatedCount())
                    .addField("Unchanged", report.unchangedCount())
                    .addField("Skipped", report.skippedCount() == 0 ? null : report.skippedCount())
                    .addField("Ignored columns", report.ignoredColumns())
                    .addField("PENDING in", report.pendingRegions());
            report.rowCountByRegion().forEach((region, rowCount) -> table.addField("Rows in " + region, rowCount));
            table.printTable(out);
        });
        return ChangeCommand.getExitStatus(requireNonNull(report.outcome()));
    }
}
