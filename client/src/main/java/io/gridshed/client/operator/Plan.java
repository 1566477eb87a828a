package io.gridshed.client.operator;

import java.time.Instant;
import java.util.List;

/**
 * The remainder of an event, as the model of the fleet predicts it.
 *
 * @param ageMs the time since it was computed
 * @param capacityMw the highest target that holds to the end
 * @param sustainableUntil until when at least 95% of the target holds
 * @param hasShortfall whether that is before the last interval with a target ends
 * @param unmeasuredFraction the share of the plan that no event has measured
 * @param intervals consecutive, through the restore window and the rebound
 */
public record Plan(
        long ageMs,
        double capacityMw,
        Instant sustainableUntil,
        boolean hasShortfall,
        double unmeasuredFraction,
        List<Interval> intervals) {
    /** @param shedMw the mean shed; negative during a rebound */
    public record Interval(Instant start, Instant end, double targetMw, double shedMw) {}
}
