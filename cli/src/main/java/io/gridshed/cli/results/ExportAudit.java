package io.gridshed.cli.results;

import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.EventManifest.RegionReference;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultRow;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Audits an export with nothing but the public keys and the expected newest hash. The first defect is an {@link
 * AuditFinding}, or an {@link InvalidInputException} for a file that cannot be parsed.
 */
record ExportAudit(
        ExportLayout layout, ExportScope scope, Multimap<String, PublicKey> publicKeys, PrintWriter progressOutput) {
    record NewestVersion(EventManifest manifest, MeterSource source) {}

    NewestVersion auditExport(String expectedNewestHash) throws IOException {
        List<Integer> numbers = listVersionNumbers(layout.directory());
        List<PublishedManifest<EventManifest>> versions =
                readChain(layout::getVersionDirectory, numbers.isEmpty() ? List.of(1) : numbers, EventManifest.class);
        PublishedManifest<EventManifest> newest = versions.getLast();
        if (!newest.hash().equals(expectedNewestHash)) {
            boolean isOutdated =
                    versions.stream().anyMatch(version -> version.hash().equals(expectedNewestHash));
            throw new AuditFinding(
                    layout.getVersionDirectory(newest.manifest().version() + (isOutdated ? 0 : 1)),
                    isOutdated
                            ? "the export continues after the version with the expected newest hash"
                            : "the version is missing: the export ends with version %d, whose hash %s is not the expected one"
                                    .formatted(newest.manifest().version(), newest.hash()));
        }
        Map<String, List<PublishedManifest<RegionalManifest>>> regionalChains = new HashMap<>();
        for (RegionReference region : newest.manifest().regions()) {
            regionalChains.put(
                    region.resolveCell(),
                    readChain(
                            version -> layout.getRegionalDirectory(region.resolveCell(), version),
                            Stream.concat(
                                            listVersionNumbers(layout.getRegionDirectory(region.resolveCell())).stream()
                                                    .filter(number -> number < region.version()),
                                            Stream.of(region.version()))
                                    .toList(),
                            RegionalManifest.class));
        }
        versions.forEach(version -> checkReferences(version.manifest(), regionalChains));

        checkNoOtherEntries(versions, regionalChains);

        GroupTotals totals = new GroupTotals(newest.manifest());
        List<RegionalManifest> newestRegional = new ArrayList<>();
        for (RegionReference region : newest.manifest().regions()) {
            for (var published : regionalChains.getOrDefault(region.resolveCell(), List.of())) {
                if (published.manifest().version() == region.version()) {
                    auditRows(published.manifest(), row -> totals.addRow(published.manifest(), row));
                    newestRegional.add(published.manifest());
                } else if (!scope.isNewestOnly) {
                    auditRows(published.manifest(), _ -> {});
                }
            }
        }
        checkDerivedFile(layout.getTotalsFile(), totals.formatCsv());
        if (Files.exists(layout.getIntervalsFile())
                || newestRegional.stream().anyMatch(region -> region.intervals() != null)) {
            checkDerivedFile(
                    layout.getIntervalsFile(),
                    IntervalTable.formatCsv(newestRegional, newest.manifest().missingRegions()));
        }
        // An export of 0.3.0 lacks the file, and has no region of several cells.
        if (Files.exists(layout.getSplitHomesFile())
                || (totals.hasSplitHomes() && newestRegional.stream().anyMatch(region -> region.cell() != null))) {
            checkDerivedFile(layout.getSplitHomesFile(), totals.formatSplitHomes());
        }
        return new NewestVersion(
                newest.manifest(),
                newestRegional.stream()
                        .map(regional -> regional.parameters().resolveSource())
                        .findFirst()
                        .orElse(MeterSource.DEVICES));
    }

    /** Checks that a manifest from {@code location} is signed by its own site, and parses it. */
    static <M extends Manifest> PublishedManifest<M> authenticateManifest(
            Object location, SignedManifest signed, Multimap<String, PublicKey> publicKeys, Class<M> type) {
        List<String> signers = publicKeys.entries().stream()
                .filter(entry -> signed.verifySignature(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (signers.isEmpty()) {
            throw new AuditFinding(location, "the signature is invalid: the manifest was changed, or has another key");
        }
        try {
            PublishedManifest<M> published = ResultEncoding.parseManifest(signed, type);
            String site = published.manifest() instanceof RegionalManifest regional
                    ? regional.resolveCell()
                    : ClusterConfig.CENTER;
            // All sites of an earlier release shared one key, which has no site.
            if (!signers.contains(site) && !signers.contains("")) {
                throw new AuditFinding(
                        location, "the manifest of site=" + site + " is signed by site=" + signers.getFirst());
            }
            return published;
        } catch (InvalidInputException e) {
            throw new AuditFinding(location, String.valueOf(e.getMessage()));
        }
    }

    /** Returns the versions in {@code directory}, which skip numbers after a restore. */
    private static List<Integer> listVersionNumbers(Path directory) throws IOException {
        List<Path> entries = Files.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.of();
        return entries.stream()
                .map(entry -> entry.getFileName().toString())
                .filter(name -> name.startsWith(ExportLayout.VERSION_PREFIX))
                .map(name -> Ints.tryParse(name.substring(ExportLayout.VERSION_PREFIX.length())))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    private <M extends Manifest> List<PublishedManifest<M>> readChain(
            IntFunction<Path> getDirectory, List<Integer> numbers, Class<M> type) throws IOException {
        List<PublishedManifest<M>> chain = new ArrayList<>();
        for (int version : numbers) {
            Path directory = getDirectory.apply(version);
            if (!Files.isDirectory(directory)) {
                throw new AuditFinding(directory, "the version is missing");
            }
            Path file = directory.resolve(ExportLayout.MANIFEST_FILE);
            SignedManifest signed = new SignedManifest(
                    new String(readFile(file), StandardCharsets.UTF_8),
                    HexFormat.of().formatHex(readFile(directory.resolve(ExportLayout.SIGNATURE_FILE))));
            PublishedManifest<M> published = authenticateManifest(file, signed, publicKeys, type);
            String previousHash = chain.isEmpty() ? "" : chain.getLast().hash();
            int previousNumber =
                    chain.isEmpty() ? 0 : chain.getLast().manifest().version();
            if (version > previousNumber + 1
                    && !published.manifest().previousHash().equals(previousHash)) {
                throw new AuditFinding(
                        getDirectory.apply(previousNumber + 1),
                        "the version is missing, or a later one before version " + version);
            }
            if (published.manifest().version() != version
                    || !published.manifest().previousHash().equals(previousHash)) {
                throw new AuditFinding(
                        file,
                        "the hash chain is broken: expected version=%d and previous_hash='%s', found %d and '%s'"
                                .formatted(
                                        version,
                                        previousHash,
                                        published.manifest().version(),
                                        published.manifest().previousHash()));
            }
            chain.add(published);
        }
        return chain;
    }

    private void checkReferences(
            EventManifest manifest, Map<String, List<PublishedManifest<RegionalManifest>>> regionalChains) {
        List<ResultTotals> regionalTotals = new ArrayList<>();
        for (RegionReference reference : manifest.regions()) {
            regionalTotals.add(regionalChains.getOrDefault(reference.resolveCell(), List.of()).stream()
                    .filter(regional -> regional.hash().equals(reference.hash()))
                    .findFirst()
                    .orElseThrow(() -> new AuditFinding(
                            layout.getRegionalDirectory(reference.resolveCell(), reference.version()),
                            "the manifest does not have the hash that version " + manifest.version() + " lists"))
                    .manifest()
                    .totals());
        }
        if (!ResultTotals.sumTotals(regionalTotals).equals(manifest.totals())) {
            throw new AuditFinding(
                    layout.getVersionDirectory(manifest.version()).resolve(ExportLayout.MANIFEST_FILE),
                    "totals is not the sum of the regional totals");
        }
    }

    /** Hidden files, and notes or keys beside {@code totals.csv}, cannot be mistaken for a part of a version. */
    private void checkNoOtherEntries(
            List<PublishedManifest<EventManifest>> versions,
            Map<String, List<PublishedManifest<RegionalManifest>>> regionalChains)
            throws IOException {
        Set<Path> expected = new HashSet<>();
        versions.forEach(version -> expected.addAll(ExportLayout.listManifestFiles(
                layout.getVersionDirectory(version.manifest().version()))));
        regionalChains.forEach((region, chain) -> chain.forEach(version -> expected.addAll(
                layout.listRegionalFiles(region, version.manifest().version()))));
        try (Stream<Path> entries = Files.walk(layout.directory(), FileVisitOption.FOLLOW_LINKS)) {
            Optional<Path> unexpected = entries.filter(Files::isRegularFile)
                    .filter(file -> layout.directory().relativize(file).getNameCount() > 1 && !expected.contains(file))
                    .filter(file -> Streams.stream(layout.directory().relativize(file))
                            .noneMatch(name -> name.toString().startsWith(".")))
                    .min(Comparator.naturalOrder());
            if (unexpected.isPresent()) {
                throw new AuditFinding(unexpected.get(), "the file is not part of a signed version");
            }
        }
    }

    private void auditRows(RegionalManifest manifest, Consumer<ResultRow> rowListener) throws IOException {
        var audit = new RegionalAudit(
                layout.getRegionalDirectory(manifest.resolveCell(), manifest.version()), manifest, progressOutput);
        if (scope.isWithoutReadings) {
            audit.checkRows(rowListener);
        } else {
            audit.recomputeVersion(rowListener);
        }
    }

    private static void checkDerivedFile(Path file, String expectedText) throws IOException {
        List<String> expectedLines = expectedText.lines().toList();
        List<String> lines =
                new String(readFile(file), StandardCharsets.UTF_8).lines().toList();
        for (int index = 0; index < Math.max(lines.size(), expectedLines.size()); index++) {
            String expected = index < expectedLines.size() ? expectedLines.get(index) : "";
            if (!expected.equals(index < lines.size() ? lines.get(index) : "")) {
                throw new AuditFinding(file + ", line " + (index + 1), "the rows give '" + expected + "'");
            }
        }
    }

    private static byte[] readFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new AuditFinding(file, "the file is missing");
        }
        return Files.readAllBytes(file);
    }
}
