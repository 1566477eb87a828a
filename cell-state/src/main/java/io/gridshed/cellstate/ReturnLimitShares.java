package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FeederFractions;

/** A region's part of an event's limits on the return of load. An absent limit is infinite. */
public final class ReturnLimitShares {
    private ReturnLimitShares() {}

    public static double getReboundLimitWatts(EventSpec spec) {
        return getShareWatts(spec, spec.getReturnLimits().getMaxReboundWatts());
    }

    /** Returns the limit per minute. */
    public static double getRampLimitWatts(EventSpec spec) {
        return getShareWatts(spec, spec.getReturnLimits().getMaxRampWattsPerMinute());
    }

    /** Returns the region's part of the limit of {@code feeder}. */
    public static double getFeederFraction(FeederFractions fractions, String feeder) {
        return fractions.getFractionsOrDefault(feeder, fractions.getFractionsOrDefault("", 1));
    }

    /** Returns whether the leader releases devices ahead of their restore times. */
    public static boolean isControlled(EventSpec spec) {
        return spec.getReturnLimits().hasMinWindowMillis();
    }

    /** Returns the time in which all devices return unless a rebound limit holds them. */
    public static long getMinWindowMillis(EventSpec spec) {
        return isControlled(spec)
                ? Math.min(spec.getReturnLimits().getMinWindowMillis(), spec.getRestoreWindowMillis())
                : spec.getRestoreWindowMillis();
    }

    private static double getShareWatts(EventSpec spec, long limitWatts) {
        EventSpec whole = EventSteps.getWholeSpec(spec);
        return limitWatts == 0
                ? Double.POSITIVE_INFINITY
                : limitWatts * Math.min(1, (double) whole.getTargetWatts() / Math.max(1, whole.getTotalTargetWatts()));
    }
}
