package io.gridshed.cli.results;

import static io.gridshed.cli.results.ResultText.formatKilowattHours;
import static io.gridshed.files.format.Checks.checkInput;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.results.Statement.SettledEvent;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "statement",
        description =
                "Total a period's shed per home, with the adjustments to earlier periods since the last statement.")
final class StatementCommand extends OperatorCommand {

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description =
                    "The start of the period: a date, or a time, local unless it has a UTC offset. An event belongs to the period in which it starts.")
    private String startText = "";

    @Option(names = "--to", required = true, paramLabel = "TIME", description = "The end of the period, exclusive.")
    private String endText = "";

    @Option(
            names = "--previous",
            paramLabel = "DIR",
            description =
                    "The statement of the preceding period. After the loss of settled rows, repeat it for the earlier ones, oldest first.")
    private List<Path> previousDirectories = new ArrayList<>();

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path outputDirectory = Path.of("");

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        Instant start = parseLimit("--from", startText);
        Instant end = parseLimit("--to", endText);
        checkInput(end.isAfter(start), "--to=" + endText + " must be after --from=" + startText);
        Statement previous = previousDirectories.isEmpty()
                ? new Statement(
                        Statement.FORMAT_VERSION, start, start, start, 0, 0, List.of(), Coverage.NONE, List.of())
                : readLastStatement();
        checkInput(
                previous.periodEnd().equals(start),
                "--from=" + startText + " must equal the end of the previous statement, "
                        + formatTime(previous.periodEnd()));
        try (OutputDirectory output = new OutputDirectory(outputDirectory)) {
            Path directory = output.getStagingDirectory();
            Statement statement;
            int homeCount;
            try (var files = new StatementFiles(directory)) {
                statement = createStatement(operatorClient, previous, end, files);
                files.writeHomes();
                homeCount = files.countHomes();
            }
            Mappers.JSON
                    .writerWithDefaultPrettyPrinter()
                    .writeValue(directory.resolve(Statement.FILE_NAME).toFile(), statement);
            output.commitFiles();
            printResult(statement, out -> printStatement(out, statement, homeCount));
            for (Statement.Omission omission : Objects.requireNonNull(statement.omissions())) {
                getErr().println("MISSING: event_id=" + omission.eventId() + ": " + omission.detail());
            }
        }
        return ExitStatus.SUCCESS;
    }

    /** A date without a time is its local midnight. */
    private Instant parseLimit(String option, String text) {
        return Objects.requireNonNull(getTimes().parseDateOrTime(option, text));
    }

    private String formatTime(Instant time) {
        return LocalTimes.formatTime(time.atZone(getTimes().getOutputZone()));
    }

    private Statement createStatement(
            OperatorClient operatorClient, Statement previous, Instant end, StatementFiles files) throws IOException {
        var client = new ResultsClient(operatorClient);
        var settler = new EventSettler(client, files, new StatementLedger(previousDirectories));
        Range<Instant> series = Range.closedOpen(previous.firstPeriodStart(), end);
        Map<String, SettledEvent> previousEvents = new TreeMap<>();
        previous.events().forEach(event -> previousEvents.put(event.eventId(), event));
        Map<String, SettledEvent> events = new TreeMap<>();
        List<ResultVersion> versions = client.listNewestVersions();
        Map<String, EventSummary> summaries = new TreeMap<>();
        operatorClient
                .listAll(ApiRequest.createRequest("GET", "/v1/events"), EventSummary.class)
                .forEach(summary -> summaries.put(summary.eventId(), summary));
        for (ResultVersion version : versions) {
            EventManifest manifest = version.event().manifest();
            SettledEvent settled = previousEvents.remove(manifest.eventId());
            EventSummary summary = summaries.get(manifest.eventId());
            Instant eventStart = summary == null ? findWindowStart(version) : summary.start();
            if (settled != null && !eventStart.isBefore(previous.periodEnd()) && settler.isLostEverywhere(settled)) {
                // A later event has taken the identifier of one that a restore lost.
                events.put(settled.eventId(), settler.keepLostEvent(settled));
                settled = null;
            }
            if (settled != null || series.contains(eventStart)) {
                getErr().println("Reading event " + manifest.eventId() + ", version " + manifest.version());
                boolean isInPeriod = settled == null && !eventStart.isBefore(previous.periodEnd());
                events.put(manifest.eventId(), settler.settleEvent(version, settled, isInPeriod));
            }
        }
        previousEvents.forEach((eventId, settled) -> events.put(eventId, settler.keepLostEvent(settled)));
        for (EventSummary event : summaries.values()) {
            if (series.contains(event.start())
                    && event.hardEnd().isAfter(event.start())
                    && !events.containsKey(event.eventId())) {
                settler.reportMissingResult(event.eventId());
            }
        }
        StatementFiles.Amounts total = files.sumAmounts();
        return new Statement(
                Statement.FORMAT_VERSION,
                previous.firstPeriodStart(),
                previous.periodEnd(),
                end,
                total.shedWh(),
                total.adjustmentWh(),
                List.copyOf(events.values()),
                sumCoverage(events.values()),
                settler.getOmissions());
    }

    /** A region that never ran the event has an empty window, at the time of its cancel or of the event's late arrival. */
    private static Instant findWindowStart(ResultVersion version) {
        return version.listRegionalManifests().stream()
                .map(RegionalManifest::parameters)
                .min(Comparator.comparing((VerificationParameters parameters) -> parameters.countWindowIntervals() == 0)
                        .thenComparing(VerificationParameters::windowStart))
                .orElseThrow()
                .windowStart();
    }

    private static @Nullable Coverage sumCoverage(Collection<SettledEvent> events) {
        Coverage sum = Coverage.NONE;
        for (SettledEvent event : Iterables.filter(events, SettledEvent::inPeriod)) {
            if (event.coverage() == null) {
                return null;
            }
            sum = sum.addCoverage(event.coverage());
        }
        return sum;
    }

    private void printStatement(PrintWriter out, Statement statement, int homeCount) {
        out.printf(
                "%s to %s: %s kWh shed%s and %s kWh of adjustments, for %d homes. Written to %s.%n",
                formatTime(statement.periodStart()),
                formatTime(statement.periodEnd()),
                formatKilowattHours(statement.shedWh()),
                ResultText.describeCoverage(statement.coverage()),
                formatKilowattHours(statement.adjustmentWh()),
                homeCount,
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

    private Statement readLastStatement() throws IOException {
        Statement last = readStatement(previousDirectories.getFirst().resolve(Statement.FILE_NAME));
        for (Path directory : previousDirectories.subList(1, previousDirectories.size())) {
            Statement next = readStatement(directory.resolve(Statement.FILE_NAME));
            checkInput(
                    next.periodStart().equals(last.periodEnd()),
                    "--previous=" + directory + " must start at the end of the statement before it, "
                            + formatTime(last.periodEnd()));
            last = next;
        }
        return last;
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
