package io.gridshed.cli.results;

import com.google.common.collect.Lists;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "proof",
        description =
                "Show one device's rows with their commands, readings, baseline and Merkle path, and recompute them.  Exits 3 if a region does not answer.")
final class ProofCommand extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "EVENT_ID")
    private String eventId = "";

    @Parameters(index = "1", paramLabel = "DEVICE_ID")
    private String deviceId = "";

    @Option(names = "--result-version", paramLabel = "N", description = "The version (default: the newest).")
    private @Nullable Integer versionNumber;

    private record RegionalProof(RegionalManifest manifest, DeviceProof proof) {}

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        ResultsClient client = new ResultsClient(operatorClient);
        VersionHistory history = VersionHistory.fetchHistory(client, eventId);
        ResultVersion version = history.getVersion(versionNumber);
        Map<String, ProblemException> failuresByRegion = new TreeMap<>();
        List<RegionalProof> proofs = findProofs(history, version, failuresByRegion);
        printResult(
                ProofDocument.createDocument(version.event().signed(), Lists.transform(proofs, RegionalProof::proof)),
                out -> {
                    out.printf(
                            "Event %s, version %d, hash %s%n",
                            eventId,
                            version.event().manifest().version(),
                            version.event().hash());
                    if (proofs.size() > 1) {
                        out.printf(
                                "The device has a row in each of %d regions, and shed %d Wh in total.%n",
                                proofs.size(),
                                proofs.stream()
                                        .mapToLong(
                                                regional -> regional.proof.row().shedWh())
                                        .sum());
                    }
                    proofs.forEach(regional -> printProof(out, regional.manifest, regional.proof));
                    out.println(ResultText.PRECISION_NOTE);
                });
        failuresByRegion.forEach((site, failure) -> getErr().println(
                        "INCOMPLETE: " + site + " may have another row of the device: " + failure.getMessage()));
        Optional<String> defect = proofs.stream()
                .flatMap(regional -> regional.proof.findDefect(regional.manifest).stream())
                .findFirst();
        getErr().println(defect.map(text -> "FAILED: " + text)
                .orElse("The row was recomputed from these readings, and its Merkle path leads to the manifest."));
        return defect.isPresent()
                ? ExitStatus.FAILURE
                : failuresByRegion.isEmpty() ? ExitStatus.SUCCESS : ExitStatus.PENDING;
    }

    /** Asks every region, since a device that moved during the event can have a row in each. Treated rows come first. */
    private List<RegionalProof> findProofs(
            VersionHistory history, ResultVersion version, Map<String, ProblemException> failuresByRegion) {
        List<RegionalProof> proofs = new ArrayList<>();
        for (PublishedManifest<RegionalManifest> regional : version.regions()) {
            try {
                findProof(history, regional).ifPresent(proofs::add);
            } catch (ProblemException e) {
                failuresByRegion.put(regional.manifest().describeSite(), e);
            }
        }
        if (proofs.isEmpty()) {
            List<String> missingRegions = version.event().manifest().missingRegions();
            throw failuresByRegion.values().stream()
                    .findFirst()
                    .orElseGet(() -> ProblemType.NOT_FOUND.createException(
                            "device_id=%s has no row in version %d of event_id=%s%s"
                                    .formatted(
                                            deviceId,
                                            version.event().manifest().version(),
                                            eventId,
                                            missingRegions.isEmpty()
                                                    ? ""
                                                    : ", which lacks the regions " + missingRegions)));
        }
        proofs.sort(Comparator.comparing(
                regional -> !regional.proof.row().participant().treated()));
        return proofs;
    }

    private Optional<RegionalProof> findProof(VersionHistory history, PublishedManifest<RegionalManifest> regional) {
        try {
            return Optional.of(
                    new RegionalProof(regional.manifest(), history.client().readProof(regional.manifest(), deviceId)));
        } catch (ProblemException e) {
            if (e.getProblem().status() != ProblemType.NOT_FOUND.getStatusCode()) {
                throw e;
            }
            // Lost rows have status 404 too, and must not be reported as a device without a row.
            history.fetchRegionalChain(regional);
            return Optional.empty();
        }
    }

    private static void printProof(PrintWriter out, RegionalManifest manifest, DeviceProof proof) {
        VerificationParameters parameters = manifest.parameters();
        out.printf(
                "Region %s, version %d, rows_root %s%n%n",
                manifest.formatQualifiedName(), manifest.version(), manifest.rowsRoot());
        if (parameters.resolveSource() == MeterSource.PREMISES) {
            out.printf(
                    "This row is that of the revenue meter of home %s. All its devices share it.%n%n",
                    proof.row().participant().homeId());
        }
        List<String> fields = RowCodec.formatFields(proof.row());
        for (int index = 0; index < fields.size(); index++) {
            out.printf("%-24s%s%n", RowCodec.COLUMNS.get(index), fields.get(index));
        }
        String format = "%-26s %-10s %10s %12s  %s%n";
        out.println();
        out.printf(format, "INTERVAL_START", "PERIOD", "ENERGY_WH", "BASELINE_WH", "FLAGS");
        DeviceReadings readings = proof.readings();
        List<@Nullable Double> baselinesWh = new ArrayList<>(proof.baselineWh());
        if (proof.rampInBaselineWh() != null) {
            baselinesWh.addAll(0, proof.rampInBaselineWh());
        }
        int windowCount = parameters.countWindowIntervals();
        int settledEnd = proof.row().participant().findSettledEnd(windowCount);
        for (int index = 0; index < readings.intervalOffsets().length; index++) {
            int offset = readings.intervalOffsets()[index];
            int intervalCount = ReadingFlags.getIntervalCount(readings.flags()[index]);
            int position = offset + baselinesWh.size() - proof.baselineWh().size();
            IntervalShare share = proof.row().participant().computeShare(offset, offset + intervalCount);
            out.printf(
                    format,
                    OffsetDateTime.ofInstant(parameters.computeIntervalStart(offset), parameters.timeZone()),
                    share.ownWeight() == 0
                                    || proof.row()
                                            .participant()
                                            .excludesPauseRow(offset, offset + intervalCount, parameters)
                            ? "excluded"
                            : offset >= windowCount
                                            && Participant.isHalfSettled(offset, offset + intervalCount, settledEnd)
                                    ? "overrun"
                                    : parameters.findPeriod(offset, offset + intervalCount),
                    readings.energyWh()[index],
                    formatBaseline(baselinesWh, position, intervalCount),
                    formatNotes(readings.flags()[index], share, parameters));
        }
        out.printf("%nMerkle path from the leaf %s%n", RowCodec.hashRow(proof.row()));
        proof.merklePath()
                .forEach(
                        step -> out.printf("  %-5s %s%n", step.isSiblingLeft() ? "left" : "right", step.siblingHash()));
        out.println();
    }

    /** Returns the sum of {@code intervalCount} baselines from {@code start}, or the empty string if one is undefined. */
    private static String formatBaseline(List<@Nullable Double> baselinesWh, int start, int intervalCount) {
        double sumWh = 0;
        for (int position = start; position < start + intervalCount; position++) {
            Double baselineWh = position >= 0 && position < baselinesWh.size() ? baselinesWh.get(position) : null;
            if (baselineWh == null) {
                return "";
            }
            sumWh += baselineWh;
        }
        return String.format(Locale.ROOT, "%.3f", sumWh);
    }

    private static String formatNotes(int flags, IntervalShare share, VerificationParameters parameters) {
        String notes = ResultText.formatReadingFlags(flags);
        if (ReadingFlags.getIntervalCount(flags) > 1) {
            notes += " interval_seconds=" + ReadingFlags.getIntervalCount(flags) * parameters.intervalSeconds();
        }
        if (share.ownWeight() > 0 && share.ownWeight() < share.totalWeight()) {
            notes += " share=" + share.ownWeight() + "/" + share.totalWeight();
        }
        return notes.strip();
    }
}
