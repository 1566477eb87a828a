package io.gridshed.cli.readings;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.readings.HomeSeries;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed readings show}. */
@Command(name = "show", description = "Print the readings of a home's premises meters.")
final class ShowReadingsCommand extends OperatorCommand {
    @Option(names = "--home", required = true, paramLabel = "ID", description = "The home.")
    private String homeId = "";

    @Option(names = "--start", paramLabel = "TIME", description = "At most 100 days before the end (default: 7 days).")
    private @Nullable String start;

    @Option(names = "--end", paramLabel = "TIME", description = "The end of the range (default: now).")
    private @Nullable String end;

    @Option(names = "--stored-in", paramLabel = "REGION", description = "Read only this region.")
    private @Nullable String region;

    @Option(names = "--readings-index", paramLabel = "N", description = "Read as of this index of the readings log.")
    private @Nullable Long readingsIndex;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        HomeSeries series = client.sendRequest(
                ApiRequest.createRequest("GET", ReadingFileReport.IMPORT_PATH)
                        .withQuery("home_id", homeId)
                        .withQuery("start", getTimes().parseTime("--start", start))
                        .withQuery("end", getTimes().parseTime("--end", end))
                        .withQuery("region", region)
                        .withQuery("readings_index", readingsIndex),
                HomeSeries.class);
        printResult(series, out -> {
            var table = new TextTable(List.of("METER", "START", "SECONDS", "IMPORT_WH", "EXPORT_WH", "QUALITY"));
            series.readings()
                    .forEach(row -> table.addRow(
                            row.meterId(),
                            row.intervalStart(),
                            row.intervalSeconds(),
                            row.importWh(),
                            row.exportWh(),
                            row.quality()));
            table.printTable(out, getTimes());
            out.printf("Total: %,d Wh imported, %,d Wh exported.%n", series.importWh(), series.exportWh());
        });
        return ExitStatus.SUCCESS;
    }
}
