package io.gridshed.cli.readings;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterImportReport;
import io.gridshed.files.readings.MeterDetails;
import java.io.IOException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed meter}. */
@Command(
        name = "meter",
        description = "Register premises meters, with their homes and accounts.",
        subcommands = {MeterCommand.ImportMeters.class, MeterCommand.ListMeters.class})
public final class MeterCommand {
    @Command(
            name = "import",
            description = "Add or replace periods of meters. A file with a defect changes nothing.",
            footer = "Columns: meter_id, home_id and account_id; optionally start and end.")
    static final class ImportMeters extends UploadCommand {
        @Option(
                names = "--time-zone",
                paramLabel = "ZONE",
                description = "The time zone of dates (default: that of the regions, if they share one).")
        private @Nullable ZoneId timeZone;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            MeterImportReport report = client.sendUpload(
                    createRequest(MeterDetails.PATH).withQuery("time_zone", timeZone),
                    MeterImportReport.class,
                    progress -> printProgress("Committed %,d of %,d rows."
                            .formatted(progress.committedCount(), progress.newCount() + progress.updatedCount())));
            printResult(report, out -> {
                out.printf(
                        "Of %,d rows: %,d new, %,d updated, %,d unchanged.%n",
                        report.rowCount(), report.newCount(), report.updatedCount(), report.unchangedCount());
                TextTable.ofFields()
                        .addField("Ignored columns", report.ignoredColumns())
                        .addField("Detail", report.detail())
                        .printTable(out);
                report.problems().forEach(out::println);
            });
            if (report.outcome() != Outcome.ACKNOWLEDGED) {
                return ExitStatus.PENDING;
            }
            return report.problems().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }
    }

    @Command(name = "list", description = "List the periods of meters.")
    static final class ListMeters extends ListCommand<MeterDetails> {
        @Option(names = "--meter", paramLabel = "ID", description = "Only this meter.")
        private @Nullable String meterId;

        @Option(names = "--home", paramLabel = "ID", description = "Only this home.")
        private @Nullable String homeId;

        @Option(names = "--account", paramLabel = "ID", description = "Only this account.")
        private @Nullable String accountId;

        ListMeters() {
            super(MeterDetails.PATH, MeterDetails.class, "METER", "HOME", "ACCOUNT", "START", "END");
        }

        @Override
        protected ApiRequest addFilters(ApiRequest request) {
            return request.withQuery("meter_id", meterId)
                    .withQuery("home_id", homeId)
                    .withQuery("account_id", accountId);
        }

        @Override
        protected void addRow(TextTable table, MeterDetails period) {
            table.addRow(period.meterId(), period.homeId(), period.accountId(), period.start(), period.end());
        }
    }
}
