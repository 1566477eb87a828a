package io.gridshed.settlement.results;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.gridshed.settlement.verification.RampShed;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sums of rounded rows of treated devices. Method version 1 has none of the nullable fields.
 *
 * @param roundingErrorWh {@code shedWh} less the sum of the unrounded rows; it covers only rows computed from a control group
 * @param standardErrorWh the standard error of the sum of the unrounded rows, without {@link Coverage#noMarginShedWh}
 * @param shedLowWh the lower limit of the 95% confidence interval of the true shed; see {@link #withConfidenceInterval}
 * @param shedHighWh the upper limit of that interval
 * @param flagCounts the number of treated devices with each flag
 * @param degreesOfFreedom those of the standard error; 0 if the total has no confidence interval
 * @param reducedHoldout null unless the event commanded devices of its minimum holdout
 */
public record ResultTotals(
        long treatedCount,
        long controlCount,
        long shedWh,
        long roundingErrorWh,
        long standardErrorWh,
        long shedLowWh,
        long shedHighWh,
        long reboundWh,
        long grossDischargeWh,
        long missingIntervalCount,
        Map<String, Long> flagCounts,
        @Nullable Long degreesOfFreedom,
        @Nullable RampShed ramps,
        @Nullable Coverage coverage,
        @Nullable ReducedHoldout reducedHoldout) {
    private static final double NORMAL_QUANTILE_975 = 1.96;

    public ResultTotals {
        flagCounts = ImmutableSortedMap.copyOf(flagCounts);
    }

    /** Returns the distance from {@code shedWh} to the farther limit of the confidence interval. */
    public long computeMarginWh() {
        return Math.max(shedHighWh - shedWh, shedWh - shedLowWh);
    }

    /** Returns {@code shedWh} without {@link Coverage#overrunShedWh}. */
    public long computeWindowShedWh() {
        return shedWh - (coverage == null ? 0 : coverage.resolveOverrunShedWh());
    }

    public boolean hasConfidenceInterval() {
        return standardErrorWh > 0 || (degreesOfFreedom != null && degreesOfFreedom > 0);
    }

    /**
     * Adds totals whose sampling errors are independent. The sum has the fields of method version 2 only if every part has
     * them, since they would otherwise describe a part of it.
     */
    public static ResultTotals sumTotals(List<ResultTotals> parts) {
        Map<String, Long> flagCounts = new TreeMap<>();
        var variance = new VarianceSum();
        double fullHoldoutVariance = 0;
        long commandedHoldoutCount = 0;
        RampShed ramps = RampShed.NONE;
        Coverage coverage = Coverage.NONE;
        for (ResultTotals part : parts) {
            part.flagCounts.forEach((flag, count) -> flagCounts.merge(flag, count, Long::sum));
            double errorWh = (double) part.standardErrorWh;
            variance.addVariance(errorWh * errorWh, Objects.requireNonNullElse(part.degreesOfFreedom, 0L));
            ReducedHoldout holdout =
                    Objects.requireNonNullElse(part.reducedHoldout, new ReducedHoldout(0, part.standardErrorWh));
            fullHoldoutVariance += (double) holdout.fullHoldoutStandardErrorWh() * holdout.fullHoldoutStandardErrorWh();
            commandedHoldoutCount += holdout.commandedCount();
            ramps = ramps.addShed(Objects.requireNonNullElse(part.ramps, RampShed.NONE));
            coverage = coverage.addCoverage(Objects.requireNonNullElse(part.coverage, Coverage.NONE));
        }
        boolean hasFirstMethodVersion = parts.stream().anyMatch(part -> part.coverage == null);
        double standardErrorWh = Math.sqrt(variance.getVariance());
        return new ResultTotals(
                        parts.stream().mapToLong(ResultTotals::treatedCount).sum(),
                        parts.stream().mapToLong(ResultTotals::controlCount).sum(),
                        parts.stream().mapToLong(ResultTotals::shedWh).sum(),
                        parts.stream().mapToLong(ResultTotals::roundingErrorWh).sum(),
                        Math.round(standardErrorWh),
                        /* shedLowWh= */ 0,
                        /* shedHighWh= */ 0,
                        parts.stream().mapToLong(ResultTotals::reboundWh).sum(),
                        parts.stream().mapToLong(ResultTotals::grossDischargeWh).sum(),
                        parts.stream()
                                .mapToLong(ResultTotals::missingIntervalCount)
                                .sum(),
                        flagCounts,
                        hasFirstMethodVersion ? null : variance.computeDegreesOfFreedom(),
                        hasFirstMethodVersion ? null : ramps,
                        hasFirstMethodVersion ? null : coverage,
                        commandedHoldoutCount == 0
                                ? null
                                : new ReducedHoldout(commandedHoldoutCount, Math.round(Math.sqrt(fullHoldoutVariance))))
                .withConfidenceInterval(standardErrorWh);
    }

    /**
     * Sets the limits. The interval is centered on the sum of the unrounded rows. It is extended to contain {@code shedWh},
     * and to the interval that results if the unmeasured intervals shed as much as the measured ones do on average.
     */
    ResultTotals withConfidenceInterval(double unroundedStandardErrorWh) {
        double quantile = NORMAL_QUANTILE_975;
        double extrapolation = 1;
        double missingMarginWh = 0;
        if (coverage != null && degreesOfFreedom != null && degreesOfFreedom > 0) {
            quantile = VarianceSum.computeQuantile(degreesOfFreedom);
            extrapolation = (double) coverage.expectedIntervalCount() / Math.max(1, coverage.measuredIntervalCount());
            // This error already refers to the extrapolated total.
            missingMarginWh =
                    NORMAL_QUANTILE_975 * (double) coverage.resolveMissingErrorWh() / Math.max(1, extrapolation);
        }
        long marginWh = Math.round(StrictMath.hypot(quantile * unroundedStandardErrorWh, missingMarginWh));
        long lowWh = shedWh - roundingErrorWh - marginWh;
        long highWh = shedWh - roundingErrorWh + marginWh;
        return new ResultTotals(
                treatedCount,
                controlCount,
                shedWh,
                roundingErrorWh,
                standardErrorWh,
                Longs.min(shedWh, lowWh, Math.round(extrapolation * (double) lowWh)),
                Longs.max(shedWh, highWh, Math.round(extrapolation * (double) highWh)),
                reboundWh,
                grossDischargeWh,
                missingIntervalCount,
                flagCounts,
                degreesOfFreedom,
                ramps,
                coverage,
                reducedHoldout);
    }
}
