package io.gridshed.cli.results;

import com.google.common.hash.HashCode;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultResponses.Evidence;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write an event's manifests, rows, readings and totals to a directory.")
final class ExportCommand extends OperatorCommand {
    /** A page as lines of the files of rows and of readings. */
    private record FormattedPage(
            List<ResultRow> rows, HashCode root, ByteArrayOutputStream rowLines, ByteArrayOutputStream readingLines) {}

    private record Summary(String directory, int newestVersion, String newestHash) {}

    @Parameters(paramLabel = "EVENT_ID")
    private String eventId = "";

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path outputDirectory = Path.of("");

    @Mixin
    private ExportScope scope = new ExportScope();

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        ResultsClient client = new ResultsClient(operatorClient);
        VersionHistory history = VersionHistory.fetchHistory(client, eventId);
        List<ResultVersion> versions = history.versions();
        PublishedManifest<EventManifest> newest = versions.getLast().event();
        List<RegionalManifest> regions = versions.getLast().listRegionalManifests();
        List<List<PublishedManifest<RegionalManifest>>> chains = versions.getLast().regions().stream()
                .map(history::fetchRegionalChain)
                .toList();
        try (OutputDirectory output = new OutputDirectory(outputDirectory)) {
            ExportLayout layout = new ExportLayout(output.getStagingDirectory());
            for (ResultVersion version : versions) {
                writeManifest(
                        layout.getVersionDirectory(version.event().manifest().version()),
                        version.event().signed());
            }
            GroupTotals totals = new GroupTotals(newest.manifest());
            for (List<PublishedManifest<RegionalManifest>> chain : chains) {
                exportRegion(client, layout, chain, totals);
            }
            if (regions.stream().anyMatch(region -> region.intervals() != null)) {
                Files.writeString(
                        layout.getIntervalsFile(),
                        IntervalTable.formatCsv(regions, newest.manifest().missingRegions()));
            }
            if (totals.hasSplitHomes()) {
                Files.writeString(layout.getSplitHomesFile(), totals.formatSplitHomes());
            }
            Files.writeString(layout.getTotalsFile(), totals.formatCsv());
            output.commitFiles();
        }
        regions.stream()
                .filter(region -> region.intervals() == null)
                .forEach(region -> getErr().printf(
                                "region=%s has a result of method version 1, without sums per interval. 'gridshed results request %s' restates it.%n",
                                region.region(), eventId));
        Summary summary =
                new Summary(outputDirectory.toString(), newest.manifest().version(), newest.hash());
        printResult(summary, out -> {
            ShowCommand.printTotals(
                    out, newest.manifest().totals(), newest.manifest().describeMissingParts(), regions);
            out.printf(
                    "Exported %d versions to %s.%nNewest hash, to give to an auditor separately: %s%n",
                    versions.size(), summary.directory, summary.newestHash);
        });
        return ExitStatus.SUCCESS;
    }

    private void exportRegion(
            ResultsClient client,
            ExportLayout layout,
            List<PublishedManifest<RegionalManifest>> chain,
            GroupTotals totals)
            throws IOException {
        for (PublishedManifest<RegionalManifest> published : chain) {
            RegionalManifest manifest = published.manifest();
            Path directory = layout.getRegionalDirectory(manifest.resolveCell(), manifest.version());
            writeManifest(directory, published.signed());
            if (manifest.version() == chain.getLast().manifest().version()) {
                writePages(client, manifest, directory, row -> totals.addRow(manifest, row));
            } else if (!scope.isNewestOnly) {
                writePages(client, manifest, directory, _ -> {});
            }
        }
    }

    private void writePages(
            ResultsClient client, RegionalManifest manifest, Path directory, Consumer<ResultRow> rowListener)
            throws IOException {
        PageProgress progress = new PageProgress(getErr(), "Exporting", manifest);
        try (OutputStream pagesOutput = Files.newOutputStream(directory.resolve(ExportLayout.PAGES_FILE));
                OutputStream rowsOutput = Files.newOutputStream(directory.resolve(ExportLayout.ROWS_FILE));
                OutputStream readingsOutput = scope.isWithoutReadings
                        ? OutputStream.nullOutputStream()
                        : Files.newOutputStream(directory.resolve(ExportLayout.READINGS_FILE));
                CsvWriter pages = new CsvWriter(pagesOutput, ExportLayout.PAGE_COLUMNS);
                Stream<Evidence> evidence = scope.isWithoutReadings
                        ? client.streamRows(manifest, false).map(page -> new Evidence(page, List.of()))
                        : client.streamEvidence(manifest)) {
            List<String> rowColumns = ExportLayout.listRowColumns(manifest);
            new CsvWriter(rowsOutput, rowColumns).close();
            new CsvWriter(readingsOutput, ExportLayout.READING_COLUMNS).close();
            Iterator<FormattedPage> iterator = PageStreams.mapInOrder(
                            evidence, page -> formatPage(page, rowColumns, manifest.parameters()))
                    .iterator();
            for (int pageIndex = 0; iterator.hasNext(); pageIndex++) {
                FormattedPage page = iterator.next();
                page.rowLines.writeTo(rowsOutput);
                page.readingLines.writeTo(readingsOutput);
                page.rows.forEach(rowListener);
                pages.addNumber(pageIndex).addText(page.root.toString()).endRow();
                progress.finishPage();
            }
        }
    }

    private static FormattedPage formatPage(Evidence page, List<String> rowColumns, VerificationParameters parameters) {
        var rowLines = new ByteArrayOutputStream();
        var readingLines = new ByteArrayOutputStream();
        List<HashCode> leaves = new ArrayList<>();
        try (var rows = new RowWriter(new CsvWriter(rowLines), rowColumns);
                var readings = new CsvWriter(readingLines)) {
            for (ResultRow row : page.rows()) {
                leaves.add(rows.writeRow(row));
            }
            writeReadings(readings, page, parameters);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new FormattedPage(page.rows(), MerkleTree.computeRoot(leaves), rowLines, readingLines);
    }

    private static void writeReadings(CsvWriter csv, Evidence page, VerificationParameters parameters)
            throws IOException {
        Map<Integer, String> intervalStarts = new HashMap<>();
        Map<Integer, String> flagTexts = new HashMap<>();
        for (int rowIndex = 0; rowIndex < page.readings().size(); rowIndex++) {
            DeviceReadings readings = page.readings().get(rowIndex);
            for (int index = 0; index < readings.intervalOffsets().length; index++) {
                csv.addText(page.rows().get(rowIndex).participant().deviceId())
                        .addText(intervalStarts.computeIfAbsent(
                                readings.intervalOffsets()[index],
                                offset ->
                                        parameters.computeIntervalStart(offset).toString()))
                        .addNumber((long) parameters.intervalSeconds()
                                * ReadingFlags.getIntervalCount(readings.flags()[index]))
                        .addNumber(readings.energyWh()[index])
                        .addText(flagTexts.computeIfAbsent(readings.flags()[index], ResultText::formatReadingFlags))
                        .endRow();
            }
        }
    }

    private static void writeManifest(Path directory, SignedManifest manifest) throws IOException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve(ExportLayout.MANIFEST_FILE), manifest.document());
        Files.write(
                directory.resolve(ExportLayout.SIGNATURE_FILE), HexFormat.of().parseHex(manifest.signature()));
    }
}
