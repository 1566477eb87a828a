package io.gridshed.cli.results;

import static io.gridshed.api.operator.Checks.checkInput;
import static io.gridshed.cli.results.ResultText.formatKilowattHours;

import io.gridshed.api.operator.OperatorClient;
import io.gridshed.api.results.ResultResponses;
import io.gridshed.api.results.ResultsClient;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.core.results.EventManifest;
import io.gridshed.core.results.Manifest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show an event's result versions, or the newest version of every event.")
final class ShowCommand extends OperatorCommand {
    @Parameters(paramLabel = "EVENT_ID", arity = "0..1")
    private @Nullable String eventId;

    @Option(names = "--result-version", paramLabel = "N", description = "The version to detail (default: the newest).")
    private @Nullable Integer versionNumber;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "List this region's own versions. With --site, this works while the region is cut off.")
    private @Nullable String region;

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        ResultsClient client = new ResultsClient(operatorClient);
        checkInput(
                eventId != null || (region == null && versionNumber == null),
                "--region and --result-version need an EVENT_ID");
        checkInput(region == null || versionNumber == null, "--region cannot be combined with --result-version");
        if (eventId == null) {
            List<ResultVersion> versions = client.listNewestVersions();
            printResult(
                    new ResultResponses.Versions(versions),
                    out -> printTable(out, versions.stream().map(ResultVersion::event)));
        } else if (region != null) {
            List<PublishedManifest<RegionalManifest>> versions = client.listRegionalVersions(eventId, region);
            printResult(new ResultResponses.RegionalVersions(versions), out -> printTable(out, versions.stream()));
        } else {
            VersionHistory history = VersionHistory.fetchHistory(client, eventId);
            ResultVersion version = history.getVersion(versionNumber);
            printResult(versionNumber == null ? new ResultResponses.Versions(history.versions()) : version, out -> {
                printTable(out, history.versions().stream().map(ResultVersion::event));
                out.println();
                printVersion(out, version);
            });
        }
        return ExitStatus.SUCCESS;
    }

    static void printVersion(PrintWriter out, ResultVersion version) {
        EventManifest manifest = version.event().manifest();
        out.printf("Event %s, version %d (%s)%n", manifest.eventId(), manifest.version(), manifest.stage());
        out.println("Hash " + version.event().hash());
        out.println(ResultText.describeTotals(manifest.totals()));
        if (!manifest.missingRegions().isEmpty()) {
            out.println("MISSING REGIONS, not in the total: " + String.join(", ", manifest.missingRegions()));
        }
        String format = "%-12s %7s  %-15s %9s %9s %14s %12s %14s  %s%n";
        out.println();
        out.printf(
                format,
                "REGION",
                "VERSION",
                "METHOD",
                "TREATED",
                "CONTROLS",
                "SHED_KWH",
                "95%_MARGIN",
                "REBOUND_KWH",
                "WINDOW");
        for (PublishedManifest<RegionalManifest> published : version.regions()) {
            RegionalManifest regional = published.manifest();
            out.printf(
                    format,
                    regional.region(),
                    regional.version(),
                    regional.parameters().method(),
                    regional.totals().treatedCount(),
                    regional.totals().controlCount(),
                    formatKilowattHours(regional.totals().shedWh()),
                    regional.totals().hasConfidenceInterval()
                            ? formatKilowattHours(regional.totals().computeMarginWh())
                            : "-",
                    formatKilowattHours(regional.totals().reboundWh()),
                    regional.parameters().windowStart() + " to "
                            + regional.parameters().windowEnd()
                            + ResultText.describeCoverage(regional.totals().coverage()));
        }
        out.println();
        out.println(ResultText.PRECISION_NOTE);
    }

    private static void printTable(PrintWriter out, Stream<? extends PublishedManifest<?>> versions) {
        String format = "%-16s %7s  %-11s  %-20s %14s  %-12s  %s%n";
        out.printf(format, "EVENT", "VERSION", "STAGE", "PUBLISHED", "SHED_KWH", "HASH", "REASON");
        versions.forEach(published -> {
            Manifest manifest = published.manifest();
            String missingRegions = manifest instanceof EventManifest event
                            && !event.missingRegions().isEmpty()
                    ? " [missing: " + String.join(", ", event.missingRegions()) + "]"
                    : "";
            out.printf(
                    format,
                    manifest.eventId(),
                    manifest.version(),
                    manifest.stage(),
                    manifest.publishedAt().truncatedTo(ChronoUnit.SECONDS),
                    formatKilowattHours(manifest.totals().shedWh()),
                    published.hash().substring(0, 12),
                    manifest.reason()
                            + missingRegions
                            + ResultText.describeCoverage(manifest.totals().coverage()));
        });
    }
}
