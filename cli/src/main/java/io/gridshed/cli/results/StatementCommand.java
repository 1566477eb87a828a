package io.gridshed.cli.results;

import static io.gridshed.api.operator.Checks.checkInput;
import static io.gridshed.cli.results.ResultText.formatKilowattHours;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.gridshed.api.csv.CsvWriter;
import io.gridshed.api.format.InvalidInputException;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.operator.ApiRequest;
import io.gridshed.api.operator.EventSummary;
import io.gridshed.api.operator.OperatorClient;
import io.gridshed.api.results.ResultsClient;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.results.Statement.SettledEvent;
import io.gridshed.core.results.EventManifest;
import io.gridshed.core.results.ResultVersion;
import io.gridshed.core.results.RowChange;
import io.gridshed.core.verification.Participant;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "statement",
        description =
                "Total a period's shed per home, with the adjustments to earlier periods since the last statement.")
final class StatementCommand extends OperatorCommand {
    private static final List<String> HOME_COLUMNS =
            List.of("home_id", "device_id", "shed_wh", "adjustment_wh", "total_wh");
    private static final List<String> ADJUSTMENT_COLUMNS =
            List.of("event_id", "previous_version", "version", "home_id", "device_id", "difference_wh", "causes");

    /** A home, or a device that has none. */
    private record Account(String homeId, String deviceId) {}

    private record Amounts(long shedWh, long adjustmentWh) {
        Amounts addAmounts(Amounts other) {
            return new Amounts(shedWh + other.shedWh, adjustmentWh + other.adjustmentWh);
        }
    }

    @Option(
            names = "--from",
            required = true,
            paramLabel = "ISO",
            description =
                    "The start of the period, with a UTC offset. An event belongs to the period in which it starts.")
    private String startText = "";

    @Option(names = "--to", required = true, paramLabel = "ISO", description = "The end of the period, exclusive.")
    private String endText = "";

    @Option(names = "--previous", paramLabel = "DIR", description = "The statement of the preceding period.")
    private @Nullable Path previousDirectory;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path outputDirectory = Path.of("");

    private final Map<Account, Amounts> amountsByAccount =
            new TreeMap<>(Comparator.comparing(Account::homeId).thenComparing(Account::deviceId));

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        Instant start = ResultText.parseTime("--from", startText, null);
        Instant end = ResultText.parseTime("--to", endText, null);
        checkInput(end.isAfter(start), "--to=" + endText + " must be after --from=" + startText);
        Statement previous = previousDirectory == null
                ? new Statement(Statement.FORMAT_VERSION, start, start, start, 0, 0, List.of())
                : readStatement(previousDirectory.resolve(Statement.FILE_NAME));
        checkInput(
                previous.periodEnd().equals(start),
                "--from=" + startText + " must equal the end of the previous statement, " + previous.periodEnd());
        try (OutputDirectory output = new OutputDirectory(outputDirectory)) {
            Path directory = output.getStagingDirectory();
            List<SettledEvent> events;
            try (OutputStream file = Files.newOutputStream(directory.resolve("adjustments.csv"));
                    CsvWriter adjustments = new CsvWriter(file, ADJUSTMENT_COLUMNS)) {
                events = settleEvents(new ResultsClient(operatorClient), previous, end, adjustments);
            }
            Amounts total = amountsByAccount.values().stream().reduce(new Amounts(0, 0), Amounts::addAmounts);
            Statement statement = new Statement(
                    Statement.FORMAT_VERSION,
                    previous.firstPeriodStart(),
                    start,
                    end,
                    total.shedWh,
                    total.adjustmentWh,
                    events);
            warnAboutEventsWithoutResult(operatorClient, statement);
            writeHomes(directory.resolve("homes.csv"));
            Mappers.JSON
                    .writerWithDefaultPrettyPrinter()
                    .writeValue(directory.resolve(Statement.FILE_NAME).toFile(), statement);
            output.commitFiles();
            printResult(statement, out -> printStatement(out, statement));
        }
        return ExitStatus.SUCCESS;
    }

    private List<SettledEvent> settleEvents(
            ResultsClient client, Statement previous, Instant end, CsvWriter adjustments) throws IOException {
        Map<String, SettledEvent> previousEvents = new HashMap<>();
        previous.events().forEach(event -> previousEvents.put(event.eventId(), event));
        List<SettledEvent> events = new ArrayList<>();
        for (ResultVersion version : client.listNewestVersions()) {
            SettledEvent settled =
                    previousEvents.remove(version.event().manifest().eventId());
            Instant eventStart =
                    version.regions().getFirst().manifest().parameters().windowStart();
            if (settled != null || (!eventStart.isBefore(previous.firstPeriodStart()) && eventStart.isBefore(end))) {
                boolean isInPeriod = settled == null && !eventStart.isBefore(previous.periodEnd());
                events.add(settleEvent(client, version, settled, isInPeriod, adjustments));
            }
        }
        checkInput(
                previousEvents.isEmpty(),
                "The previous statement lists events that have no result in this cluster: " + previousEvents.keySet());
        return events;
    }

    private SettledEvent settleEvent(
            ResultsClient client,
            ResultVersion version,
            @Nullable SettledEvent settled,
            boolean isInPeriod,
            CsvWriter adjustments)
            throws IOException {
        EventManifest manifest = version.event().manifest();
        getErr().println("Reading event " + manifest.eventId() + ", version " + manifest.version());
        VersionHistory history = VersionHistory.fetchHistory(client, manifest.eventId());
        int previousVersion = settled == null ? 0 : settled.version();
        checkInput(
                settled == null
                        || history.getVersion(previousVersion).event().hash().equals(settled.hash()),
                "Version %d of event_id=%s does not have the hash that the previous statement lists"
                        .formatted(previousVersion, manifest.eventId()));
        long totalDifferenceWh = 0;
        Iterator<VersionHistory.RegionalChange> changes =
                history.streamChanges(previousVersion, version).iterator();
        while (changes.hasNext()) {
            RowChange change = changes.next().change();
            Participant device = change.after().participant();
            long differenceWh = change.computeShedDifferenceWh();
            if (!isInPeriod && differenceWh == 0) {
                continue;
            }
            totalDifferenceWh += differenceWh;
            amountsByAccount.merge(
                    new Account(device.homeId(), device.homeId().isEmpty() ? device.deviceId() : ""),
                    isInPeriod ? new Amounts(differenceWh, 0) : new Amounts(0, differenceWh),
                    Amounts::addAmounts);
            if (!isInPeriod) {
                adjustments
                        .addText(manifest.eventId())
                        .addNumber(previousVersion)
                        .addNumber(manifest.version())
                        .addText(device.homeId())
                        .addText(device.deviceId())
                        .addNumber(differenceWh)
                        .addText(ResultText.joinWords(change.causes()))
                        .endRow();
            }
        }
        return new SettledEvent(
                manifest.eventId(),
                isInPeriod,
                previousVersion,
                manifest.version(),
                version.event().hash(),
                manifest.stage(),
                manifest.missingRegions(),
                totalDifferenceWh,
                manifest.totals().coverage());
    }

    private void writeHomes(Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file);
                CsvWriter csv = new CsvWriter(output, HOME_COLUMNS)) {
            for (Map.Entry<Account, Amounts> entry : amountsByAccount.entrySet()) {
                Amounts amounts = entry.getValue();
                csv.addText(entry.getKey().homeId)
                        .addText(entry.getKey().deviceId)
                        .addNumber(amounts.shedWh)
                        .addNumber(amounts.adjustmentWh)
                        .addNumber(amounts.shedWh + amounts.adjustmentWh)
                        .endRow();
            }
        }
    }

    private void warnAboutEventsWithoutResult(OperatorClient client, Statement statement) {
        List<String> settledIds = Lists.transform(statement.events(), SettledEvent::eventId);
        for (EventSummary event : client.listAll(ApiRequest.createRequest("GET", "/v1/events"), EventSummary.class)) {
            if (Range.closedOpen(statement.firstPeriodStart(), statement.periodEnd())
                            .contains(event.start())
                    && event.hardEnd().isAfter(event.start())
                    && !settledIds.contains(event.eventId())) {
                getErr().println("MISSING: event_id=" + event.eventId()
                        + " has no result yet. A later statement with --previous adds it as an adjustment.");
            }
        }
    }

    private void printStatement(PrintWriter out, Statement statement) {
        out.printf(
                "%s to %s: %s kWh shed and %s kWh of adjustments, for %d homes. Written to %s.%n",
                statement.periodStart(),
                statement.periodEnd(),
                formatKilowattHours(statement.shedWh()),
                formatKilowattHours(statement.adjustmentWh()),
                amountsByAccount.size(),
                outputDirectory);
        for (SettledEvent event : statement.events()) {
            if (event.version() != event.previousVersion()) {
                out.printf(
                        "  %s, version %d (%s): %s kWh%s%s%s%n",
                        event.eventId(),
                        event.version(),
                        event.stage(),
                        formatKilowattHours(event.differenceWh()),
                        ResultText.describeCoverage(event.coverage()),
                        event.inPeriod() ? "" : " as an adjustment to version " + event.previousVersion(),
                        event.missingRegions().isEmpty() ? "" : "; MISSING REGIONS " + event.missingRegions());
            }
        }
    }

    private static Statement readStatement(Path file) throws IOException {
        checkInput(Files.isRegularFile(file), "--previous: " + file + " does not exist");
        Statement statement;
        try {
            statement = RequiredFields.JSON.readValue(file.toFile(), Statement.class);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(file + ": " + Mappers.describeError(e), e);
        }
        checkInput(
                statement.formatVersion() >= 1 && statement.formatVersion() <= Statement.FORMAT_VERSION,
                file + ": format_version=" + statement.formatVersion() + " is not supported");
        return statement;
    }
}
