package io.gridshed.cli.readings;

import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.readings.ReadingFileReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code readings} command group. */
@Command(
        name = "readings",
        description = "Import, correct and show meter readings.",
        subcommands = {ReadingsCommand.Import.class, ReadingsCommand.Correct.class, ShowReadingsCommand.class})
public final class ReadingsCommand {
    private static final String COLUMNS =
            "Columns: device_id or meter_id, interval_start, interval_seconds, and energy_wh, energy_kwh or energy; optionally unit, quality, direction, multiplier.";

    @Command(
            name = "import",
            description = "Add past readings. An interval that has an actual value keeps it.",
            footer = COLUMNS)
    static final class Import extends ReadingFileCommand {
        @Override
        ApiRequest createRequest() {
            return createRequest(ReadingFileReport.IMPORT_PATH);
        }
    }

    @Command(
            name = "correct",
            description = "Replace readings. Results that used them get a new version.",
            footer = COLUMNS)
    static final class Correct extends ReadingFileCommand {
        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why the readings change.")
        private String reason = "";

        @Override
        ApiRequest createRequest() {
            return createRequest(ReadingFileReport.CORRECTION_PATH).withQuery("reason", reason);
        }
    }
}
