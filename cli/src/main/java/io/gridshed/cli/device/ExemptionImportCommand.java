package io.gridshed.cli.device;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code gridshed exemption import}. */
@Command(
        name = "import",
        description = "Load a medical list. It only adds exemptions, and a file with a defect changes nothing.",
        footer = "Columns: home_id, device_id or both; optionally reason and until.")
final class ExemptionImportCommand extends UploadCommand {
    static final String PATH = "/v1/exemption-imports";

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        ExemptionImportReport report = sendFile(client, createRequest(PATH), getErr());
        printResult(report, out -> printReport(report, out));
        return ChangeCommand.getExitStatus(requireNonNull(report.outcome()));
    }

    static ExemptionImportReport sendFile(OperatorClient client, ApiRequest request, PrintWriter err) {
        return client.sendUpload(request, ExemptionImportReport.class, progress -> {
            err.println(requireNonNullElse(
                    progress.detail(),
                    "Committed " + progress.committedCount() + " of " + progress.newCount() + " exemptions"));
            err.flush();
        });
    }

    static void printReport(ExemptionImportReport report, PrintWriter out) {
        TextTable.ofFields()
                .addField("Outcome", report.outcome())
                .addField("Detail", report.detail())
                .addField("New exemptions", report.newCount())
                .addField("Unchanged", report.unchangedCount())
                .addField("Not enrolled yet", describeLines(report.unenrolledLines()))
                .addField("SKIPPED as expired", describeLines(report.expiredLines()))
                .addField("Ignored columns", report.ignoredColumns())
                .addField("PENDING in", report.pendingRegions())
                .printTable(out);
    }

    private static @Nullable String describeLines(List<Long> lines) {
        return lines.isEmpty()
                ? null
                : "%d, on lines %s".formatted(lines.size(), Joiner.on(", ").join(lines));
    }
}
