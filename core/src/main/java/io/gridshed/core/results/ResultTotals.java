package io.gridshed.core.results;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums of rounded rows of treated devices.
 *
 * @param roundingErrorWh {@code shedWh} less the sum of the unrounded rows; it covers only rows computed from a control group
 * @param standardErrorWh the standard error of the sum of the unrounded rows; it covers the same rows
 * @param shedLowWh the lower limit of the 95% confidence interval of the true shed, which is centered on the sum of the
 *     unrounded rows and extended to contain {@code shedWh}
 * @param shedHighWh the upper limit of that interval
 * @param flagCounts the number of treated devices with each flag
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
        Map<String, Long> flagCounts) {
    private static final double NORMAL_QUANTILE_975 = 1.96;

    public ResultTotals {
        flagCounts = ImmutableSortedMap.copyOf(flagCounts);
    }

    /** Creates totals whose confidence interval follows from {@code variance}, in square watt-hours. */
    static ResultTotals createFromVariance(
            long treatedCount,
            long controlCount,
            long shedWh,
            long roundingErrorWh,
            double variance,
            long reboundWh,
            long grossDischargeWh,
            long missingIntervalCount,
            Map<String, Long> flagCounts) {
        double standardErrorWh = Math.sqrt(variance);
        long marginWh = Math.round(NORMAL_QUANTILE_975 * standardErrorWh);
        return new ResultTotals(
                treatedCount,
                controlCount,
                shedWh,
                roundingErrorWh,
                Math.round(standardErrorWh),
                Math.min(shedWh, shedWh - roundingErrorWh - marginWh),
                Math.max(shedWh, shedWh - roundingErrorWh + marginWh),
                reboundWh,
                grossDischargeWh,
                missingIntervalCount,
                flagCounts);
    }

    /** Returns the distance from {@code shedWh} to the farther limit of the confidence interval. */
    public long computeMarginWh() {
        return Math.max(shedHighWh - shedWh, shedWh - shedLowWh);
    }

    /** Adds totals whose sampling errors are independent. */
    public static ResultTotals sumTotals(List<ResultTotals> parts) {
        Map<String, Long> flagCounts = new TreeMap<>();
        double variance = 0;
        for (ResultTotals part : parts) {
            part.flagCounts.forEach((flag, count) -> flagCounts.merge(flag, count, Long::sum));
            variance += (double) part.standardErrorWh * part.standardErrorWh;
        }
        return createFromVariance(
                parts.stream().mapToLong(ResultTotals::treatedCount).sum(),
                parts.stream().mapToLong(ResultTotals::controlCount).sum(),
                parts.stream().mapToLong(ResultTotals::shedWh).sum(),
                parts.stream().mapToLong(ResultTotals::roundingErrorWh).sum(),
                variance,
                parts.stream().mapToLong(ResultTotals::reboundWh).sum(),
                parts.stream().mapToLong(ResultTotals::grossDischargeWh).sum(),
                parts.stream().mapToLong(ResultTotals::missingIntervalCount).sum(),
                flagCounts);
    }
}
