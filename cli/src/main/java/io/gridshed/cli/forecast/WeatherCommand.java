package io.gridshed.cli.forecast;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.WeatherImportReport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed weather}. */
@Command(
        name = "weather",
        description = "Import the temperatures that forecasts use.",
        subcommands = WeatherCommand.Import.class)
public final class WeatherCommand {
    @Command(
            name = "import",
            description =
                    "Load observed and forecast temperatures. They replace the stored ones of the same times, and a file with a defect changes nothing.",
            footer = "Columns: region, time, and temperature_c or temperature_f.")
    static final class Import extends UploadCommand {
        @Option(names = "--time-zone", paramLabel = "ZONE", description = "The zone of times without a UTC offset.")
        private @Nullable String timeZone;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            WeatherImportReport report = client.sendUpload(
                    createRequest(WeatherImportReport.PATH).withQuery("time_zone", timeZone),
                    WeatherImportReport.class,
                    _ -> {});
            printResult(
                    report,
                    out -> TextTable.ofFields()
                            .addField("Outcome", report.outcome())
                            .addField("Detail", report.detail())
                            .addField("Temperatures", report.rowCount())
                            .addField("SKIPPED as too old", report.expiredCount() == 0 ? null : report.expiredCount())
                            .addField("SKIPPED as empty", report.emptyCount() == 0 ? null : report.emptyCount())
                            .addField("First empty lines", report.emptyLines())
                            .addField("Ignored columns", report.ignoredColumns())
                            .addField("PENDING in", report.pendingRegions())
                            .printTable(out));
            return ChangeCommand.getExitStatus(report.outcome());
        }
    }
}
