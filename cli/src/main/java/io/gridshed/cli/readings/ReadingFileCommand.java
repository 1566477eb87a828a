package io.gridshed.cli.readings;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.common.DateFormatOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.client.readings.ReadingsClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that sends a readings file to the center. */
abstract class ReadingFileCommand extends OperatorCommand {
    @Parameters(
            paramLabel = "FILE",
            description = "CSV with device_id, interval_start, interval_seconds, and energy_wh or energy_kwh.")
    private @Nullable Path file;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "The time zone of times without a UTC offset.")
    private @Nullable ZoneId timeZone;

    @Mixin
    private DateFormatOption dateFormat = new DateFormatOption();

    @Option(names = "--dry-run", description = "Check the file and change nothing.")
    private boolean isDryRun;

    abstract ReadingFileReport sendFile(ReadingsClient client, ReadingsClient.Upload upload);

    @Override
    protected final int runCommand(OperatorClient client) throws IOException {
        Path path = requireNonNull(file);
        if (!Files.isRegularFile(path)) {
            throw new InvalidInputException(path + " is not a file");
        }
        getErr().println("Checking " + path);
        var readingsClient = new ReadingsClient(client, progress -> getErr().println(describeProgress(progress)));
        ReadingFileReport report = sendFile(
                readingsClient, new ReadingsClient.Upload(path, timeZone, dateFormat.getDateFormat(), isDryRun));
        printResult(report, out -> printReport(report, out));
        if (report.outcome() != Outcome.ACKNOWLEDGED) {
            return ExitStatus.PENDING;
        }
        return report.problems().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static void printReport(ReadingFileReport report, PrintWriter out) {
        out.printf(
                "Of %,d readings: %,d counted, %,d repeated, %,d conflicted, %,d impossible.%n",
                report.readingCount(),
                report.countedCount(),
                report.repeatedCount(),
                report.conflictCount(),
                report.impossibleCount());
        report.problems().forEach(out::println);
        if (report.conflictCount() > 0) {
            out.println("The earlier value of a conflicting reading stays in effect; 'readings correct' replaces it."
                    + " An interval needs one row with its net energy, not one row per channel.");
        }
        if (report.detail() != null) {
            out.println(report.detail());
        }
    }

    private static String describeProgress(ReadingFileReport report) {
        return "Processed %,d of %,d readings.".formatted(report.storedCount(), report.readingCount());
    }
}
