package io.gridshed.cli.device;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed device import}. */
@Command(
        name = "import",
        description = "Enroll and update devices from a CSV file. A file with a defect changes nothing.")
final class ImportCommand extends OperatorCommand {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "Columns: device_id, region, device_type, rated_kw; optionally home_id, substation, feeder, program, comfort_min, comfort_max, metering.")
    private Path file = Path.of("");

    @Option(names = "--dry-run", description = "Check the file and count its changes, but change nothing.")
    private boolean isDryRun;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        printProgress("Uploading and checking " + file);
        ImportReport report = client.importDevices(
                file,
                isDryRun,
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
                    .addField("Ignored columns", report.ignoredColumns())
                    .addField("PENDING in", report.pendingRegions());
            report.rowCountByRegion().forEach((region, rowCount) -> table.addField("Rows in " + region, rowCount));
            table.printTable(out);
        });
        return ChangeCommand.getExitStatus(requireNonNull(report.outcome()));
    }

    private void printProgress(String line) {
        getErr().println(line);
        getErr().flush();
    }
}
