package io.gridshed.core.results;

import io.gridshed.core.results.MerkleTree.PathStep;
import io.gridshed.core.results.RegionalManifest.StratumSummary;
import io.gridshed.core.verification.ControlSums;
import io.gridshed.core.verification.DeviceReadings;
import io.gridshed.core.verification.InMemoryReadings;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.Verifier;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that is needed to check one device's row against a signed manifest, without any other device's data.
 *
 * @param baselineWh the baseline of each interval of the window and the rebound period; null where undefined
 * @param controlSums the sums of the device's stratum
 */
public record DeviceProof(
        SignedManifest manifest,
        ResultRow row,
        DeviceReadings readings,
        List<@Nullable Double> baselineWh,
        List<ControlSums> controlSums,
        List<PathStep> merklePath) {

    /**
     * Recomputes the row, and describes the first defect. The caller checks the manifest's signature.
     *
     * @param parsedManifest the content of {@link #manifest}
     */
    public Optional<String> findDefect(RegionalManifest parsedManifest) {
        String root = MerkleTree.followPath(RowCodec.hashRow(row), merklePath).toString();
        if (!root.equals(parsedManifest.rowsRoot())) {
            return Optional.of("the row and merkle_path do not lead to rows_root=" + parsedManifest.rowsRoot());
        }
        if (!readings.computeInputHash().equals(row.inputHash())) {
            return Optional.of("the readings do not have the row's input_hash=" + row.inputHash());
        }
        List<String> expectedSums = parsedManifest.strata().stream()
                .filter(stratum -> stratum.stratum() == row.participant().stratum())
                .map(StratumSummary::controlSumsHash)
                .toList();
        if (!controlSums.stream().map(ControlSums::computeHash).toList().equals(expectedSums)) {
            return Optional.of("control_sums differ from those that the manifest lists for the stratum");
        }
        Verifier.Explanation recomputed = new Verifier(parsedManifest.parameters())
                .explainRows(List.of(row.participant()), new InMemoryReadings(List.of(readings)), controlSums)
                .getFirst();
        if (!recomputed.row().equals(row)) {
            return Optional.of("the row has " + RowCodec.describeDifference(row, recomputed.row()));
        }
        return recomputed.baselineWh().equals(baselineWh)
                ? Optional.empty()
                : Optional.of("baseline_wh differs from the recomputed baseline");
    }
}
