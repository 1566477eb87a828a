package io.gridshed.cli.results;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Multimap;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.EventManifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "audit", description = "Recompute an export or a proof offline. Exits 1 and names the first defect.")
final class AuditCommand implements Callable<Integer> {
    @Parameters(paramLabel = "PATH", description = "The directory of an export, or the output of 'proof --json'.")
    private Path path = Path.of("");

    @Option(
            names = "--public-key",
            required = true,
            paramLabel = "FILE",
            description = "The cluster's results-public.pem, obtained separately from the export.")
    private Path publicKeyFile = Path.of("");

    @Option(
            names = "--newest-hash",
            required = true,
            paramLabel = "HASH",
            description = "The hash of the event's newest version, obtained separately from the export.")
    private String newestHash = "";

    @Mixin
    private ExportScope scope = new ExportScope();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        String expectedHash = newestHash.strip().toLowerCase(Locale.ROOT);
        checkInput(
                expectedHash.matches("[0-9a-f]{64}"), "--newest-hash=" + newestHash + " must be 64 hexadecimal digits");
        checkInput(Files.exists(path), path + " does not exist");
        Multimap<String, PublicKey> publicKeys = KeyFiles.readPublicKeysBySite(publicKeyFile);
        CommandLine commandLine = requireNonNull(spec).commandLine();
        PrintWriter out = commandLine.getOut();
        try {
            out.println(
                    Files.isDirectory(path)
                            ? auditExport(publicKeys, expectedHash, commandLine.getErr())
                            : auditProof(publicKeys, expectedHash));
            return ExitStatus.SUCCESS;
        } catch (AuditFinding | InvalidInputException finding) {
            out.println("FAILED: " + finding.getMessage());
            return ExitStatus.FAILURE;
        } finally {
            out.flush();
        }
    }

    private String auditExport(Multimap<String, PublicKey> publicKeys, String expectedHash, PrintWriter progressOutput)
            throws IOException {
        ExportAudit.NewestVersion audited =
                new ExportAudit(new ExportLayout(path), scope, publicKeys, progressOutput).auditExport(expectedHash);
        EventManifest newest = audited.manifest();
        return "PASSED: event %s, signed versions up to %d; the rows of %s were %s.%n%s%s"
                .formatted(
                        newest.eventId(),
                        newest.version(),
                        scope.isNewestOnly ? "the newest" : "each",
                        scope.isWithoutReadings
                                ? "authenticated, but not recomputed"
                                : "recomputed from their readings",
                        ResultText.describeTotals(newest.totals(), audited.source()),
                        newest.missingRegions().isEmpty()
                                ? ""
                                : "; missing regions: [" + newest.describeMissingParts() + "]");
    }

    private String auditProof(Multimap<String, PublicKey> publicKeys, String expectedHash) throws IOException {
        ProofDocument proof;
        ProofDocument.Outcome outcome;
        try {
            proof = RequiredFields.JSON.readValue(path.toFile(), ProofDocument.class);
            outcome = proof.auditProof(path, publicKeys, expectedHash);
        } catch (JsonProcessingException e) {
            throw new AuditFinding(path, "not the output of 'results proof --json': " + Mappers.describeError(e));
        } catch (IllegalArgumentException e) {
            throw new AuditFinding(path, "the proof is malformed: " + e.getMessage());
        }
        EventManifest manifest = outcome.manifest();
        Map<String, Long> shedWhByRegion = outcome.shedWhByRegion();
        return "PASSED: event %s, version %d: device %s shed %d Wh%s."
                .formatted(
                        manifest.eventId(),
                        manifest.version(),
                        proof.device().row().participant().deviceId(),
                        shedWhByRegion.values().stream()
                                .mapToLong(Long::longValue)
                                .sum(),
                        manifest.regions().size() == 1 ? "" : " in " + String.join(" and ", shedWhByRegion.keySet()));
    }
}
