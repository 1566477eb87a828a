package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import io.gridshed.settlement.verification.DayMatchingRule.Adjustment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the groups of one market resource have in common. A ratio of a small group's own loads can have any size, so the adjustment
 * ratio is that of the sum of all groups that have the adjustment period. Not thread-safe.
 */
public final class ResourceSums {
    private record AdjustmentSums(long[] profile, long[] readings) {}

    /** By offset, for how long the event was in force. */
    final long[] dispatchedMillis;

    private final Map<IntervalRange, AdjustmentSums> sumsByWindow = new HashMap<>();

    /** The profiles' sum over the adjustment period, of the groups that lack a reading of it. */
    private final Map<IntervalRange, Long> unmeasuredLoadsByWindow = new HashMap<>();

    public ResourceSums(long[] dispatchedMillis) {
        this.dispatchedMillis = dispatchedMillis.clone();
    }

    /** The groups' own addends already sum to the resource's. */
    static boolean sharesAdjustment(RuleCalendar calendar) {
        return calendar.rule.adjustment() instanceof Adjustment.UnboundedRatio
                || calendar.rule.adjustment() instanceof Adjustment.BoundedRatio;
    }

    void addDay(EventDay day) {
        ProfileBuilder.Profile profile = day.builder().buildProfile();
        if (profile == null) {
            return;
        }
        RuleCalendar calendar = day.builder().calendar;
        if (!day.hasAdjustmentReadings()) {
            unmeasuredLoadsByWindow.merge(
                    calendar.window, Math.max(0, sumAdjustmentPeriod(calendar, profile.values())), Long::sum);
            return;
        }
        AdjustmentSums sums = sumsByWindow.computeIfAbsent(
                calendar.window,
                _ -> new AdjustmentSums(new long[calendar.positionCount], new long[calendar.positionCount]));
        for (int position = calendar.positions.measuredCount(); position < calendar.positionCount; position++) {
            sums.profile[position] += profile.values()[position];
            sums.readings[position] += day.readings()[position];
        }
    }

    /** Returns the resource's ratio for a group's {@code readings}, or null if one of those is missing or the ratio is undefined. */
    @Nullable
    SameDayAdjustment computeAdjustment(RuleCalendar calendar, long[] readings) {
        AdjustmentSums sums = sumsByWindow.get(calendar.window);
        if (sums == null || sumAdjustmentPeriod(calendar, readings) == MISSING) {
            return null;
        }
        // With half of the expected load measured, the ratio is at most twice that of complete readings.
        boolean isUnrepresentative = calendar.rule.adjustment() instanceof Adjustment.UnboundedRatio
                && unmeasuredLoadsByWindow.getOrDefault(calendar.window, 0L)
                        > sumAdjustmentPeriod(calendar, sums.profile);
        return isUnrepresentative ? null : SameDayAdjustment.computeAdjustment(calendar, sums.profile, sums.readings);
    }

    private static long sumAdjustmentPeriod(RuleCalendar calendar, long[] values) {
        return ProfileBuilder.sumValues(values, calendar.positions.measuredCount(), calendar.positionCount);
    }
}
