package io.gridshed.cli.results;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "view",
        description =
                "Show an event under another method, such as a market's baseline. Changes nothing. Exits 3 if a region is missing.")
final class ViewCommand extends OperatorCommand {
    @Parameters(paramLabel = "EVENT_ID")
    private String eventId = "";

    @Mixin
    private final MethodOptions methodOptions = new MethodOptions();

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory for intervals.csv and view.json.")
    private @Nullable Path outputDirectory;

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        var client = new ResultsClient(operatorClient);
        SettlementMethod method = methodOptions.resolveMethod(client, eventId);
        try (OutputDirectory output = outputDirectory == null ? null : new OutputDirectory(outputDirectory)) {
            getErr().println("Computing event " + eventId + " under " + method + "...");
            ResultResponses.View view = client.computeView(eventId, method);
            if (output != null) {
                Path directory = output.getStagingDirectory();
                Files.writeString(
                        new ExportLayout(directory).getIntervalsFile(),
                        IntervalTable.formatCsv(view.regions(), view.missingRegions()));
                Mappers.JSON
                        .writerWithDefaultPrettyPrinter()
                        .writeValue(directory.resolve("view.json").toFile(), view);
                output.commitFiles();
            }
            printResult(view, out -> printComparison(out, client.listVersions(eventId), view));
            return view.missingRegions().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.PENDING;
        }
    }

    static void printComparison(PrintWriter out, List<ResultVersion> versions, ResultResponses.View view) {
        if (!versions.isEmpty()) {
            EventManifest settlement = versions.getLast().event().manifest();
            List<RegionalManifest> regions = versions.getLast().listRegionalManifests();
            out.printf(
                    "Settlement of event %s: %s, version %d (%s)%n",
                    view.eventId(),
                    regions.getFirst().parameters().resolveSettlementMethod(),
                    settlement.version(),
                    settlement.stage());
            ShowCommand.printTotals(out, settlement.totals(), settlement.describeMissingParts(), regions);
            out.println();
        }
        out.printf(
                "View of event %s: %s. It is not stored, and no statement uses it.%n", view.eventId(), view.method());
        ShowCommand.printTotals(
                out,
                view.totals(),
                EventManifest.describeMissingParts(view.missingRegions(), view.missingCells()),
                view.regions());
        ShowCommand.printRegions(out, view.regions(), view.missingRegions());
        view.regions().stream()
                .filter(region -> region.parameters().lookBackDays() < VerificationParameters.MAX_LOOK_BACK_DAYS)
                .forEach(region -> out.printf(
                        "Retention limits the look-back in %s to %d days.%n",
                        region.formatQualifiedName(), region.parameters().lookBackDays()));
    }
}
