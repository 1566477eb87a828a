package io.gridshed.settlement.results;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * What a total and its confidence interval rest on.
 *
 * @param expectedIntervalCount the intervals of the window that belong to the event, summed over its treated devices
 * @param measuredIntervalCount those with a usable reading and a baseline; the others contribute no shed
 * @param unfinishedIntervalCount the intervals of the window that had not ended when the version was computed
 * @param estimatedShedWh the part of the total that rests on running times and enrolled ratings, not on meters
 * @param noMarginShedWh the part of the total whose error the confidence interval leaves out, because it rests on a
 *     day-matching baseline, or on fewer than two controls of its own stratum
 * @param noMarginDeviceCount the treated devices with such a part
 * @param missingErrorWh the standard error that the missing readings add to the extrapolated total. It is null instead of 0, and before
 *     method version 3.
 * @param overrunShedWh the part of the total that devices shed after the window, because they had missed their release. It is null
 *     instead of 0.
 */
public record Coverage(
        long expectedIntervalCount,
        long measuredIntervalCount,
        int unfinishedIntervalCount,
        long estimatedShedWh,
        long noMarginShedWh,
        long noMarginDeviceCount,
        @Nullable Long missingErrorWh,
        @Nullable Long overrunShedWh) {
    public static final Coverage NONE = new Coverage(0, 0, 0, 0, 0, 0, null, null);

    public boolean lacksIntervals() {
        return measuredIntervalCount < expectedIntervalCount || unfinishedIntervalCount > 0;
    }

    /** Rounds down to a tenth, so that only a complete result shows 100.0. */
    public BigDecimal computeMeasuredPercent() {
        return expectedIntervalCount == 0
                ? BigDecimal.valueOf(1000, 1)
                : BigDecimal.valueOf(100 * measuredIntervalCount)
                        .divide(BigDecimal.valueOf(expectedIntervalCount), 1, RoundingMode.DOWN);
    }

    long resolveMissingErrorWh() {
        return missingErrorWh == null ? 0 : missingErrorWh;
    }

    public long resolveOverrunShedWh() {
        return overrunShedWh == null ? 0 : overrunShedWh;
    }

    /** The errors of missing readings add linearly, because the parts can share their cause. */
    public Coverage addCoverage(Coverage other) {
        long totalErrorWh = resolveMissingErrorWh() + other.resolveMissingErrorWh();
        long totalOverrunWh = resolveOverrunShedWh() + other.resolveOverrunShedWh();
        return new Coverage(
                expectedIntervalCount + other.expectedIntervalCount,
                measuredIntervalCount + other.measuredIntervalCount,
                Math.max(unfinishedIntervalCount, other.unfinishedIntervalCount),
                estimatedShedWh + other.estimatedShedWh,
                noMarginShedWh + other.noMarginShedWh,
                noMarginDeviceCount + other.noMarginDeviceCount,
                totalErrorWh == 0 ? null : totalErrorWh,
                totalOverrunWh == 0 ? null : totalOverrunWh);
    }
}
