package io.gridshed.cli.results;

import static io.gridshed.cli.results.ResultText.formatKilowattHours;
import static io.gridshed.files.format.Checks.checkInput;

import com.google.common.collect.Lists;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalFigures;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show an event's result versions, or the newest version of every event.")
final class ShowCommand extends OperatorCommand {
    private static final List<String> VERSION_COLUMNS =
            List.of("EVENT", "VERSION", "STAGE", "PUBLISHED", "SHED_KWH", "HASH", "REASON");
    private static final List<String> FIGURE_COLUMNS = List.of(
            "REGION", "VERSION", "METHOD", "TREATED", "CONTROLS", "SHED_KWH", "95%_MARGIN", "REBOUND_KWH", "WINDOW");

    @Parameters(paramLabel = "EVENT_ID", arity = "0..1")
    private @Nullable String eventId;

    @Option(names = "--result-version", paramLabel = "N", description = "The version to detail (default: the newest).")
    private @Nullable Integer versionNumber;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "List this region's own versions. With --site, this works while the region is cut off.")
    private @Nullable String region;

    @Option(
            names = "--cell",
            paramLabel = "CELL",
            description = "With --region, if that has several cells: the one whose versions to list.")
    private @Nullable String cell;

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        ResultsClient client = new ResultsClient(operatorClient);
        checkInput(
                eventId != null || (region == null && versionNumber == null),
                "--region and --result-version need an EVENT_ID");
        checkInput(region == null || versionNumber == null, "--region cannot be combined with --result-version");
        checkInput(cell == null || region != null, "--cell needs --region");
        if (eventId == null) {
            List<ResultVersion> versions = client.listNewestVersions();
            printResult(new ResultResponses.Versions(versions), out -> printEventVersions(out, versions));
        } else if (region != null) {
            List<PublishedManifest<RegionalManifest>> versions = client.listRegionalVersions(eventId, region, cell);
            printResult(new ResultResponses.RegionalVersions(versions), out -> {
                TextTable table = new TextTable(VERSION_COLUMNS);
                versions.forEach(version -> addVersion(table, version, List.of(version.manifest())));
                table.printTable(out);
            });
        } else {
            VersionHistory history = VersionHistory.fetchHistory(client, eventId);
            ResultVersion version = history.getVersion(versionNumber);
            printResult(versionNumber == null ? new ResultResponses.Versions(history.versions()) : version, out -> {
                printEventVersions(out, history.versions());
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
        printTotals(out, manifest.totals(), manifest.describeMissingParts(), version.listRegionalManifests());
        printRegions(out, version.listRegionalManifests(), manifest.missingRegions());
    }

    /** Prints a total with everything that it lacks. */
    static void printTotals(
            PrintWriter out, ResultTotals totals, String missingParts, List<? extends RegionalFigures> regions) {
        out.println(ResultText.describeTotals(
                totals, regions.getFirst().parameters().resolveSource()));
        if (!missingParts.isEmpty()) {
            out.println("MISSING REGIONS, not in the total: " + missingParts);
        }
        Long splitRowCount = totals.flagCounts().get(ResultFlag.SEVERAL_REGIONS.toString());
        if (splitRowCount != null) {
            out.printf(
                    "SPLIT HOMES, not in the total: %d rows are of homes with devices in several cells. They are paid from their device meters, and an export lists them in split-homes.csv.%n",
                    splitRowCount);
        }
        ResultText.describeLostPeriods(regions).forEach(sentence -> out.println("INCOMPLETE: " + sentence));
    }

    /** Prints a row for each region, and one for each cell of a region that has several. */
    static void printRegions(PrintWriter out, List<? extends RegionalFigures> parts, List<String> incompleteRegions) {
        TextTable table = new TextTable(FIGURE_COLUMNS);
        RegionalFigures.groupByRegion(parts, incompleteRegions).forEach((name, cells) -> {
            if (!name.equals(cells.getFirst().formatQualifiedName()) || cells.size() > 1) {
                addFigures(table, name, /* version= */ null, cells);
            }

            cells.forEach(part -> addFigures(
                    table,
                    part.formatQualifiedName(),
                    part instanceof RegionalManifest manifest ? manifest.version() : null,
                    List.of(part)));
        });
        out.println();
        table.printTable(out);
        out.println();
        out.println(ResultText.PRECISION_NOTE);
    }

    private static void addFigures(
            TextTable table, String name, @Nullable Integer version, List<RegionalFigures> parts) {
        ResultTotals totals = RegionalFigures.sumTotals(parts);
        List<VerificationParameters> parameters = Lists.transform(parts, RegionalFigures::parameters);
        table.addRow(
                name,
                version,
                ResultText.joinWords(parameters.stream()
                        .map(VerificationParameters::resolveSettlementMethod)
                        .distinct()
                        .toList()),
                totals.treatedCount(),
                totals.controlCount(),
                formatKilowattHours(totals.shedWh()),
                totals.hasConfidenceInterval() ? formatKilowattHours(totals.computeMarginWh()) : null,
                formatKilowattHours(totals.reboundWh()),
                ResultText.formatLocalTime(
                                Collections.min(Lists.transform(parameters, VerificationParameters::windowStart)),
                                parts.getFirst())
                        + " to "
                        + ResultText.formatLocalTime(
                                Collections.max(Lists.transform(parameters, VerificationParameters::windowEnd)),
                                parts.getFirst())
                        + ResultText.describeCoverage(totals.coverage()));
    }

    private static void printEventVersions(PrintWriter out, List<ResultVersion> versions) {
        TextTable table = new TextTable(VERSION_COLUMNS);
        versions.forEach(version -> addVersion(table, version.event(), version.listRegionalManifests()));
        table.printTable(out);
    }

    /** The time is in the zone of the first of {@code regions}. */
    private static void addVersion(TextTable table, PublishedManifest<?> published, List<RegionalManifest> regions) {
        Manifest manifest = published.manifest();
        List<String> missingRegions = manifest instanceof EventManifest event ? event.missingRegions() : List.of();
        List<String> incompleteRegions = regions.stream()
                .filter(regional -> regional.lostPeriod() != null)
                .map(RegionalManifest::formatQualifiedName)
                .toList();
        table.addRow(
                manifest.eventId(),
                manifest.version(),
                manifest.stage(),
                ResultText.formatLocalTime(manifest.publishedAt(), regions.getFirst()),
                formatKilowattHours(manifest.totals().shedWh()),
                published.hash().substring(0, 12),
                manifest.reason()
                        + describeRegions("missing", missingRegions)
                        + describeRegions("commands lost", incompleteRegions)
                        + ResultText.describeCoverage(manifest.totals().coverage()));
    }

    private static String describeRegions(String label, List<String> regions) {
        return regions.isEmpty() ? "" : " [" + label + ": " + String.join(", ", regions) + "]";
    }
}
