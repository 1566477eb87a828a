package io.gridshed.settlement.results;

import com.google.common.collect.Iterables;
import io.gridshed.proto.results.ResultSummaryMessage;
import io.gridshed.settlement.results.RegionalManifest.StratumSummary;
import io.gridshed.settlement.verification.ArmSums;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.ErrorMoments;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.StratumKey;
import io.gridshed.settlement.verification.StratumStatistics;
import io.gridshed.settlement.verification.TreatedSums;
import io.gridshed.settlement.verification.UnitStatistics;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier.VerifiedPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Accumulates the totals of a version. Add all pages, in ascending order, before reading any. Not thread-safe. */
public final class ResultSummary {
    /**
     * Skewed loads make a t interval too narrow, by a share proportional to the squared skewness over the number of controls.
     * A small sample understates its own skewness, so both constants are calibrated; see journal/placebo-intervals.md.
     */
    private static final double SAMPLE_SKEWNESS_WEIGHT = 3;

    private static final double PRIOR_SKEWNESS_WEIGHT = 0.5;

    /** The assumed standard deviation of the shed in {@code handover_seconds}, relative to the event's mean power. */
    private static final double HANDOVER_RELATIVE_ERROR = 0.75;

    /** No reading shows how a long row's shed divides at the window's limits, so the 95% interval extends to about the bound. */
    private static final double EXTENSION_RELATIVE_ERROR = 0.5;

    private final VerificationParameters parameters;
    private final UnitStatistics units = new UnitStatistics();
    private final Map<StratumKey, StratumStatistics> statistics = units.getStrata();
    private final RowSums rows = new RowSums();
    private final TreatedSums treated;
    private int lastDeviceIndex = -1;

    public ResultSummary(VerificationParameters parameters) {
        this.parameters = parameters;
        treated = new TreatedSums(parameters);
    }

    public static ResultSummary summarizePage(VerifiedPage page) {
        ResultSummary summary = new ResultSummary(page.parameters());
        summary.units.addPage(page.statistics(), /* lastDeviceIndex= */ -1);
        if (!page.rows().isEmpty()) {
            summary.lastDeviceIndex = page.rows().getLast().participant().deviceIndex();
        }
        summary.treated.addSums(page.treatedSums());
        page.rows().forEach(summary.rows::addRow);
        return summary;
    }

    public ResultSummaryMessage toProto() {
        return ResultSummaryMessage.newBuilder()
                .setUnits(units.toProto())
                .setRows(rows.toProto())
                .setTreated(treated.toProto())
                .setLastDeviceIndex(lastDeviceIndex)
                .build();
    }

    public static ResultSummary fromProto(ResultSummaryMessage message, VerificationParameters parameters) {
        var summary = new ResultSummary(parameters);
        summary.units.addPage(UnitStatistics.fromProto(message.getUnits()), /* lastDeviceIndex= */ -1);
        summary.rows.addSums(RowSums.fromProto(message.getRows()));
        summary.treated.addSums(TreatedSums.fromProto(message.getTreated(), parameters));
        summary.lastDeviceIndex = message.getLastDeviceIndex();
        return summary;
    }

    public void addSummary(ResultSummary other) {
        rows.addSums(other.rows);
        treated.addSums(other.treated);
        units.addPage(other.units, other.lastDeviceIndex);
    }

    public ResultTotals computeTotals() {
        units.closeUnitsThrough(Integer.MAX_VALUE);
        boolean isFirstVersion = parameters.usesFirstMethodVersion();
        var samplingVariance = new VarianceSum();
        double roundingErrorWh = 0;
        for (StratumStatistics stratum : statistics.values()) {
            if (stratum.getTreatedCount() > 0) {
                if (isFirstVersion) {
                    samplingVariance.addVariance(stratum.computeVariance(parameters), stratum.getControlCount() - 1);
                } else {
                    samplingVariance.addUnits(stratum.getWholeUnits());
                }
                roundingErrorWh += stratum.getRoundingErrorWh();
            }
        }
        units.listMixedUnits().forEach(samplingVariance::addUnits);
        long degreesOfFreedom = samplingVariance.computeDegreesOfFreedom();
        double standardErrorWh = isFirstVersion
                ? Math.sqrt(samplingVariance.getVariance())
                : computeStandardError(samplingVariance.getVariance(), degreesOfFreedom);
        Map<String, Long> flagCounts = new TreeMap<>();
        rows.flags.forEachEntry((flag, count) -> flagCounts.put(flag.toString(), (long) count));
        return new ResultTotals(
                        rows.getTreatedCount(),
                        rows.controlCount,
                        rows.getShedWh(),
                        Math.round(roundingErrorWh),
                        Math.round(standardErrorWh),
                        /* shedLowWh= */ 0,
                        /* shedHighWh= */ 0,
                        rows.getReboundWh(),
                        rows.getGrossDischargeWh(),
                        rows.getMissingIntervalCount(),
                        flagCounts,
                        isFirstVersion ? null : degreesOfFreedom,
                        isFirstVersion ? null : rows.ramps,
                        isFirstVersion ? null : computeCoverage(degreesOfFreedom),
                        computeReducedHoldout(samplingVariance.getVariance(), degreesOfFreedom))
                .withConfidenceInterval(standardErrorWh);
    }

    public List<StratumSummary> summarizeStrata(List<ControlSums> controlSums) {
        units.closeUnitsThrough(Integer.MAX_VALUE);
        return controlSums.stream()
                .map(sums -> {
                    StratumStatistics stratum = statistics.getOrDefault(sums.key(), new StratumStatistics());
                    ArmSums arms = sums.arms();
                    return new StratumSummary(
                            sums.key().stratum(),
                            sums.key().hasProfile(),
                            stratum.getTreatedCount(),
                            sums.reportingCount(),
                            stratum.getShedWh(),
                            Math.round(Math.sqrt(stratum.computeVariance(parameters))),
                            sums.computeHash(parameters),
                            arms == null ? null : arms.deviceType());
                })
                .toList();
    }

    /** Returns null in method version 1. */
    public @Nullable IntervalSeries summarizeIntervals() {
        return parameters.usesFirstMethodVersion() ? null : IntervalSeries.createSeries(parameters, treated);
    }

    private double computeStandardError(double samplingVariance, long degreesOfFreedom) {
        if (degreesOfFreedom == 0) {
            return 0;
        }
        double factor = computeSkewnessFactor(degreesOfFreedom);
        double variance = factor * factor * samplingVariance + computeHandoverVariance();
        if (parameters.resolveMethodVersion() >= 3) {
            // Only its own figure can indicate the sampling error of shed without two control units.
            variance += units.getSquaredNoMarginShedSum();
            for (StratumStatistics stratum : statistics.values()) {
                variance += stratum.computeSoleUnitShedWh() * stratum.computeSoleUnitShedWh();
            }
        }
        if (parameters.resolveMethodVersion() >= 5) {
            double extensionErrorWh = EXTENSION_RELATIVE_ERROR * treated.computeExtensionBoundWh();
            variance += extensionErrorWh * extensionErrorWh;
        }
        return Math.sqrt(variance);
    }

    /**
     * The readings cannot show whether the missing ones are like them. So in each arm, the missing intervals get a common error of the
     * root mean square of the measured ones: their shed, or the controls' residual. Intervals that have not ended are missing for all devices alike.
     */
    private double computeMissingVariance() {
        long unfinishedCount = parameters.resolveEventFacts().unfinishedIntervalCount();
        long measuredCount = treated.getMeasuredIntervalCount();
        double treatedMissingCount = (double) Math.max(
                0, treated.getExpectedIntervalCount() - measuredCount - unfinishedCount * rows.getTreatedCount());
        double controlMissingFraction =
                (double) Math.max(0, rows.controlMissingIntervalCount - unfinishedCount * rows.controlCount)
                        / (double) Math.max(1, rows.controlCount * parameters.countWindowIntervals());
        double unmatchedCount = controlMissingFraction * (double) measuredCount;
        if (parameters.resolveMethodVersion() >= 5) {
            return treatedMissingCount
                            * treatedMissingCount
                            * treated.getSquaredShedSum()
                            / (double) Math.max(1, measuredCount)
                    + unmatchedCount * unmatchedCount * treated.computeControlMeanSquare();
        }
        return (treatedMissingCount * treatedMissingCount + unmatchedCount * unmatchedCount)
                * treated.getSquaredShedSum()
                / (double) Math.max(1, measuredCount);
    }

    private double computeSkewnessFactor(long degreesOfFreedom) {
        double variance = 0;
        double thirdMoment = 0;
        for (ErrorMoments moments : Iterables.concat(
                Iterables.transform(statistics.values(), StratumStatistics::getWholeUnits), units.listMixedUnits())) {
            variance += moments.getControlVariance();
            thirdMoment += moments.getControlThirdMoment();
        }
        double squaredSkewness = variance == 0 ? 0 : thirdMoment * thirdMoment / (variance * variance * variance);
        return 1 + SAMPLE_SKEWNESS_WEIGHT * squaredSkewness + PRIOR_SKEWNESS_WEIGHT / (double) (degreesOfFreedom + 1);
    }

    /**
     * Two events' powers in a shared reading may differ, which is an error common to all devices. Before method version 4, the draw
     * of a shared interval added an independent error per device.
     */
    private double computeHandoverVariance() {
        double handoverFraction = (double) rows.handoverSeconds
                / parameters.intervalSeconds()
                / (double) treated.getMeasuredIntervalCount();
        double commonErrorWh = HANDOVER_RELATIVE_ERROR * handoverFraction * (double) rows.getShedWh();
        commonErrorWh += HANDOVER_RELATIVE_ERROR * treated.getSharedRowShedWh();
        double drawVariance =
                parameters.resolveMethodVersion() < 4 ? handoverFraction / 2 * treated.getSquaredShedSum() : 0;
        return commonErrorWh * commonErrorWh + drawVariance;
    }

    private Coverage computeCoverage(long degreesOfFreedom) {
        long missingErrorWh = degreesOfFreedom > 0 && parameters.resolveMethodVersion() >= 3
                ? Math.round(Math.sqrt(computeMissingVariance()))
                : 0;
        long overrunShedWh = treated.getOverrunShedWh();
        return new Coverage(
                treated.getExpectedIntervalCount(),
                treated.getMeasuredIntervalCount(),
                parameters.resolveEventFacts().unfinishedIntervalCount(),
                rows.estimatedShedWh,
                Math.round(treated.getNoMarginShedWh()
                        + statistics.values().stream()
                                .mapToDouble(StratumStatistics::computeSoleUnitShedWh)
                                .sum()),
                treated.getNoMarginDeviceCount()
                        + statistics.values().stream()
                                .mapToLong(StratumStatistics::countSoleUnitDevices)
                                .sum(),
                missingErrorWh == 0 ? null : missingErrorWh,
                overrunShedWh == 0 ? null : overrunShedWh);
    }

    /** The variance that a stratum's controls contribute is inversely proportional to their number. */
    private @Nullable ReducedHoldout computeReducedHoldout(double samplingVariance, long degreesOfFreedom) {
        EventFacts event = parameters.resolveEventFacts();
        long commandedCount =
                event.usedHoldoutCounts().stream().mapToLong(Integer::longValue).sum();
        if (commandedCount == 0 || degreesOfFreedom == 0) {
            return null;
        }
        Map<Integer, Long> controlCounts = new HashMap<>();
        statistics.forEach((key, stratum) ->
                controlCounts.merge(event.findDesignStratum(key.stratum()), stratum.getControlCount(), Long::sum));
        double variance = 0;
        double stratumVarianceSum = 0;
        for (Map.Entry<StratumKey, StratumStatistics> entry : statistics.entrySet()) {
            int designStratum = event.findDesignStratum(entry.getKey().stratum());
            double usedCount = event.countUsedHoldout(designStratum);
            double fullCount = usedCount + (double) controlCounts.getOrDefault(designStratum, 0L);
            variance += entry.getValue().computeVariance(parameters)
                    - entry.getValue().getUnitParts().getControlVariance() * usedCount / Math.max(1, fullCount);
            stratumVarianceSum += entry.getValue().computeVariance(parameters);
        }
        if (!units.listMixedUnits().isEmpty() && stratumVarianceSum > 0) {
            // The covariances between strata shrink with their variances.
            variance *= samplingVariance / stratumVarianceSum;
        }
        return new ReducedHoldout(commandedCount, Math.round(computeStandardError(variance, degreesOfFreedom)));
    }
}
