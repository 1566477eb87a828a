package io.gridshed.cli.baseline;

import static io.gridshed.files.format.Checks.checkInput;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.common.FileOptions;
import io.gridshed.cli.results.ResultText;
import io.gridshed.cli.results.RowWriter;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.ReadingRows;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the cluster's verifier on a readings file. */
@Command(
        name = "compute",
        description = "Print each device's shed as CSV, and the total on standard error.",
        sortOptions = false)
final class BaselineComputeCommand implements Callable<Integer> {
    private static final List<String> OUTPUT_COLUMNS = List.of(
            "device_id",
            "shed_wh",
            "metered_wh",
            "rebound_wh",
            "gross_discharge_wh",
            "missing_interval_count",
            "method",
            "selected_days",
            "adjustment",
            "flags");

    @Option(
            names = "--readings",
            required = true,
            paramLabel = "FILE",
            description = "CSV with device_id, interval_start, interval_seconds and energy_wh.")
    private Path readingsFile = Path.of("");

    @Option(
            names = "--time-zone",
            required = true,
            paramLabel = "ZONE",
            description = "The IANA time zone that defines days, and times that have no UTC offset.")
    private ZoneId timeZone = ZoneOffset.UTC;

    @Mixin
    private FileOptions fileOptions = new FileOptions();

    @Option(names = "--method", required = true, paramLabel = "NAME", description = "${COMPLETION-CANDIDATES}.")
    private BaselineMethod method = BaselineMethod.CONTROL_GROUP;

    @Option(names = "--start", required = true, paramLabel = "ISO", description = "The start of the event.")
    private String startText = "";

    @Option(names = "--end", required = true, paramLabel = "ISO", description = "The end of the event.")
    private String endText = "";

    @Option(names = "--holidays", split = ",", paramLabel = "DATE", description = "Dates that count as weekend days.")
    private List<LocalDate> holidays = List.of();

    @Option(names = "--event-days", split = ",", paramLabel = "DATE", description = "Dates of earlier events.")
    private List<LocalDate> eventDays = List.of();

    @Option(
            names = "--control-ids",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "ID",
            description = "The devices that were not commanded. They get no output row.")
    private Set<String> controlIds = Set.of();

    @Option(
            names = "--battery-ids",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "ID",
            description =
                    "The devices that are batteries, which are compared only with each other, or metered directly.")
    private Set<String> batteryIds = Set.of();

    @Option(
            names = "--minimum-control-count",
            paramLabel = "N",
            description =
                    "Use the difference of the means, not their ratio, if the controls are fewer than N times the squared"
                            + " coefficient of variation of the profiles (default: ${DEFAULT-VALUE}, as in a cluster).")
    private int minimumControlCount = VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT;

    @Override
    public Integer call() throws IOException {
        Instant start = ResultText.parseTime("--start", startText, timeZone);
        Instant end = ResultText.parseTime("--end", endText, timeZone);
        checkInput(end.isAfter(start), "--end=" + endText + " must be after --start=" + startText);
        checkInput(
                method != BaselineMethod.CONTROL_GROUP || !controlIds.isEmpty(),
                "--method control_group needs --control-ids");
        ReadingsTable table;
        try (CsvReader reader = fileOptions.openReader(readingsFile, ReadingRows.REQUIRED_COLUMNS, timeZone)) {
            table = ReadingsTable.readRows(reader, start);
            FileOptions.describeIgnoredColumns(reader).ifPresent(System.err::println);
        }
        checkDeviceIds("--control-ids", controlIds, table);
        checkDeviceIds("--battery-ids", batteryIds, table);
        VerificationParameters parameters = createParameters(table, table.roundUpToGrid(end));
        if (!parameters.windowStart().equals(start) || !parameters.windowEnd().equals(end)) {
            System.err.printf(
                    "The window was rounded outward to whole intervals: %s to %s%n",
                    parameters.windowStart(), parameters.windowEnd());
        }

        List<Participant> participants = new ArrayList<>();
        List<DeviceReadings> readings = new ArrayList<>();
        table.devices().forEach((deviceId, builder) -> {
            boolean isBattery = batteryIds.contains(deviceId);
            readings.add(builder.buildReadings(participants.size()));
            participants.add(Participant.createUnregistered(
                    deviceId,
                    participants.size(),
                    isBattery ? Participant.BATTERY_TYPE : "",
                    isBattery ? 1 : 0,
                    !controlIds.contains(deviceId)));
        });
        InMemoryResult result = InMemoryResult.computeResult(parameters, participants, new InMemoryReadings(readings));
        printRows(result.rows(), System.out);
        System.err.println(ResultText.describeTotals(result.summary().computeTotals(), MeterSource.DEVICES));
        return ExitStatus.SUCCESS;
    }

    private void checkDeviceIds(String option, Set<String> deviceIds, ReadingsTable table) {
        deviceIds.forEach(deviceId -> checkInput(
                table.devices().containsKey(deviceId),
                option + " names '" + deviceId + "', which has no row in " + readingsFile));
    }

    private VerificationParameters createParameters(ReadingsTable table, Instant windowEnd) {
        try {
            return new VerificationParameters(
                    method,
                    table.windowStart(),
                    windowEnd,
                    table.intervalSeconds(),
                    timeZone,
                    holidays,
                    eventDays,
                    VerificationParameters.MAX_LOOK_BACK_DAYS,
                    minimumControlCount);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(String.valueOf(e.getMessage()), e);
        }
    }

    private static void printRows(List<ResultRow> rows, OutputStream output) throws IOException {
        try (RowWriter writer = new RowWriter(output, OUTPUT_COLUMNS)) {
            for (ResultRow row : rows) {
                if (row.participant().treated()) {
                    writer.writeRow(row);
                }
            }
        }
    }
}
