package io.gridshed.settlement.results;

import io.gridshed.registry.results.SignedManifest;
import io.gridshed.settlement.results.MerkleTree.PathStep;
import io.gridshed.settlement.results.RegionalManifest.StratumSummary;
import io.gridshed.settlement.verification.ArmSums;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.Verifier;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that is needed to check one device's row against a signed manifest, without any other device's data.
 *
 * @param baselineWh the baseline of each interval from the window's start to the end of the rebound period; null where
 *     undefined
 * @param rampInBaselineWh the same for the ramp-in, from the start of any long row that reaches into it; null in method version 1
 * @param controlSums see {@link #selectControlSums}
 */
public record DeviceProof(
        SignedManifest manifest,
        ResultRow row,
        DeviceReadings readings,
        List<@Nullable Double> baselineWh,
        @Nullable List<@Nullable Double> rampInBaselineWh,
        List<ControlSums> controlSums,
        List<PathStep> merklePath) {

    /** Returns the sums of the device's stratum and, if that lacks controls, of the other strata of its device type. */
    public static List<ControlSums> selectControlSums(List<ControlSums> allSums, Participant device) {
        boolean isPooled = needsPooledControls(allSums, device);
        return allSums.stream()
                .filter(sums -> {
                    ArmSums arms = sums.arms();
                    return sums.key().stratum() == device.stratum()
                            || (isPooled && arms != null && arms.deviceType().equals(device.deviceType()));
                })
                .toList();
    }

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
        boolean isPooled = needsPooledControls(controlSums, row.participant());
        List<String> expectedSums = parsedManifest.strata().stream()
                .filter(stratum -> stratum.stratum() == row.participant().stratum()
                        || (isPooled && row.participant().deviceType().equals(stratum.deviceType())))
                .map(StratumSummary::controlSumsHash)
                .toList();
        if (!controlSums.stream()
                .map(sums -> sums.computeHash(parsedManifest.parameters()))
                .toList()
                .equals(expectedSums)) {
            return Optional.of("control_sums differ from those that the manifest lists for the stratum");
        }
        Verifier.Explanation recomputed = new Verifier(parsedManifest.parameters())
                .createExplainer(List.of(row.participant()), new InMemoryReadings(List.of(readings)), controlSums)
                .apply(row.participant());
        if (!recomputed.row().equals(row)) {
            return Optional.of("the row has " + RowCodec.describeDifference(row, recomputed.row()));
        }
        return recomputed.baselineWh().equals(baselineWh)
                        && Objects.equals(recomputed.rampInBaselineWh(), rampInBaselineWh)
                ? Optional.empty()
                : Optional.of("baseline_wh differs from the recomputed baseline");
    }

    private static boolean needsPooledControls(List<ControlSums> allSums, Participant device) {
        return allSums.stream()
                .anyMatch(sums -> sums.key().stratum() == device.stratum() && sums.needsPooledControls());
    }
}
